package com.saltmarsh.http;

import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2RemoteFlowController;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.UniformStreamByteDistributor;

/** Configures Netty's HTTP/2 codec for many short exchanges. */
public final class Http2Codecs {
    /** Both ends take all input at once, so the window only has to keep flow control from delaying an exchange. */
    public static final int WINDOW_BYTES = 8 << 20;

    private Http2Codecs() {}

    public static Http2ConnectionHandlerBuilder createBuilder(boolean isServer) {
        return new Http2ConnectionHandlerBuilder()
                .connection(createConnection(isServer))
                .gracefulShutdownTimeoutMillis(0);
    }

    /** Netty's default distributor keeps a priority tree, and splits bodies into frames of 1 KiB. */
    public static Http2Connection createConnection(boolean isServer) {
        var connection = new DefaultHttp2Connection(isServer) {
            // Otherwise the DATA frame of a stream that was in flight during a GOAWAY is a connection error.
            @Override
            public boolean streamMayHaveExisted(int streamId) {
                return super.streamMayHaveExisted(streamId)
                        || (goAwaySent()
                                && remote().isValidStreamId(streamId)
                                && streamId > remote().lastStreamKnownByPeer());
            }
        };
        var distributor = new UniformStreamByteDistributor(connection);
        distributor.minAllocationChunk(Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE);
        connection.remote().flowController(new DefaultHttp2RemoteFlowController(connection, distributor));
        return connection;
    }

    /** Enlarges the window of a connection whose preface has been sent. */
    public static void enlargeWindow(Http2ConnectionHandler codec) {
        try {
            codec.decoder()
                    .flowController()
                    .incrementWindowSize(codec.connection().connectionStream(), WINDOW_BYTES);
        } catch (Http2Exception exception) {
            throw new IllegalStateException("cannot enlarge the window by byteCount=" + WINDOW_BYTES, exception);
        }
    }
}
