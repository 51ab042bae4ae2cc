package dev.tarn.cli;

import static dev.tarn.client.TarnClient.await;

import dev.tarn.client.Admin;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "rollback", description = "Serve the previous push again, under a new number. Streamed writes stay.")
final class RollbackCommand extends AdminCommand {
    @Parameters(paramLabel = "NAME", description = "The dataset.")
    String name;

    @Override
    void run(Admin admin) {
        long version = await(admin.rollBack(name));
        print(Output.object().put("version", version), name + " serves its previous push as version " + version + ".");
    }
}
