package dev.tarn.cli;

import dev.tarn.client.Admin;
import dev.tarn.client.TarnClient;

/** A command that inspects or changes the cluster through a client. */
public abstract class AdminCommand extends Subcommand {
    protected abstract void run(Admin admin) throws Exception;

    /** Runs before anything is connected. */
    protected void checkOptions() {}

    protected final void printDrained(String kind, String name, boolean drained) {
        print(
                Output.object().put(kind, name).put("drained", drained),
                (drained ? "Drained " : "Restored ") + name + ".");
    }

    @Override
    protected final void run() throws Exception {
        checkOptions();
        try (TarnClient client = connect()) {
            run(client.admin());
        }
    }
}
