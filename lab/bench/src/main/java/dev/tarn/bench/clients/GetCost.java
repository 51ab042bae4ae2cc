package dev.tarn.bench.clients;

import dev.tarn.bench.Cpu;
import dev.tarn.bench.peers.Meters;
import dev.tarn.local.LocalNode;
import java.util.List;

/** The CPU time that servers take for a get, from its making on. All of their work counts, and the host's speed shows in it. */
final class GetCost {
    private record Start(LocalNode server, ProcessHandle process, long cpuNanos, double keys) {}

    private final List<Start> starts;

    GetCost(List<LocalNode> servers) {
        starts = servers.stream()
                .flatMap(server -> server.process().stream()
                        .map(process -> new Start(server, process, Cpu.nanosOf(process), keysRead(server))))
                .toList();
    }

    /** Over the servers that have not been restarted meanwhile, or 0 if there are none. */
    double micros() {
        double cpuNanos = 0;
        double keys = 0;
        for (Start start : starts) {
            if (start.process.isAlive()) {
                cpuNanos += (double) (Cpu.nanosOf(start.process) - start.cpuNanos);
                keys += keysRead(start.server) - start.keys;
            }
        }
        return keys == 0 ? 0 : cpuNanos / 1000 / keys * ClientsBench.BATCH_KEYS;
    }

    private static double keysRead(LocalNode server) {
        return Meters.sum(server, "tarn_read_keys_total");
    }
}
