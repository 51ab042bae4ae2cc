package dev.tarn.bench;

import dev.tarn.local.LocalNode;
import java.time.Duration;
import java.util.List;

/** The CPU time that processes have used, in user and kernel mode together. */
public final class Cpu {
    private Cpu() {}

    public static long nanosOf(ProcessHandle process) {
        return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
    }

    public static long nanosOf(List<LocalNode> nodes) {
        return nodes.stream()
                .flatMap(node -> node.process().stream())
                .mapToLong(Cpu::nanosOf)
                .sum();
    }
}
