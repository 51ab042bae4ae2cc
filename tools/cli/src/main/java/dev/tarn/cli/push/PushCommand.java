package dev.tarn.cli.push;

import static dev.tarn.client.TarnClient.await;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Strings;
import dev.tarn.cli.ConfirmFlag;
import dev.tarn.cli.Output;
import dev.tarn.cli.Subcommand;
import dev.tarn.cli.load.CsvFlags;
import dev.tarn.cli.restore.BackupRows;
import dev.tarn.client.TarnClient;
import dev.tarn.input.InputFiles;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Exported;
import dev.tarn.proto.Version;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.Groups;
import dev.tarn.push.AsOf;
import dev.tarn.push.Compression;
import dev.tarn.push.ExpectedRows;
import dev.tarn.push.PushJob;
import dev.tarn.push.PushOptions;
import dev.tarn.push.PushResult;
import dev.tarn.status.DatasetRows;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "push",
        description = "Load files or folders as a new version, and wait until the healthy regions serve it.")
public final class PushCommand extends Subcommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "The dataset.")
    String name;

    @Parameters(
            index = "1..*",
            arity = "1..*",
            paramLabel = "PATH",
            description =
                    "Parquet, JSON Lines, Avro, CSV or TSV files, folders of them, or a .backup, here or at s3://BUCKET/PREFIX; or - for standard input.")
    List<Path> paths;

    @Option(
            names = "--as-of",
            paramLabel = "TIME",
            description =
                    "The time up to which the data is complete, in ISO-8601 with its zone. Streamed writes and patches"
                            + " since then stay on top of it. The text of `tarn cut` replaces all from before that cut."
                            + " Needed for a patch, and once the dataset has streamed writes or patches.")
    @Nullable
    String asOf;

    @Option(
            names = "--latest-by",
            paramLabel = "COL",
            description = "Of rows with the same key, keep the one with the highest number or time in this column.")
    @Nullable
    String latestBy;

    @Option(
            names = "--expect-rows",
            paramLabel = "N",
            description = "Fail unless the input has exactly so many rows, as the job that wrote it counted them.")
    @Nullable
    Long expectRows;

    @Option(
            names = "--compress",
            negatable = true,
            description =
                    "Store and send the values with zstd, or don't. Default: only large values that shrink to half.")
    @Nullable
    Boolean compress;

    @Option(names = "--patch", description = "Replace only the keys of these rows, and keep all others.")
    boolean patch;

    @Option(
            names = "--delete-if",
            paramLabel = "COL",
            description = "In a patch, a row with true in this column deletes its key.")
    @Nullable
    String deleteIf;

    @Option(
            names = "--label",
            paramLabel = "TEXT",
            description = "Name the version, as after its model. Streamed writes with another label don't count in it.")
    String label = "";

    @Option(
            names = "--hold",
            description = "Load it, but don't serve it until `tarn activate`. A group's member is always held.")
    boolean hold;

    @Option(
            names = "--canary",
            paramLabel = "REGION",
            description = "Serve it in this region only, until `tarn activate` or `tarn abort`.")
    @Nullable
    String canary;

    @Mixin
    ConfirmFlag confirm;

    @Option(
            names = "--id",
            paramLabel = "RUN",
            description =
                    "Names this run of your job. A repeat of it pushes nothing, and returns the first one's result.")
    @Nullable
    String runId;

    @Mixin
    CsvFlags csv;

    private boolean isRepeat;

    @Override
    protected void run() throws IOException {
        AsOf given = checkUsage(this::asOf);
        checkUsage(this::expected);
        if (canary != null && hold) {
            throw wrongUsage("Give --hold or --canary, not both");
        }
        if (deleteIf != null && (!patch || latestBy != null)) {
            throw wrongUsage("--delete-if goes with --patch, and not with --latest-by");
        }
        if (patch && Compression.of(compress) == Compression.ALWAYS) {
            throw wrongUsage("A patch can't be compressed. Leave out --compress");
        }
        String trialRegion = canary == null ? null : knownRegion(canary);
        if (runId != null && runId.isBlank()) {
            throw wrongUsage("--id can't be empty");
        }
        // A repeat needs no files, which may be gone by then.
        try (InputFiles early = runId == null ? list() : null;
                TarnClient client = connect()) {
            Dataset dataset = await(client.admin().describe(name));
            if (trialRegion != null && !patch) {
                Groups.requireAlone(
                        dataset,
                        "Push it without --canary, and then run `tarn activate GROUP --canary " + trialRegion + "`");
            }
            PushResult result = early != null ? push(client, early, given) : pushOnce(client, given);
            if (trialRegion == null || !result.held()) {
                report(result, dataset);
            } else {
                long version =
                        await(client.admin().tryPush(name, result.pushId(), trialRegion, RunningPushCommand.TIMEOUT));
                print(
                        document(result).put("version", version).put("canary", trialRegion),
                        RunningPushCommand.onTrial(name, trialRegion, version));
            }
        }
    }

    private InputFiles list() {
        InputFiles files = new InputFiles(paths, csv.options(confirm.checks(), this::note));
        files.requireAllShards(confirm.checks());
        return files;
    }

    private PushResult pushOnce(TarnClient client, AsOf given) throws IOException {
        Optional<PushResult> earlier = earlierResult(client);
        if (earlier.isPresent()) {
            return earlier.get();
        }
        try (InputFiles files = list()) {
            return push(client, files, given);
        } catch (TarnException e) {
            // Another start of the run may have got there first.
            return (e.code() == ErrorCode.CONFLICT ? earlierResult(client) : earlier).orElseThrow(() -> e);
        }
    }

    private Optional<PushResult> earlierResult(TarnClient client) {
        Optional<PushResult> result = PushJob.resultOf(
                        client, await(client.admin().describe(name)), Strings.nullToEmpty(runId))
                .map(TarnClient::await);
        isRepeat = result.isPresent();
        return result;
    }

    private PushResult push(TarnClient client, InputFiles files, AsOf given) throws IOException {
        PushJob job = begin(client, files, given);
        FilePush push = newPush(client, job);
        push.deleteIf(deleteIf);
        if (!confirm.checks().has(Check.HIDDEN_WRITES, job.servedAtStart())) {
            if (asOf != null) {
                push.checkTime(files, new PushJob.Option(false, confirm.checks()));
            }
            push.checkLaterPatches(files);
        }
        if (!confirm.checks().has(Check.EXPORTED_ADDITIONS, job.servedAtStart())) {
            push.checkAdditions(client, files);
        }
        return push.run(files, new PushJob.Option(hold || canary != null, confirm.checks()));
    }

    private PushJob begin(TarnClient client, InputFiles files, AsOf given) throws IOException {
        if (files.opensAtOnce()) {
            return beginAt(
                    client,
                    files,
                    files.open(false)
                            .exported()
                            .flatMap(export -> ageOf(client, files, export, given))
                            .orElse(given));
        }
        // A refusal shouldn't wait until a pipe has ended, and without --as-of the cut must lie before any write.
        PushJob job = beginAt(client, files, given);
        return newPush(client, job)
                .giveWayToBackup(files, export -> ageOf(client, files, export, given))
                .map(age -> beginAt(client, files, age))
                .orElse(job);
    }

    /** Empty if the export adds nothing to what was given, as a batch in JSON Lines doesn't. */
    private Optional<AsOf> ageOf(TarnClient client, InputFiles files, Exported export, AsOf given) {
        Dataset dataset = await(client.admin().describe(name));
        if (asOf == null) {
            // That is refused over a stream.
            return Optional.of(AsOf.exported(
                    dataset.getStreamed() ? export : BackupRows.carryIds(client, dataset, files, export)));
        }
        return Optional.of(export)
                .filter(kind -> kind.hasAsOfMs() || kind.hasWrites())
                .map(kind -> BackupRows.carryIds(client, dataset, files, kind))
                .map(given::withEventsOf);
    }

    private PushJob beginAt(TarnClient client, InputFiles files, AsOf time) {
        return await(PushJob.begin(
                client,
                name,
                time.confirming(confirm.checks()),
                files.listedBytes(),
                new PushOptions(patch, label, Strings.nullToEmpty(runId))));
    }

    private FilePush newPush(TarnClient client, PushJob job) {
        return new FilePush(client, job, latestBy, Compression.of(compress), expected(), this::note);
    }

    private ExpectedRows expected() {
        return expectRows == null ? ExpectedRows.ANY : ExpectedRows.exactly(expectRows);
    }

    private AsOf asOf() {
        return asOf == null ? AsOf.DEFAULT : AsOf.parse(asOf, name);
    }

    private static ObjectNode document(PushResult result) {
        return Output.object()
                .put("version", result.held() ? null : result.version())
                .put("keys", result.keys())
                .put("bytes", result.bytes())
                .put("push", DatasetRows.pushId(result.pushId()))
                .put("held", result.held());
    }

    /** Whether a repeated run's rows have been taken out of service by a rollback. */
    private boolean wasRolledBack(PushResult result, Dataset dataset) {
        Version served = States.currentVersion(dataset);
        return isRepeat
                && !result.held()
                && dataset.getVersionsList().stream()
                        .anyMatch(version -> version.getRollback() && version.getNumber() > result.version())
                && !served.getPatchesList().contains(result.pushId())
                && States.pushBeneath(dataset, served.getPushId())
                        .filter(push -> push.getId() == result.pushId())
                        .isEmpty();
    }

    private void report(PushResult result, Dataset dataset) {
        String group = dataset.getGroup();

        String id = DatasetRows.pushId(result.pushId());
        String keys = Output.count(result.keys(), patch ? "patched key" : "key");
        if (wasRolledBack(result, dataset)) {
            note("The dataset was rolled back after run " + runId
                    + ", and this repeat loaded nothing. To push corrected rows, give another --id.");
        }
        print(
                document(result),
                result.held()
                        ? "Push %s has %s, and is held. Serve it with: tarn activate %s"
                                .formatted(
                                        id,
                                        keys,
                                        group.isEmpty() || patch
                                                ? name + " --push " + id
                                                : group + (label.isEmpty() ? "" : " --label " + label))
                        : isRepeat
                                ? "Run %s has made version %d of %s already, with %s."
                                        .formatted(runId, result.version(), name, keys)
                                : "Version %d of %s is served, with %s.".formatted(result.version(), name, keys));
    }
}
