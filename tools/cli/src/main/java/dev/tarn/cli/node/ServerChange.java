package dev.tarn.cli.node;

import static dev.tarn.client.TarnClient.await;

import dev.tarn.cli.AdminCommand;
import dev.tarn.cli.Output;
import dev.tarn.client.Admin;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Servers;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code tarn server}, which change one server's part in the cluster. */
abstract class ServerChange extends AdminCommand {
    @Parameters(paramLabel = "NODE", description = "The server's name.")
    String server;

    final void setDrained(Admin admin, boolean drained) {
        await(admin.setServerDrained(server, drained));
        printDrained("server", server, drained);
    }

    @Command(name = "drain", description = "Move clients away from a server.")
    static final class Drain extends ServerChange {
        @Override
        protected void run(Admin admin) {
            setDrained(admin, true);
        }
    }

    @Command(name = "restore", description = "Let a drained server take reads again.")
    static final class Restore extends ServerChange {
        @Override
        protected void run(Admin admin) {
            setDrained(admin, false);
        }
    }

    @Command(name = "remove", description = "Take a server out for good. Its replicas are rebuilt elsewhere.")
    static final class Remove extends ServerChange {
        @Override
        protected void run(Admin admin) {
            // The fold accepts an unknown name, so that a resent command is harmless.
            if (!Servers.has(admin.state(), server)) {
                throw new TarnException(ErrorCode.NOT_FOUND, "The cluster has no server named " + server);
            }
            await(admin.removeServer(server));
            print(Output.object().put("removed", server), "Removed " + server + ".");
        }
    }
}
