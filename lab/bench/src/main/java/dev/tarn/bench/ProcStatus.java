package dev.tarn.bench;

import dev.tarn.local.LocalNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Reads what Linux says of a process. A field is named with its colon. */
public final class ProcStatus {
    private ProcStatus() {}

    /** The nodes' heaps and buffers together, without mapped files. */
    public static double memoryMb(List<LocalNode> nodes) {
        return sum(nodes, "RssAnon:") * 1024 / 1e6;
    }

    public static double sum(List<LocalNode> nodes, String field) {
        return nodes.stream()
                .map(node -> read(String.valueOf(node.process().orElseThrow().pid()), field))
                .mapToDouble(value -> Double.parseDouble(value.replaceAll("\\D", "")))
                .sum();
    }

    /** By system calls, from files and sockets alike. */
    public static double readMb(LocalNode node) {
        return movedMb(node, "rchar:");
    }

    public static double writtenMb(LocalNode node) {
        return movedMb(node, "wchar:");
    }

    private static double movedMb(LocalNode node, String field) {
        return Long.parseLong(read(String.valueOf(node.process().orElseThrow().pid()), "io", field)) / 1e6;
    }

    public static String read(String pid, String field) {
        return read(pid, "status", field);
    }

    private static String read(String pid, String file, String field) {
        try (Stream<String> lines = Files.lines(Path.of("/proc", pid, file))) {
            return lines.filter(line -> line.startsWith(field))
                    .findFirst()
                    .orElseThrow()
                    .substring(field.length())
                    .strip();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
