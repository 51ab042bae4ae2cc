package dev.tarn.gateway.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tarn.gateway.connection.BufferBudget;
import dev.tarn.gateway.connection.CallerConnection;
import dev.tarn.gateway.connection.CallerSocket;
import dev.tarn.gateway.connection.GatewayClock;
import dev.tarn.gateway.connection.GatewayResources;
import dev.tarn.gateway.connection.Inputs;
import dev.tarn.gateway.datasets.Datasets;
import dev.tarn.gateway.datasets.Management;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Deque;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** HTTP/1.1. Pipelined requests are carried out one after another. */
public final class HttpConnection extends CallerConnection<HttpConnection.Request> {
    /** Without a body, it stands for a client that waits for leave to send one. */
    record Request(HttpRequest head, byte @Nullable [] body) {}

    private static final long HEADER_BYTES = 160;
    private static final String DEADLINE = "Tarn-Deadline";
    private static final String ARRIVE_BY = "Tarn-Arrive-By";
    private static final Pattern MILLISECONDS = Pattern.compile("[0-9]{1,18}");
    /** An answer repeats it, so that a client can tell that it has the answer to its own request. */
    private static final String REQUEST_ID = "tarn-request";

    private static final Pattern PLAIN_ID = Pattern.compile("[\\w-]{1,64}");

    private final HttpRouter router;
    private final Assembler assembler = new Assembler();

    public HttpConnection(
            SocketChannel channel,
            CallerSocket peer,
            GatewayResources resources,
            Datasets datasets,
            Management catalog,
            BrowserGuard guard) {
        super(channel, peer, resources);
        router = new HttpRouter(channel, peer, resources, room, writeRoom, datasets, catalog, guard);
    }

    public void start() {
        open();
        channel.pipeline()
                .addLast(new HttpRequestDecoder(new HttpDecoderConfig().setMaxChunkSize(64 << 10)), assembler);
    }

    @Override
    public CompletableFuture<ByteBuf> answer(Deque<Request> requests) {
        Request request = requests.remove();
        byte[] body = request.body();
        if (body == null) {
            return completedFuture(HttpReply.proceed());
        }
        HttpRequest head = request.head();
        boolean keepAlive = HttpUtil.isKeepAlive(head) && !canStopAfterReply();
        if (!keepAlive) {
            endAfterReply();
        }
        String id = head.headers().get(REQUEST_ID, "");
        String echo = PLAIN_ID.matcher(id).matches() ? REQUEST_ID + ": " + id + "\r\n" : "";
        return route(head, body)
                .thenApply(reply ->
                        reply.with(echo).encode(keepAlive, !head.method().equals(HttpMethod.HEAD)));
    }

    private CompletableFuture<HttpReply> route(HttpRequest head, byte[] body) {
        try {
            peer.setTimes(time(head, DEADLINE), time(head, ARRIVE_BY));
        } catch (TarnException malformed) {
            return completedFuture(HttpReply.error(malformed));
        }
        return router.answer(head, body);
    }

    private static OptionalLong time(HttpRequest head, String header) {
        String ms = head.headers().get(header);
        if (ms == null) {
            return OptionalLong.empty();
        }
        if (!MILLISECONDS.matcher(ms).matches()) {
            throw Inputs.invalid(header + " takes milliseconds since 1970, not " + Inputs.quote(ms));
        }
        return OptionalLong.of(
                GatewayClock.corrected(Long.parseLong(ms), head.headers().get(GatewayClock.SETTING)));
    }

    @Override
    public ByteBuf farewell(TarnException cause) {
        resources.record("http", "other", System.nanoTime(), cause);
        return HttpReply.error(cause).encode(false, true);
    }

    @Override
    public boolean isMidway() {
        return assembler.head != null;
    }

    @Override
    public boolean mayChange(Request request) {
        return !request.head().method().equals(HttpMethod.GET);
    }

    @Override
    public long overheadBytes(Request request) {
        return HEADER_BYTES * (2 + request.head().headers().size());
    }

    /** Few callers do, and the others' large requests shouldn't wait. */
    @Override
    public boolean mayPipeline(int unanswered) {
        return unanswered > (isMidway() ? 0 : 1);
    }

    /** Netty's aggregator would send its 100 and 413 at once, ahead of the replies to earlier requests. */
    private final class Assembler extends SimpleChannelInboundHandler<HttpObject> {
        private @Nullable HttpRequest head;
        private ByteArrayOutputStream body = new ByteArrayOutputStream();

        @Override
        protected void channelRead0(ChannelHandlerContext context, HttpObject message) throws IOException {
            try {
                if (message.decoderResult().isFailure()) {
                    Throwable cause = message.decoderResult().cause();
                    ErrorCode code = cause instanceof TooLongFrameException ? ErrorCode.TOO_LARGE : ErrorCode.INVALID;
                    throw new TarnException(code, "Not valid HTTP: " + cause.getMessage());
                }
                if (message instanceof HttpRequest request) {
                    begin(request);
                }
                if (message instanceof HttpContent content) {
                    append(content);
                }
            } catch (TarnException e) {
                refuse(e);
            }
        }

        @Override
        public void handlerRemoved(ChannelHandlerContext context) {
            body = new ByteArrayOutputStream();
        }

        private void begin(HttpRequest request) {
            checkSize(HttpUtil.getContentLength(request, 0L));
            if (resources.keyring != null
                    && (HttpUtil.getContentLength(request, 0L) > BufferBudget.OWN_BYTES
                            || HttpUtil.isTransferEncodingChunked(request))) {
                // Before the body, so that a stranger can't take the shared buffers.
                router.admit(request);
            }
            head = request;
            if (HttpUtil.is100ContinueExpected(request)) {
                receive(new Request(request, null));
            }
        }

        private void append(HttpContent part) throws IOException {
            ByteBuf bytes = part.content();
            checkSize((long) body.size() + bytes.readableBytes());
            bytes.readBytes(body, bytes.readableBytes());
            if (part instanceof LastHttpContent && head != null) {
                receive(new Request(head, body.toByteArray()));
                head = null;
                body = new ByteArrayOutputStream();
            }
        }

        private void checkSize(long bytes) {
            Limits.check("The request's size in bytes", bytes, resources.limits.requestBytes());
        }
    }
}
