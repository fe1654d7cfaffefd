package com.saltmarsh.node.gateway.http;

import com.saltmarsh.http.Http2Codecs;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.DefaultHttp2ConnectionDecoder;
import io.netty.handler.codec.http2.DefaultHttp2ConnectionEncoder;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.DefaultHttp2FrameWriter;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.Http2ConnectionDecoder;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2RemoteFlowController;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import org.jspecify.annotations.Nullable;

/** Netty's HTTP/2 codec, changed so that an error in one request discards no response to another. */
final class Http2ServerCodec extends Http2ConnectionHandler {
    /** Headers up to this size are decoded, so that only their stream is refused. Larger ones end the connection. */
    private static final int MAX_DECODED_HEADER_BYTES = 128 << 10;

    private final Runnable failureListener;
    private @Nullable Runnable pendingErrorReport;

    /** {@code failureListener} learns of a connection error, after which no input can be decoded. */
    Http2ServerCodec(Runnable failureListener) {
        this(
                new DefaultHttp2ConnectionEncoder(
                        Http2Codecs.createConnection(/* isServer= */ true), new DefaultHttp2FrameWriter()),
                failureListener);
    }

    private Http2ServerCodec(Http2ConnectionEncoder encoder, Runnable failureListener) {
        super(
                createDecoder(encoder),
                encoder,
                new Http2Settings()
                        .maxConcurrentStreams(BidServer.MAX_REQUESTS_PER_CONNECTION)
                        .maxHeaderListSize(BidServer.MAX_HEADER_BYTES)
                        .initialWindowSize(Http2Codecs.WINDOW_BYTES));
        this.failureListener = failureListener;
        gracefulShutdownTimeoutMillis(0);
        connection().remote().maxActiveStreams(BidServer.MAX_REQUESTS_PER_CONNECTION);
    }

    private static Http2ConnectionDecoder createDecoder(Http2ConnectionEncoder encoder) {
        var headersDecoder = new DefaultHttp2HeadersDecoder(/* validateHeaders= */ true);
        try {
            headersDecoder.maxHeaderListSize(BidServer.MAX_HEADER_BYTES, MAX_DECODED_HEADER_BYTES);
        } catch (Http2Exception exception) {
            throw new IllegalStateException(exception);
        }
        return new DefaultHttp2ConnectionDecoder(
                encoder.connection(), encoder, new DefaultHttp2FrameReader(headersDecoder)) {
            @Override
            protected long calculateMaxHeaderListSizeGoAway(long maxHeaderListSize) {
                return MAX_DECODED_HEADER_BYTES;
            }
        };
    }

    boolean hasFailed() {
        return pendingErrorReport != null;
    }

    /** Sends the GOAWAY frame of a connection error, if there was one, which closes the channel. */
    void reportFailure() {
        if (pendingErrorReport != null) {
            pendingErrorReport.run();
        }
    }

    /** Sends all responses without waiting for WINDOW_UPDATE frames, which can no longer be read. */
    void disableFlowControl() {
        try {
            openWindow(connection().connectionStream());
            connection().forEachActiveStream(stream -> {
                openWindow(stream);
                return true;
            });
        } catch (Http2Exception exception) {
            throw new IllegalStateException(exception);
        }
    }

    private void openWindow(Http2Stream stream) throws Http2Exception {
        Http2RemoteFlowController controller = encoder().flowController();
        controller.incrementWindowSize(stream, Integer.MAX_VALUE - Math.max(0, controller.windowSize(stream)));
    }

    /** Creates a stream that its headers failed to create. Its DATA frames would otherwise be a connection error. */
    @Override
    protected void onStreamError(
            ChannelHandlerContext context, boolean isOutbound, Throwable cause, Http2Exception.StreamException error) {
        var caller = connection().remote();
        if (caller.isValidStreamId(error.streamId()) && !caller.mayHaveCreatedStream(error.streamId())) {
            caller.maxActiveStreams(Integer.MAX_VALUE);
            try {
                caller.createStream(error.streamId(), /* halfClosed= */ false);
            } catch (Http2Exception _) {
                // The stream follows a GOAWAY frame, so the decoder ignores its frames.
            }
            caller.maxActiveStreams(BidServer.MAX_REQUESTS_PER_CONNECTION);
        }
        super.onStreamError(context, isOutbound, cause, error);
    }

    @Override
    protected void onConnectionError(
            ChannelHandlerContext context, boolean isOutbound, Throwable cause, @Nullable Http2Exception error) {
        if (pendingErrorReport == null) {
            pendingErrorReport = () -> super.onConnectionError(context, isOutbound, cause, error);
            failureListener.run();
        }
    }
}
