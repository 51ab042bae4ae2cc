package dev.tarn.cli.dataset;

import static dev.tarn.client.TarnClient.await;

import dev.tarn.cli.AdminCommand;
import dev.tarn.cli.Output;
import dev.tarn.client.Admin;
import dev.tarn.protocol.control.Groups;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "rollback",
        description = "Serve the previous push again in all regions, under a new number. Streamed writes stay.")
public final class RollbackCommand extends AdminCommand {
    @Parameters(paramLabel = "NAME", description = "The dataset, or a group.")
    String name;

    @Option(names = "--to", paramLabel = "VERSION", description = "Serve this one of `tarn versions` instead.")
    @Nullable
    Long to;

    @Override
    protected void checkOptions() {
        if (regionGiven()) {
            throw wrongUsage(
                    "--region only says where a command runs, and a rollback acts in all regions. Leave it out");
        }
    }

    @Override
    protected void run(Admin admin) {
        long version = await(
                !Groups.members(admin.state(), name).isEmpty()
                        ? admin.group(name).rollBack(to, null)
                        : to == null ? admin.rollBack(name) : admin.rollBack(name, to));
        print(
                Output.object().put("version", version),
                "All regions serve %s of %s as version %d."
                        .formatted(to == null ? "the previous push" : "version " + to, name, version));
    }
}
