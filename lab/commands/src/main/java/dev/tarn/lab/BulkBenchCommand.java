package dev.tarn.lab;

import com.google.common.base.Joiner;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tarn.bench.bulk.BulkBench;
import dev.tarn.bench.bulk.BulkBench.Part;
import dev.tarn.bench.bulk.Figures;
import dev.tarn.bench.bulk.Links;
import dev.tarn.cli.Output;
import dev.tarn.cli.Subcommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "bulk",
        description = "Time encoding, a push, the stream and a rebuild, with regions 30 to 80 ms apart. Linux only.")
final class BulkBenchCommand extends Subcommand {
    @Option(
            names = "--only",
            paramLabel = "PART",
            split = ",",
            description = "Some of encode, push, stream, refill, rebuild and busy. Default: all but busy.")
    private List<Part> parts = List.copyOf(EnumSet.complementOf(EnumSet.of(Part.BUSY)));

    @Option(names = "--link-mbit", paramLabel = "N", description = "What each link carries each way. Default: 10000.")
    private int linkMbit = 10_000;

    @Option(names = "--push-mb", paramLabel = "N", description = "A push's size. Default: 3000.")
    private int pushMb = 3000;

    @Option(
            names = "--partitions",
            paramLabel = "N",
            split = ",",
            description = "Push once into each number. Default: 48.")
    private List<Integer> partitions = List.of(48);

    @Option(names = "--shuffled", description = "Give each task of a push at most 32 partitions, as Spark does.")
    private boolean shuffled;

    @Option(names = "--rebuild-mb", paramLabel = "N", description = "What the rebuilt server holds. Default: 2000.")
    private int rebuildMb = 2000;

    @Option(names = "--updates", paramLabel = "N", description = "The stream's updates a second. Default: 150000.")
    private int updates = 150_000;

    @Option(names = "--update-bytes", paramLabel = "N", description = "An update's size. Default: 200.")
    private int updateBytes = 200;

    @Option(names = "--seconds", paramLabel = "N", description = "How long the stream runs. Default: 30.")
    private int seconds = 30;

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "Where the nodes keep their files. Default: the temporary folder.")
    private Path parent = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(
            names = "--home",
            paramLabel = "REGION",
            description = "The home of the stream beside the push, or '' for none. Default: east, which writes it.")
    private String home = "east";

    @Option(
            names = "--busy-writes",
            paramLabel = "N",
            description = "The busy stream's writes a second. Default: 5000.")
    private int busyWrites = 5000;

    @Option(names = "--features", description = "Give the busy stream records that compress.")
    private boolean features;

    @Option(names = "--tls", description = "Secure the cluster.")
    private boolean tls;

    @Option(
            names = "--others-dir",
            paramLabel = "DIR",
            description = "Where all nodes but the first log node keep their files, such as /dev/shm. Default: --dir.")
    private @Nullable Path othersDir;

    /** The command runs itself again in a network namespace, with this. */
    @Option(names = "--inside", hidden = true)
    private @Nullable Path inside;

    @Spec
    private CommandSpec command;

    @Override
    protected void run() throws IOException, InterruptedException {
        if (Collections.min(List.of(linkMbit, updates, busyWrites, seconds, Collections.min(partitions))) < 1
                || Collections.min(List.of(pushMb, rebuildMb, updateBytes)) < 16) {
            throw wrongUsage("Sizes must be at least 16, and the other numbers at least 1");
        }
        if (inside == null) {
            runInNamespace();
            return;
        }
        Figures figures = BulkBench.run(
                inside,
                new BulkBench.Settings(
                        Set.copyOf(parts),
                        linkMbit,
                        pushMb,
                        partitions,
                        shuffled,
                        rebuildMb,
                        updates,
                        updateBytes,
                        seconds,
                        home,
                        busyWrites,
                        features,
                        tls,
                        othersDir),
                this::note);
        print(
                Output.of(figures.values()),
                Joiner.on('\n').withKeyValueSeparator(": ").join(figures.values()));
        if (figures.wrongReads() > 0) {
            note(figures.wrongReads() + " reads were answered wrongly");
            markFailed();
        }
    }

    private void runInNamespace() throws IOException, InterruptedException {
        Path dir = Files.createTempDirectory(Files.createDirectories(parent), "tarn-bench")
                .toRealPath();
        List<String> arguments =
                new ArrayList<>(command.root().commandLine().getParseResult().originalArgs());
        arguments.add("--inside=" + dir);
        if (Links.runInNamespace(dir, arguments) != 0) {
            markFailed();
        }
        if (Files.exists(dir)) {
            MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}
