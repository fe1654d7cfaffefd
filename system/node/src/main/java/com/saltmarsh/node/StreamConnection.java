package com.saltmarsh.node;

import com.saltmarsh.protocol.Connection;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.message.MessageCodec;
import com.saltmarsh.protocol.message.WitnessMessage.CopyAck;
import com.saltmarsh.protocol.message.WitnessMessage.OfferCopy;
import com.saltmarsh.transport.Addressee;
import com.saltmarsh.transport.ConnectionListener;
import com.saltmarsh.transport.FramedConnection;
import com.saltmarsh.transport.Service;
import com.saltmarsh.transport.Transport;
import com.saltmarsh.wire.WireWriter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Either end of the connection between a bidder and its gateway or a witness. A frame is one message. */
public final class StreamConnection implements Connection, ConnectionListener {
    public static final Service SERVICE = new Service("stream").withMaxPendingBytes(32 << 20);

    private final ProtocolDriver driver;
    private final WireWriter frame = new WireWriter();
    private @Nullable FramedConnection socket;
    private boolean hasSentSinceFrame;

    public StreamConnection(ProtocolDriver driver) {
        this.driver = driver;
    }

    /** Dials the node that advertises {@code peer}. The first message names the lease or incarnation that must answer. */
    public static StreamConnection dial(Transport transport, String peer, ProtocolDriver driver) {
        var connection = new StreamConnection(driver);
        connection.socket = transport.connect(Addressee.ofAdvertisedAddress(peer), SERVICE, connection);
        return connection;
    }

    @Override
    public void send(Message message) {
        Objects.requireNonNull(socket).sendValue(MessageCodec.INSTANCE, message, frame);
        hasSentSinceFrame = true;
    }

    @Override
    public int getVersion() {
        return Objects.requireNonNull(socket).getVersion();
    }

    @Override
    public void flush() {
        Objects.requireNonNull(socket).flush();
    }

    @Override
    public void close() {
        Objects.requireNonNull(socket).close();
    }

    @Override
    public void onOpen(FramedConnection connection) {
        socket = connection;
    }

    @Override
    public void onFrame(FramedConnection connection, byte[] bytes, int offset, int length) {
        Message message = FramedConnection.readValue(MessageCodec.INSTANCE, bytes, offset, length);
        // The kernel resets the option after each pause in the traffic, and needs none while both ends send.
        if (!hasSentSinceFrame && (message instanceof OfferCopy || message instanceof CopyAck)) {
            connection.delayAcknowledgements();
        }
        hasSentSinceFrame = false;
        driver.deliverMessage(this, message);
    }

    @Override
    public void onClose(FramedConnection connection) {
        driver.deliverClose(this);
    }
}
