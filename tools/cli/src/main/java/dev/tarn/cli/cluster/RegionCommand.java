package dev.tarn.cli.cluster;

import static dev.tarn.client.TarnClient.await;

import dev.tarn.cli.AdminCommand;
import dev.tarn.client.Admin;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "region",
        description = "Move clients away from a region, and back.",
        subcommands = {RegionCommand.Drain.class, RegionCommand.Restore.class})
public final class RegionCommand {

    abstract static class SetDrained extends AdminCommand {
        @Parameters(paramLabel = "REGION", description = "A region of the cluster file.")
        String target;

        void setDrained(Admin admin, boolean drained) {
            await(admin.setRegionDrained(target, drained));
            printDrained("region", target, drained);
        }
    }

    @Command(name = "drain", description = "Send a region's reads to the other regions. It keeps its data up to date.")
    static final class Drain extends SetDrained {
        @Override
        protected void run(Admin admin) {
            setDrained(admin, true);
        }
    }

    @Command(name = "restore", description = "Let a drained region take reads again.")
    static final class Restore extends SetDrained {
        @Override
        protected void run(Admin admin) {
            setDrained(admin, false);
        }
    }
}
