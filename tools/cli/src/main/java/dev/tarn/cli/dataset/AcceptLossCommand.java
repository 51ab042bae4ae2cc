package dev.tarn.cli.dataset;

import static dev.tarn.client.TarnClient.await;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tarn.cli.AdminCommand;
import dev.tarn.cli.Output;
import dev.tarn.client.Admin;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.ErasureReport;
import dev.tarn.proto.Nothing;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.rules.ResendRules;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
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

    @Mixin
    WithoutFlag without = new WithoutFlag();

    @Override
    protected void run(Admin admin) {
        Dataset dataset = await(admin.describe(name));
        if (!confirmed) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "Halted replicas of " + name + " may hold the only copy of saved writes. Export the dataset"
                            + " first. To delete those writes for good, add --confirm");
        }
        ErasureReport recovered = await(admin.erasures(name).recover(dataset));
        await(admin.submit(dev.tarn.proto.Command.newBuilder()
                .setDataset(name)
                .setDatasetId(dataset.getId())
                .addAllWithout(without.names)
                .setAcceptLoss(Nothing.getDefaultInstance())
                .build()));
        ObjectNode document = Output.object().put("accepted", name).put("recovered_erased_keys", recovered.getKeys());
        recovered.getWaitingForList().forEach(document.putArray("servers_not_asked")::add);
        print(document, "Halted replicas of " + name + " will be rebuilt from the log as it is now.");
        Dataset accepted = await(admin.describe(name));
        if (ResendRules.isClosed(accepted)) {
            note(ResendRules.explain(accepted) + ".");
        }
        if (recovered.getKeys() > 0) {
            note(
                    "The log had lost %,d erased keys or prefixes that replicas knew. They stay erased, and are purged once erasure %d is."
                            .formatted(recovered.getKeys(), recovered.getNumber()));
        }
        if (recovered.getWaitingForCount() > 0) {
            note(
                    "The servers " + recovered.getWaitingForList()
                            + " didn't say which erasures they know. One that only they knew is lost, so repeat those of the lost period.");
        }
    }
}
