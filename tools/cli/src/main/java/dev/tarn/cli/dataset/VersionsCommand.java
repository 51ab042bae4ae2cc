package dev.tarn.cli.dataset;

import static dev.tarn.client.TarnClient.await;

import dev.tarn.cli.AdminCommand;
import dev.tarn.cli.Listing;
import dev.tarn.client.Admin;
import dev.tarn.proto.Dataset;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "versions", description = "List a dataset's kept versions, and its unfinished and failed pushes.")
public final class VersionsCommand extends AdminCommand {
    @Parameters(paramLabel = "NAME", description = "The dataset.")
    String name;

    @Override
    protected void run(Admin admin) {
        Dataset dataset = await(admin.describe(name));
        Listing versions = DatasetReport.versions(dataset);
        Listing pushes = DatasetReport.pushes(dataset);
        print(versions.document().setAll(pushes.document()), pushes.isEmpty() ? versions : versions + "\n\n" + pushes);
    }
}
