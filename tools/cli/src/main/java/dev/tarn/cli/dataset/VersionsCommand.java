package dev.tarn.cli.dataset;

import static dev.tarn.client.TarnClient.await;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tarn.cli.AdminCommand;
import dev.tarn.cli.Listing;
import dev.tarn.cli.Output;
import dev.tarn.client.Admin;
import dev.tarn.proto.Dataset;
import java.util.List;
import java.util.StringJoiner;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "versions", description = "List a dataset's kept versions, and its unfinished and failed pushes.")
public final class VersionsCommand extends AdminCommand {
    @Parameters(paramLabel = "NAME", description = "The dataset, or a group.")
    String name;

    @Override
    protected void run(Admin admin) {
        List<String> members = admin.state().getDatasetsMap().values().stream()
                .filter(dataset -> !name.isEmpty() && dataset.getGroup().equals(name))
                .map(dataset -> dataset.getSpec().getName())
                .sorted()
                .toList();
        if (members.isEmpty()) {
            Report report = report(await(admin.describe(name)));
            print(report.json, report.text);
            return;
        }
        ObjectNode document = Output.object().put("group", name);
        ObjectNode each = document.putObject("members");
        StringJoiner text = new StringJoiner("\n\n");
        for (String member : members) {
            Report report = report(await(admin.describe(member)));
            each.set(member, report.json);
            text.add(member + ":\n" + report.text);
        }
        print(document, text);
    }

    private record Report(ObjectNode json, String text) {}

    private static Report report(Dataset dataset) {
        Listing versions = DatasetReport.versions(dataset);
        Listing pushes = DatasetReport.pushes(dataset);
        return new Report(
                versions.document().setAll(pushes.document()), versions + (pushes.isEmpty() ? "" : "\n\n" + pushes));
    }
}
