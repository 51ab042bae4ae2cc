package dev.tarn.broker;

import dev.tarn.log.KafkaLayout;
import dev.tarn.proto.Call;
import dev.tarn.proto.CompareDisks;
import dev.tarn.proto.DiskReport;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.runtime.Transport;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** Calls to the guards of the other log nodes. */
final class Peers {
    private static final long TIMEOUT_MS = 1000;

    private final KafkaLayout layout;
    private final NodeConfig self;
    private final Transport transport;

    Peers(KafkaLayout layout, NodeConfig self, Transport transport) {
        this.layout = layout;
        this.self = self;
        this.transport = transport;
    }

    /** Doesn't wait for the voters to hear it. Their replies go to the listener. */
    void tell(long tick, BiConsumer<NodeConfig, DiskReport> listener) {
        call(layout.voters(), CompareDisks.newBuilder().setTick(tick))
                .forEach((voter, reply) -> reply.thenAccept(report -> {
                    if (report != null) {
                        listener.accept(voter, report);
                    }
                }));
    }

    /** The reports of those that answer in time. */
    Map<NodeConfig, DiskReport> ask() {
        Map<NodeConfig, DiskReport> reports = new LinkedHashMap<>();
        call(layout.brokers(), CompareDisks.newBuilder().setStarting(true)).forEach((node, reply) -> {
            DiskReport report = reply.exceptionally(_ -> null).join();
            if (report != null) {
                reports.put(node, report);
            }
        });
        return reports;
    }

    private Map<NodeConfig, CompletableFuture<DiskReport>> call(List<NodeConfig> nodes, CompareDisks.Builder request) {
        Call call =
                Call.newBuilder().setCompareDisks(request.setNode(self.name())).build();
        Map<NodeConfig, CompletableFuture<DiskReport>> replies = new LinkedHashMap<>();
        for (NodeConfig node : nodes) {
            if (!node.equals(self)) {
                replies.put(
                        node,
                        transport
                                .call(node.host() + ":" + node.guardPort(), call, TIMEOUT_MS)
                                .thenApply(reply -> reply.hasDiskReport() ? reply.getDiskReport() : null));
            }
        }
        return replies;
    }
}
