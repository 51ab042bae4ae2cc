package dev.tarn.verify.chaos.load;

import dev.tarn.bench.ProcStatus;
import dev.tarn.bench.Tools;
import dev.tarn.local.LocalNode;
import dev.tarn.verify.chaos.bed.Testbed;
import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** What some nodes use, in all. Linux only. */
final class Footprint {
    private static final Path JCMD = Path.of(System.getProperty("java.home"), "bin", "jcmd");

    private Footprint() {}

    static double diskMb(List<LocalNode> nodes) {
        return nodes.stream()
                        .mapToLong(node -> bytes(new File(node.config().dir())))
                        .sum()
                / 1e6;
    }

    /** With File, since a file that is deleted meanwhile then counts as empty. */
    private static long bytes(File tree) {
        File[] children = tree.listFiles();
        return children == null
                ? tree.length()
                : Stream.of(children).mapToLong(Footprint::bytes).sum();
    }

    /** After a full collection. */
    static double heapMb(List<LocalNode> nodes) {
        return nodes.parallelStream()
                        .mapToDouble(node -> {
                            Tools.run(
                                    JCMD.toString(),
                                    "-J-Xmx32m",
                                    "-J-XX:+UseSerialGC",
                                    "-J-XX:TieredStopAtLevel=1",
                                    pid(node),
                                    "GC.run");
                            return Testbed.metric(List.of(node), "jvm_memory_used_bytes", "area=\"heap\"");
                        })
                        .sum()
                / 1e6;
    }

    /** Heap and buffers, without mapped files. */
    static double memoryMb(List<LocalNode> nodes) {
        return ProcStatus.memoryMb(nodes);
    }

    static double threads(List<LocalNode> nodes) {
        return ProcStatus.sum(nodes, "Threads:");
    }

    static double descriptors(List<LocalNode> nodes) {
        return Testbed.metric(nodes, "process_files_open_files");
    }

    private static String pid(LocalNode node) {
        return String.valueOf(node.process().orElseThrow().pid());
    }
}
