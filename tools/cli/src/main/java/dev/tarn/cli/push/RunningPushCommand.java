package dev.tarn.cli.push;

import static dev.tarn.client.TarnClient.await;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tarn.cli.AdminCommand;
import dev.tarn.cli.Output;
import dev.tarn.client.Admin;
import dev.tarn.protocol.control.AbortReasons;
import dev.tarn.protocol.rules.Groups;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Decides the fate of a push that is not yet a version. */
public abstract class RunningPushCommand extends AdminCommand {
    static final Duration TIMEOUT = Duration.ofHours(1);

    @Parameters(paramLabel = "NAME", description = "The dataset, or a group.")
    String name;

    @Option(names = "--push", paramLabel = "ID", description = "Which one, if `tarn versions` lists several.")
    @Nullable
    String id;

    static String onTrial(String dataset, String region, long version) {
        return "Region %s serves version %d of %s. End the trial with `tarn activate %3$s` or `tarn abort %3$s`."
                .formatted(region, version, dataset);
    }

    final boolean namesGroup(Admin admin) {
        boolean group = !Groups.members(admin.state(), name).isEmpty();
        if (group && id != null) {
            throw wrongUsage("--push is for a dataset, and " + name + " is a group");
        }
        return group;
    }

    @Command(name = "activate", description = "Serve a push that was held, or is a canary, in all regions.")
    public static final class Activate extends RunningPushCommand {
        @Option(
                names = "--canary",
                paramLabel = "REGION",
                description = "Serve it in this region only, until `tarn activate` or `tarn abort`.")
        @Nullable
        String canary;

        @Option(
                names = "--label",
                paramLabel = "TEXT",
                description = "Choose the held push, or a group's pushes, with this label.")
        @Nullable
        String label;

        @Override
        protected void checkOptions() {
            if (canary == null && regionGiven()) {
                throw wrongUsage(
                        "--region only says where a command runs, and activate serves the push in all regions. Leave it out, or give --canary "
                                + region() + " to serve the push there alone");
            }
        }

        @Override
        protected void run(Admin admin) {
            String region = canary == null ? null : knownRegion(canary);
            long version = await(
                    namesGroup(admin)
                            ? admin.group(name).activate(label, region, null, TIMEOUT)
                            : admin.versions(name, TIMEOUT).activate(id, label, region));
            ObjectNode document = Output.object().put("version", version);
            if (region == null) {
                print(document, name + " serves version " + version + ".");
            } else {
                print(document.put("canary", region), onTrial(name, region, version));
            }
        }
    }

    @Command(name = "abort", description = "Discard a push that is held, a canary, or still running.")
    public static final class Abort extends RunningPushCommand {
        @Override
        protected void run(Admin admin) {
            if (namesGroup(admin)) {
                long version = await(admin.group(name).abortTrial());
                print(
                        Output.object().put("version", version),
                        "Ended the trial. " + name + " serves version " + version + ".");
                return;
            }
            String push = await(admin.versions(name, TIMEOUT).abort(id, AbortReasons.BY_COMMAND));
            print(Output.object().put("aborted", push), "Aborted push " + push + " of " + name + ".");
        }
    }
}
