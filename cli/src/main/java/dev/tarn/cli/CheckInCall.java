package dev.tarn.cli;

import dev.tarn.net.NettyTransport;
import dev.tarn.proto.Call;
import dev.tarn.proto.CheckIn;
import dev.tarn.proto.Server;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.Memberships;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.runtime.Transport;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Asks the controllers whether a node may start. If none answers it may, since a whole cluster starts that way. */
final class CheckInCall {
    private static final long TIMEOUT_MS = 2_000;

    /** A controller may lack the latest change, or not yet know that a server has left its old address. */
    private static final int ATTEMPTS = 4;

    private static final Duration PAUSE = Duration.ofSeconds(1);

    private CheckInCall() {}

    /** Throws CONFLICT with the controllers' reason. */
    static void require(ClusterConfig cluster, NodeConfig node) throws InterruptedException {
        CheckIn.Builder checkIn = CheckIn.newBuilder().setNode(node.name()).setMembers(Memberships.of(cluster));
        if (node.role() == Role.SERVER) {
            checkIn.setServer(Server.newBuilder()
                    .setName(node.name())
                    .setRegion(node.region())
                    .setAddress(node.address()));
        }
        Call call = Call.newBuilder().setCheckIn(checkIn).build();
        try (NettyTransport transport = new NettyTransport(cluster, 1)) {
            for (int attempt = 1; ; attempt++) {
                Optional<String> refusal = ask(cluster, transport, call);
                if (refusal.isEmpty()) {
                    return;
                }
                if (attempt == ATTEMPTS) {
                    throw new TarnException(ErrorCode.CONFLICT, node.name() + " may not start. " + refusal.get());
                }
                Thread.sleep(PAUSE);
            }
        }
    }

    private static Optional<String> ask(ClusterConfig cluster, Transport transport, Call call) {
        CompletableFuture<Optional<String>> verdict = new CompletableFuture<>();
        CompletableFuture.allOf(cluster.nodes(Role.CONTROLLER).stream()
                        .map(controller -> transport
                                .call(controller.address(), call, TIMEOUT_MS)
                                .thenAccept(reply -> verdict.complete(
                                        Optional.of(reply.getRefusal()).filter(reason -> !reason.isEmpty()))))
                        .toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, _) -> verdict.complete(Optional.empty()));
        return verdict.join();
    }
}
