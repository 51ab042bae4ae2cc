package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.push.AsOf;
import dev.tarn.push.PushJob;
import dev.tarn.push.PushOptions;
import dev.tarn.simulation.Oracle.Version;
import dev.tarn.verify.traffic.FreshCut;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** Tries pushes that the manual says are refused or accepted, whatever a dataset's history is. None of them is served. */
final class UserGuards {
    /** No read asks for the keys from here on. */
    private static final int FIRST_EXTRA_KEY = 100;

    private static final int MANY_KEYS = 300;
    private static final int FEW_KEYS = 20;

    private final World world;
    private final SimClient client;
    private final UserCommands commands;
    private final JudgedDataset dataset;
    private final Set<String> everServed = new TreeSet<>();
    private Set<String> served = new TreeSet<>();
    /** By a backup's file. */
    private final IdentityHashMap<Object, Set<String>> servedAtBackup = new IdentityHashMap<>();

    UserGuards(World world, SimClient client, UserCommands commands, JudgedDataset dataset) {
        this.world = world;
        this.client = client;
        this.commands = commands;
        this.dataset = dataset;
    }

    /** Half of all patches bring far more keys than any push has. */
    void widen(Map<Integer, Map<String, Object>> patch) {
        patch.putAll(extraRows(world.oneIn(2) ? MANY_KEYS : 0));
    }

    void noteServed(Oracle.Push push) {
        if (push.restores() == null) {
            served.add(push.name());
            everServed.add(push.name());
        } else {
            served = new TreeSet<>(servedAtBackup.get(push.restores().file()));
        }
    }

    void noteBackup(SimBackup backup) {
        backup.nameVersion(dataset.number(), dataset.describe().getStreamed());
        servedAtBackup.put(backup.meaning.file(), Set.copyOf(served));
        if (servedAtBackup.size() == 1) {
            pushUndatedOverRestoreElsewhere(backup);
        }
    }

    void tryOne() {
        if (!everServed.isEmpty()) {
            world.pick(List.<Runnable>of(this::repeatRun, this::pushUnconfirmed, this::pushUndated))
                    .run();
        }
    }

    /** A run makes at most one version, unless a backup that lacks it has been restored. */
    private void repeatRun() {
        String run = world.pick(List.copyOf(everServed));
        var begun = FreshCut.begin(client.tarn(), dataset.name, labelled().withRun(run));
        expect("rerun", begun, served.contains(run), "has been pushed already").ifPresent(this::abort);
    }

    /** A patch must name its moment, and so must a push over patches. */
    private void pushUndated() {
        boolean patch = dataset.current().pushes().size() < 2 || world.oneIn(2);
        var begun = PushJob.begin(
                client.tarn(), dataset.name, AsOf.DEFAULT, 0, patch ? labelled().asPatch() : labelled());
        var _ = expect("undated " + (patch ? "patch" : "push"), begun, true, "how recent its data is");
    }

    private void pushUnconfirmed() {
        Version current = dataset.current();
        boolean many = world.oneIn(2);
        var data = new Oracle.Push("trial 0", false, current.label(), null, extraRows(many ? MANY_KEYS : FEW_KEYS));
        if (!current.equals(Version.EMPTY)) {
            PushJob job = require(FreshCut.begin(client.tarn(), dataset.name, labelled()));
            var held = commands.write(job, data, dataset.oracle)
                    .thenCompose(task -> job.seal(List.of(task), PushJob.Option.HOLD))
                    .thenApply(_ -> job);
            var _ = expect("unconfirmed push", held, many != hasManyKeys(current), "key-count");
            abort(job);
        }
    }

    /** The new dataset has no stream, but its rows may have streamed writes. */
    private void pushUndatedOverRestoreElsewhere(SimBackup backup) {
        Dataset source = dataset.describe();
        String name = dataset.name + "-restored";
        require(client.admin()
                .createDataset(dataset.spec.toBuilder().setName(name).build(), source.getSchemas(0)));
        for (int id = 2; id <= source.getSchemasCount(); id++) {
            require(client.admin()
                    .submit(Command.newBuilder()
                            .setDataset(name)
                            .setAddSchema(source.getSchemas(id - 1))
                            .setRestoredAsShown(!source.getUnshownSchemasList().contains(id))
                            .build()));
        }
        PushJob restore = require(SimBackup.beginRestore(
                client, backup.part(require(client.admin().describe(name)), false)));
        require(backup.writeToNew(restore)
                .thenCompose(task -> restore.commit(List.of(task), PushJob.Option.UNCHECKED)));

        var begun = PushJob.begin(client.tarn(), name, AsOf.DEFAULT, 0, labelled());
        // By the manual, a dataset that is given more than plain rows, such as a patch's ordered deletes, counts as
        // streamed.
        expect(
                        "undated push",
                        begun,
                        !dataset.oracle.writes().isEmpty() || backup.hasDeltas(),
                        "how recent its data is")
                .ifPresent(this::abort);
    }

    private static boolean hasManyKeys(Version version) {
        return version.pushes().stream()
                .anyMatch(push -> push.restores() == null
                        ? push.rows().containsKey(FIRST_EXTRA_KEY)
                        : hasManyKeys(push.restores().of()));
    }

    private static Map<Integer, Map<String, Object>> extraRows(int count) {
        Map<Integer, Map<String, Object>> rows = new TreeMap<>();
        for (int key = 0; key < count; key++) {
            rows.put(FIRST_EXTRA_KEY + key, Map.of("required", 0L, "order", 0L));
        }
        return rows;
    }

    private PushOptions labelled() {
        return PushOptions.DEFAULT.withLabel(dataset.current().label());
    }

    private <T> Optional<T> expect(String what, CompletableFuture<T> command, boolean refused, String reason) {
        Optional<T> result = commands.attempt(what, command, !refused);
        if (refused) {
            assertThat(result).as("the %s that should be refused", what).isEmpty();
            assertThat(command.exceptionNow()).hasStackTraceContaining(reason);
            commands.count("refused " + what);
        }
        return result;
    }

    private void abort(PushJob job) {
        require(job.abort("It was only tried").thenApply(_ -> true));
    }

    private <T> T require(CompletableFuture<T> step) {
        return world.scheduler.await(RandomUser.PATIENCE_MS, "A step of the user", step);
    }
}
