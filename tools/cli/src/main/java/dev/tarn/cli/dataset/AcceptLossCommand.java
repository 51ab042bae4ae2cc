package dev.tarn.cli.dataset;

import static dev.tarn.client.TarnClient.await;

import dev.tarn.cli.AdminCommand;
import dev.tarn.cli.Output;
import dev.tarn.client.Admin;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Nothing;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "accept-loss",
        description = "Give up the records that the log has lost, so that halted replicas go on and writes are let in.")
final class AcceptLossCommand extends AdminCommand {
    @Parameters(paramLabel = "NAME", description = "The dataset.")
    String name;

    @Option(names = "--confirm", description = "Halted replicas may hold the only copy, which they then delete.")
    boolean confirmed;

    @Override
    protected void run(Admin admin) {
        Dataset dataset = await(admin.describe(name));
        if (!confirmed) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "Halted replicas of " + name + " may hold the only copy of saved writes. Export the dataset"
                            + " first. To delete those writes for good, add --confirm");
        }
        await(admin.submit(dev.tarn.proto.Command.newBuilder()
                .setDataset(name)
                .setDatasetId(dataset.getId())
                .setAcceptLoss(Nothing.getDefaultInstance())
                .build()));
        print(
                Output.object().put("accepted", name),
                "Halted replicas of " + name + " will be rebuilt from the log as it is now.");
    }
}
