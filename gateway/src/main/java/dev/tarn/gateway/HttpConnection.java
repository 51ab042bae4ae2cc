package dev.tarn.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.Json;
import dev.tarn.security.Caller;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** HTTP/1.1. Pipelined requests are carried out one after another. */
final class HttpConnection extends Connection<HttpConnection.Request> {
    private static final String STATUS_PATH = "/v1/status";
    private static final Pattern CALL_PATH = Pattern.compile("/v1/datasets/([^/]+)/(get|score|write)");
    private static final int LARGE_BODY_BYTES = 128 << 10;

    /** Without a body, it stands for a client that waits for leave to send one. */
    record Request(HttpRequest head, byte @Nullable [] body) {}

    private final Datasets datasets;
    private final BrowserGuard guard;
    private String call = "other";

    HttpConnection(SocketChannel channel, Resources resources, Datasets datasets, BrowserGuard guard) {
        super(channel, resources);
        this.datasets = metered(datasets);
        this.guard = guard;
    }

    void start() {
        open();
        channel.pipeline()
                .addLast(new HttpRequestDecoder(new HttpDecoderConfig().setMaxChunkSize(64 << 10)), new Assembler());
    }

    /** Decides who calls. Every request but those for static files passes through here. */
    private Caller admit(HttpRequest head) {
        guard.check(head);
        if (resources.keyring == null) {
            return Caller.ANYONE;
        }
        return Login.fromHeader(head.headers().get(HttpHeaderNames.AUTHORIZATION))
                .identify(resources.keyring);
    }

    @Override
    CompletableFuture<ByteBuf> answer(Deque<Request> requests) {
        Request request = requests.remove();
        byte[] body = request.body();
        if (body == null) {
            return completedFuture(HttpReply.proceed());
        }
        long startNanos = System.nanoTime();
        HttpRequest head = request.head();
        boolean keepAlive = HttpUtil.isKeepAlive(head);
        if (!keepAlive) {
            endAfterReply();
        }
        return completedFuture(body)
                .thenCompose(content -> route(head, content))
                .handle((reply, thrown) -> {
                    TarnException failure = thrown == null ? null : TarnException.from(thrown);
                    resources.record("http", call, startNanos, failure);
                    return (failure == null ? reply : HttpReply.error(failure))
                            .encode(keepAlive, !head.method().equals(HttpMethod.HEAD));
                });
    }

    @Override
    ByteBuf farewell(TarnException cause) {
        resources.record("http", "other", System.nanoTime(), cause);
        return HttpReply.error(cause).encode(false, true);
    }

    private CompletableFuture<HttpReply> route(HttpRequest head, byte[] body) {
        call = "other";
        String path = path(head);
        StaticFile file = StaticFile.at(path);
        if (file != null) {
            guard.check(head);
            return onlyGet(head, () -> completedFuture(file.reply()));
        }
        Caller caller = admit(head);
        if (path.equals(STATUS_PATH)) {
            call = "status";
            return onlyGet(
                    head,
                    () -> datasets.overview(caller)
                            .thenApplyAsync(json -> HttpReply.ok(Unpooled.wrappedBuffer(json)), channel.eventLoop()));
        }
        Matcher match = CALL_PATH.matcher(path);
        if (!match.matches()) {
            throw new TarnException(
                    ErrorCode.NOT_FOUND,
                    "There is nothing at " + Inputs.quote(path) + "; see " + StaticFile.OPENAPI_PATH);
        }
        if (!head.method().equals(HttpMethod.POST)) {
            return completedFuture(HttpReply.wrongMethod("POST"));
        }
        call = match.group(2);
        HttpCalls calls = new HttpCalls(new PermittedDatasets(datasets, () -> caller), match.group(1));
        Executor parser = body.length > LARGE_BODY_BYTES ? resources.largeRequests : Runnable::run;
        return completedFuture(body)
                .thenComposeAsync(text -> invoke(calls, Json.parse(text)), parser)
                .thenApplyAsync(this::render, channel.eventLoop());
    }

    private static CompletableFuture<HttpReply> onlyGet(
            HttpRequest head, Supplier<CompletableFuture<HttpReply>> reply) {
        return head.method().equals(HttpMethod.GET) ? reply.get() : completedFuture(HttpReply.wrongMethod("GET"));
    }

    private CompletableFuture<? extends Json.Content> invoke(HttpCalls calls, JsonNode body) {
        return switch (call) {
            case "get" -> calls.get(body);
            case "score" -> calls.score(body);
            default -> calls.write(body);
        };
    }

    private HttpReply render(Json.Content content) {
        // A saved write must never be answered with a 4xx.
        if (call.equals("write")) {
            return HttpReply.ok(Unpooled.wrappedBuffer(Json.write(content)));
        }
        ReplyBuffer body = new ReplyBuffer(channel.alloc(), resources.limits.replyBytes());
        try {
            Json.write(content, body);
            checkRoom(body.size());
            return HttpReply.ok(body.take());
        } finally {
            body.truncate(0);
        }
    }

    private static String path(HttpRequest head) {
        try {
            return new QueryStringDecoder(head.uri()).path();
        } catch (IllegalArgumentException e) {
            throw Inputs.invalid("The path " + Inputs.quote(head.uri()) + " is not well formed");
        }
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

        private void begin(HttpRequest request) {
            checkSize(HttpUtil.getContentLength(request, 0L));
            if (resources.keyring != null
                    && (HttpUtil.getContentLength(request, 0L) > OWN_BYTES
                            || HttpUtil.isTransferEncodingChunked(request))) {
                // Before the body, so that a stranger can't take the shared buffers.
                admit(request);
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
