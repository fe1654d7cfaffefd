package com.saltmarsh.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseDecoder;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;

/** One loopback connection on which a test writes exact bytes. */
public final class RawHttpClient implements AutoCloseable {
    public record Response(int status, HttpHeaders headers, String body) {}

    private final Socket socket;
    private final EmbeddedChannel decoder =
            new EmbeddedChannel(new HttpResponseDecoder(), new HttpObjectAggregator(64 << 20));

    public RawHttpClient(int port) throws IOException {
        this(new Socket(InetAddress.getLoopbackAddress(), port));
    }

    public RawHttpClient(Socket socket) throws IOException {
        this.socket = socket;
        socket.setSoTimeout(30_000);
    }

    public void write(String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(ISO_8859_1));
    }

    public void shutdownOutput() throws IOException {
        socket.shutdownOutput();
    }

    public Response sendRequest(String text) throws IOException {
        write(text);
        return readResponse();
    }

    public String readUntilClosed() throws IOException {
        return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
    }

    public Response readResponse() throws IOException {
        byte[] bytes = new byte[64 << 10];
        while (decoder.inboundMessages().isEmpty()) {
            int length = socket.getInputStream().read(bytes);
            if (length < 0) {
                throw new EOFException();
            }
            decoder.writeInbound(Unpooled.copiedBuffer(bytes, 0, length));
        }
        FullHttpResponse response = decoder.readInbound();
        try {
            return new Response(
                    response.status().code(),
                    response.headers(),
                    response.content().toString(ISO_8859_1));
        } finally {
            response.release();
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
