package dev.tarn.server;

import com.google.common.base.Splitter;
import dev.tarn.protocol.runtime.ThreadRank;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * One of this process's threads, as Linux describes it.
 *
 * @param isWaitingSpare whether it has the spare rank, and wants a core
 */
record KernelThread(int id, String name, boolean isWaitingSpare) {
    // Of the fields of its stat file that follow the name.
    private static final int STATE = 0;
    private static final int POLICY = 38;
    private static final String SCHED_IDLE = "5";

    /** How their names begin. Linux keeps 15 characters of each. */
    private static final List<String> HOUSEKEEPERS = List.of(
            "C1 Compiler",
            "VM Periodic",
            "Service Thread",
            "Notification",
            "tarn-keys",
            // These answer scrapes and probes, on virtual threads.
            "HTTP-Dispatcher",
            "ForkJoinPool-",
            "MasterPoller",
            "VirtualThread-");

    /** None on another system. */
    static List<KernelThread> all() {
        List<KernelThread> threads = new ArrayList<>();
        for (File folder : Objects.requireNonNullElse(new File("/proc/self/task").listFiles(), new File[0])) {
            try {
                threads.add(parse(Files.readString(folder.toPath().resolve("stat"), StandardCharsets.ISO_8859_1)));
            } catch (IOException _) {
                // It has ended meanwhile.
            }
        }
        return threads;
    }

    static KernelThread parse(String stat) {
        int nameStart = stat.indexOf('(');
        int nameEnd = stat.lastIndexOf(')');
        List<String> fields = Splitter.on(' ').splitToList(stat.substring(nameEnd + 2));
        return new KernelThread(
                Integer.parseInt(stat.substring(0, nameStart - 1)),
                stat.substring(nameStart + 1, nameEnd),
                fields.get(STATE).equals("R") && fields.get(POLICY).equals(SCHED_IDLE));
    }

    /** The rank for a thread that the JVM or a library has made. The collector keeps its own, since reads wait for it. */
    ThreadRank dueRank() {
        if (isOptimisingCompiler()) {
            return ThreadRank.SPARE;
        }
        return HOUSEKEEPERS.stream().anyMatch(name::startsWith) ? ThreadRank.LIVE : ThreadRank.INHERITED;
    }

    boolean isOptimisingCompiler() {
        return name.startsWith("C2 Compiler");
    }
}
