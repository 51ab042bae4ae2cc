package dev.tarn.cli;

import static dev.tarn.client.TarnClient.await;

import dev.tarn.cli.load.JsonLinesFile;
import dev.tarn.cli.load.VersionScan;
import dev.tarn.client.TarnClient;
import dev.tarn.log.KafkaLogAdmin;
import dev.tarn.log.LogAdmin;
import dev.tarn.log.Topic;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Push;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.status.DatasetRows;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "export", description = "Save what a dataset reads as, streamed writes included, as JSON Lines.")
final class ExportCommand extends Subcommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "The dataset.")
    String name;

    @Parameters(index = "1", paramLabel = "FILE", description = "A new file. One that ends in .gz is compressed.")
    Path file;

    @Option(
            names = "--batch",
            paramLabel = "VERSION|PUSH",
            description = "Only the rows that were pushed: of a kept version, or of a held push.")
    @Nullable
    String batch;

    @Override
    void run() throws IOException {
        try (TarnClient client = connect()) {
            Dataset dataset = await(client.admin().describe(name));
            try (JsonLinesFile out = new JsonLinesFile(file)) {
                VersionScan scan = new VersionScan(client, dataset, out::add);
                if (batch == null) {
                    scan.current(streamEnds(dataset));
                } else {
                    scan.batch(find(dataset, batch));
                }
                long rows = out.finish();
                print(Output.object().put("rows", rows), "Saved %s in %s.".formatted(Output.count(rows, "row"), file));
            }
        }
    }

    private List<Long> streamEnds(Dataset dataset) {
        try (LogAdmin log = new KafkaLogAdmin(cluster())) {
            return await(log.endOffsets(
                    Topic.stream(dataset.getId()), dataset.getSpec().getPartitions()));
        }
    }

    private Push find(Dataset dataset, String wanted) {
        String id = dataset.getVersionsList().stream()
                .filter(version -> Long.toString(version.getNumber()).equals(wanted))
                .map(version -> DatasetRows.pushId(version.getPushId()))
                .findFirst()
                .orElse(wanted);
        return States.neededPushes(dataset).stream()
                .filter(push ->
                        push.hasManifest() && DatasetRows.pushId(push.getId()).equals(id))
                .findFirst()
                .orElseThrow(() -> new TarnException(
                        ErrorCode.NOT_FOUND, name + " has no batch " + wanted + ". See: tarn versions " + name));
    }
}
