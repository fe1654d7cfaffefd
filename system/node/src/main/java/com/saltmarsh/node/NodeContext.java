package com.saltmarsh.node;

import com.saltmarsh.protocol.EventListener;
import com.saltmarsh.transport.Address;
import com.saltmarsh.transport.EventLoops;
import com.saltmarsh.transport.Transport;
import io.netty.channel.EventLoop;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;

/** What connects a gateway or bidder to its cluster and its operator. {@code transport} runs on {@code loop}. */
public record NodeContext(
        EventLoop loop,
        Transport transport,
        List<Address> walletAddresses,
        PrometheusRegistry registry,
        EventListener events,
        TokenRequester tokenRequester) {
    public static NodeContext create(NodeProcess process, String threadName, List<Address> walletAddresses) {
        EventLoop loop = EventLoops.createLowLatencyGroup(threadName, 1).next();
        return new NodeContext(
                loop,
                new Transport(loop, process.getTls()),
                walletAddresses,
                process.getRegistry(),
                new EventRecorder(process.getRegistry()),
                new TokenRequester(loop, process.getNodeTokens()));
    }
}
