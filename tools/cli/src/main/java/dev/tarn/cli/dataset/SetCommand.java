package dev.tarn.cli.dataset;

import static dev.tarn.client.TarnClient.await;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tarn.cli.AdminCommand;
import dev.tarn.cli.Listing;
import dev.tarn.client.Admin;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.SetSettings;
import dev.tarn.protocol.rules.DatasetSettings;
import dev.tarn.protocol.rules.ErasureRules;
import dev.tarn.status.DatasetRows;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "set", description = "Change the settings that are given, and show them all.")
final class SetCommand extends AdminCommand {
    @Parameters(paramLabel = "NAME", description = "The dataset.")
    String name;

    @Mixin
    SettingFlags flags;

    @Override
    protected void checkOptions() {
        checkUsage(() -> flags.given(name));
    }

    @Override
    protected void run(Admin admin) {
        SetSettings change = flags.given(name);
        Dataset dataset = await(
                change.equals(SetSettings.getDefaultInstance())
                        ? admin.describe(name)
                        : admin.setSettings(name, change));
        ObjectNode summary = DatasetRows.summary(dataset);
        ObjectNode inForce = summary.deepCopy()
                .put("checkpoint_ms", DatasetSettings.checkpointMs(dataset))
                .put("purge_within_ms", ErasureRules.purgeSettingMs(dataset));
        if (dataset.getSpec().getTtlMs() == 0) {
            inForce.remove("ttl_ms");
        }
        print(
                summary,
                new Listing(
                                "settings",
                                "name",
                                "keep",
                                "checkpoint_ms",
                                "retire_after_ms",
                                "purge_within_ms",
                                "ttl_ms",
                                "home")
                        .addAll(List.of(inForce)));
    }
}
