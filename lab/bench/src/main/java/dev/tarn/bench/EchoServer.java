package dev.tarn.bench;

import dev.tarn.net.RpcServer;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.get.GetReply.Outcome;
import dev.tarn.protocol.get.GetService.Exchange;
import dev.tarn.protocol.get.ReplyCodec;
import dev.tarn.protocol.get.RequestCodec;
import io.netty.buffer.ByteBuf;
import java.util.concurrent.CompletableFuture;

/**
 * The floor under a read's latency: a server's network code with nothing behind it. It answers each key with as many
 * zeros as the request's version says.
 */
public final class EchoServer {
    private static final long MAX_REPLY_BYTES = 2L * Limits.VALUE_BYTES;
    private static final ThreadLocal<RequestCodec> REQUESTS = ThreadLocal.withInitial(RequestCodec::new);

    private EchoServer() {}

    public static RpcServer start(ClusterConfig cluster, NodeConfig node) {
        return RpcServer.start(
                cluster.asNode(node.name()),
                node.listen(),
                port(node),
                new RpcServer.Services(
                        call -> CompletableFuture.failedFuture(
                                new TarnException(ErrorCode.UNAVAILABLE, "This is an echo")),
                        EchoServer::serve,
                        id -> null));
    }

    /** One of the server's own ports that it doesn't use. */
    static int port(NodeConfig server) {
        return server.port() + 1;
    }

    public static void serve(ByteBuf bytes, Exchange exchange) {
        RequestCodec request = REQUESTS.get();
        request.read(bytes);
        int keys = request.count();
        int valueBytes = Math.clamp(request.version(), 0, Limits.VALUE_BYTES);
        long replyBytes = ReplyCodec.HEADER_BYTES + (long) keys * (ReplyCodec.MAX_ANSWER_HEAD_BYTES + valueBytes);
        if (replyBytes > MAX_REPLY_BYTES) {
            throw new TarnException(ErrorCode.TOO_LARGE, "The echo would be too large");
        }
        ByteBuf out = exchange.allocate((int) replyBytes);
        ReplyCodec.writeHeader(out, 0, 0, keys, 0);
        for (int i = 0; i < keys; i++) {
            ReplyCodec.writeAnswerHead(out, Outcome.FOUND, 0, valueBytes);
            out.writeZero(valueBytes);
        }
        exchange.reply(out);
    }
}
