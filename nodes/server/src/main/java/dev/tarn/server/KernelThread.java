package dev.tarn.server;

import com.google.common.base.Splitter;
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

    boolean isQuickCompiler() {
        return name.startsWith("C1 Compiler");
    }

    boolean isOptimisingCompiler() {
        return name.startsWith("C2 Compiler");
    }
}
