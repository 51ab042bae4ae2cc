package dev.tarn.cli.dataset;

import static dev.tarn.client.TarnClient.await;

import dev.tarn.cli.AdminCommand;
import dev.tarn.cli.Output;
import dev.tarn.client.Admin;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Version;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.Groups;
import dev.tarn.protocol.rules.KeptVersions;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "rollback",
        description = "Undo the latest push or patch in all regions, under a new number. Streamed writes stay.")
public final class RollbackCommand extends AdminCommand {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);

    @Parameters(paramLabel = "NAME", description = "The dataset, or a group.")
    String name;

    @Option(
            names = "--to",
            paramLabel = "VERSION",
            description = "Serve this one of `tarn versions` instead. This is safe to repeat.")
    @Nullable
    Long to;

    @Option(names = "--keep-patches", description = "Undo the full push, and keep the served patches on top.")
    boolean keepPatches;

    @Override
    protected void checkOptions() {
        if (regionGiven()) {
            throw wrongUsage(
                    "--region only says where a command runs, and a rollback acts in all regions. Leave it out");
        }
    }

    @Override
    protected void run(Admin admin) {
        List<Dataset> members = Groups.members(admin.state(), name);
        List<Dataset> before = members.isEmpty()
                ? List.of(await(admin.describe(name)))
                : await(admin.group(name).members());
        long from = States.currentVersion(before.getFirst()).getNumber();
        long version = await(
                members.isEmpty()
                        ? admin.versions(name, TIMEOUT).ifVersion(from).rollBack(to, keepPatches)
                        : admin.group(name).rollBack(to, from, keepPatches));
        List<Undone> undone =
                before.stream().map(dataset -> undone(admin, dataset, version)).toList();
        boolean push = undone.stream().anyMatch(Undone::push);
        long patches = undone.stream().mapToLong(Undone::patches).sum();
        String served = to != null ? "version " + to : push ? "the previous push" : "the same full push";
        print(
                Output.object().put("version", version).put("push_undone", push).put("patches_undone", patches),
                version == from
                        ? "All regions already serve %s of %s as version %d. Nothing was changed."
                                .formatted(served, name, version)
                        : "All regions serve %s of %s as version %d.%s"
                                .formatted(served, name, version, aboutPatches(push, patches)));
    }

    private record Undone(boolean push, long patches) {}

    private static Undone undone(Admin admin, Dataset before, long version) {
        Dataset after = States.requireDataset(admin.state(), before.getSpec().getName(), before.getId());
        Version left = States.currentVersion(before);
        Version served = States.version(after, version).orElse(States.currentVersion(after));
        return new Undone(
                KeptVersions.place(before, left) != KeptVersions.place(after, served),
                left.getPatchesList().stream()
                        .filter(patch -> !served.getPatchesList().contains(patch))
                        .count());
    }

    private String aboutPatches(boolean push, long patches) {
        if (patches == 0) {
            return keepPatches ? " No patch was undone." : "";
        }
        return " That undid %d %s.%s"
                .formatted(
                        patches,
                        patches == 1 ? "patch" : "patches",
                        push ? "" : " To undo the full push and keep its patches, use --keep-patches.");
    }
}
