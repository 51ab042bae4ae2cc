package dev.tarn.cli.dataset;

import static dev.tarn.client.TarnClient.await;

import dev.tarn.cli.AdminCommand;
import dev.tarn.cli.Output;
import dev.tarn.client.Admin;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "grow", description = "Give a dataset more partitions under traffic, and wait until reads go to them.")
final class GrowCommand extends AdminCommand {
    private static final Duration TIMEOUT = Duration.ofHours(12);

    @Parameters(paramLabel = "NAME", description = "The dataset.")
    String name;

    @Option(
            names = "--partitions",
            required = true,
            paramLabel = "N",
            description = "The present count, doubled once or more. The present count itself calls a growth off.")
    int partitions;

    @Override
    protected void run(Admin admin) {
        await(admin.grow(name, partitions, TIMEOUT));
        print(
                Output.object().put("partitions", partitions),
                name + " is read from " + Output.count(partitions, "partition") + ".");
    }
}
