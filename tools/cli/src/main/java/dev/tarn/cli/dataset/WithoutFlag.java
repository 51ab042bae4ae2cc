package dev.tarn.cli.dataset;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** Names the servers that a command after a loss of the log need not wait for. */
final class WithoutFlag {
    @Option(
            names = "--without",
            paramLabel = "SERVER",
            split = ",",
            description =
                    "After a loss of the log, servers or regions that will never return. An erasure that only they know is lost.")
    List<String> names = new ArrayList<>();
}
