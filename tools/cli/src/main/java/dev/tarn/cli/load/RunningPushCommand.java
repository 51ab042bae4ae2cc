package dev.tarn.cli.load;

import static dev.tarn.client.TarnClient.await;

import dev.tarn.cli.AdminCommand;
import dev.tarn.cli.Output;
import dev.tarn.client.Admin;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Push;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Groups;
import dev.tarn.protocol.control.States;
import dev.tarn.status.DatasetRows;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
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

    final long choosePush(Admin admin, String kind, Predicate<Push> eligible) {
        List<Long> ids = await(admin.describe(name)).getPushesList().stream()
                .filter(push -> States.running(push) && eligible.test(push))
                .map(Push::getId)
                .filter(push -> id == null || DatasetRows.pushId(push).equals(id))
                .toList();
        if (ids.isEmpty()) {
            throw new TarnException(
                    ErrorCode.NOT_FOUND, name + " has no " + kind + " push" + (id == null ? "" : " " + id));
        }
        if (ids.size() > 1) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    name + " has several " + kind + " pushes. Choose with --push among "
                            + ids.stream().map(DatasetRows::pushId).toList());
        }
        return ids.getFirst();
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
            if (namesGroup(admin)) {
                long version = await(
                        admin.group(name).activate(label, canary == null ? null : knownRegion(canary), null, TIMEOUT));
                print(
                        Output.object().put("version", version).put("canary", canary),
                        canary == null ? name + " serves version " + version + "." : onTrial(name, canary, version));
                return;
            }
            long pushId = choosePush(
                    admin,
                    label == null ? "held" : "held '" + label + "'",
                    push -> push.getHeld() && (label == null || label.equals(push.getLabel())));
            if (canary != null) {
                long version = await(admin.tryPush(name, pushId, knownRegion(canary), TIMEOUT));
                print(Output.object().put("version", version).put("canary", canary), onTrial(name, canary, version));
                return;
            }
            await(admin.releasePush(name, pushId));
            note("Waiting for the healthy regions to serve it...");
            ClusterState state = await(admin.awaitState(seen -> !States.running(push(seen, pushId)), TIMEOUT));
            Push push = push(state, pushId);
            if (push.getStage() != Push.Stage.ACTIVATED) {
                throw new TarnException(
                        ErrorCode.CONFLICT,
                        "The push was aborted: " + push.getFailure().getMessage());
            }
            long version = push.getVersion();
            await(admin.awaitServed(name, version, TIMEOUT));
            print(Output.object().put("version", version), name + " serves version " + version + ".");
        }

        private Push push(ClusterState state, long pushId) {
            return States.push(States.requireDataset(state, name, 0), pushId).orElse(Push.getDefaultInstance());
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
            long pushId = choosePush(admin, "held or running", push -> true);
            Dataset dataset = await(admin.abortPush(name, pushId, "Stopped with tarn abort"));
            if (States.push(dataset, pushId)
                    .filter(push -> push.getVersion() > 0)
                    .isPresent()) {
                // It was a canary, and its region goes back under a new number.
                await(admin.awaitCanaryGone(dataset, TIMEOUT));
            }
            String push = DatasetRows.pushId(pushId);
            print(Output.object().put("aborted", push), "Aborted push " + push + " of " + name + ".");
        }
    }
}
