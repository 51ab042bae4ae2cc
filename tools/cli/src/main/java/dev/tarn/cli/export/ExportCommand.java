package dev.tarn.cli.export;

import static dev.tarn.client.TarnClient.await;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import dev.tarn.cli.ConfirmFlag;
import dev.tarn.cli.Output;
import dev.tarn.cli.StateAge;
import dev.tarn.cli.Subcommand;
import dev.tarn.client.TarnClient;
import dev.tarn.log.KafkaLogAdmin;
import dev.tarn.log.LogAdmin;
import dev.tarn.log.PositionedAdmin;
import dev.tarn.log.Topic;
import dev.tarn.net.ElapsedClock;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Exported;
import dev.tarn.proto.LogFault;
import dev.tarn.proto.Push;
import dev.tarn.proto.SavedWrites;
import dev.tarn.proto.Version;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.control.Discards;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.rules.Patches;
import dev.tarn.protocol.rules.PushSchemas;
import dev.tarn.push.AsOf;
import dev.tarn.push.PushChecks;
import dev.tarn.push.PushColumns;
import dev.tarn.push.feed.TopicReads;
import dev.tarn.status.DatasetRows;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "export", description = "Save what a dataset reads as, streamed writes included. It needs no log.")
public final class ExportCommand extends Subcommand {
    private static final long LOG_TIMEOUT_S = 15;
    private static final Duration CLOCK_TIMEOUT = Duration.ofMillis(1_500);
    private static final int ROUNDS = 3;

    @Parameters(index = "0", paramLabel = "NAME", description = "The dataset.")
    String name;

    @Parameters(
            index = "1",
            paramLabel = "FILE",
            description = "A new file: .backup, which keeps everything, .avro, .jsonl or .jsonl.gz.")
    Path file;

    @Option(
            names = "--batch",
            paramLabel = "VERSION|PUSH",
            description = "Only the rows that were pushed: of a kept version, or of a held push.")
    @Nullable
    String batch;

    @Option(
            names = "--of-version",
            paramLabel = "VERSION",
            description = "A kept version in place of the current one, with its streamed writes.")
    @Nullable
    Long ofVersion;

    @Option(
            names = "--part",
            paramLabel = "I/N",
            description = "Only part I of N, so that N machines can share the work. It needs --of-version.")
    @Nullable
    String part;

    @Mixin
    ConfirmFlag confirm;

    @Override
    protected void run() throws IOException {
        checkUsage(() -> ExportFile.checkName(file));
        checkUsage(this::wantedPart);
        try (TarnClient client = connect()) {
            if (batch != null) {
                exportBatch(client, batch);
                return;
            }
            for (int round = 1; !exportCurrent(client, round); round++) {
                note(
                        "The version was retired during the export, or the dataset has grown or shown new columns. Starting over.");
            }
        }
    }

    private void exportBatch(TarnClient client, String wanted) throws IOException {
        Dataset served = await(client.admin().describe(name));
        Push push = find(served, wanted);
        if (States.pushBeneath(served, push.getId())
                .filter(rows -> rows.getRestored() || rows.hasEventsNotedBeforeMs())
                .isPresent()) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "That batch restored a backup, part of which lies in another layer. Export it while it is served,"
                            + " without --batch");
        }
        Dataset dataset = PushSchemas.preview(served, push.getId());
        Exported age = batchAge(client.admin().state(), dataset, push);
        try (ExportFile out = new ExportFile(file, dataset, age)) {
            BatchScan scan = new BatchScan(client, dataset, out);
            long deletes = scan.run(push);
            long rows = out.finish(age);
            ObjectNode document = Output.object().put("rows", rows);
            scan.gaps().forEach(document.putArray("not_kept")::add);
            print(document, saved(rows) + ".");
            reportGaps(scan.gaps());
            if (push.getPatch() && deletes > 0 && !confirm.checks().has(Check.PARTIAL_EXPORT)) {
                note("The patch also has " + Output.count(deletes, "delete")
                        + ", which no export holds. To accept the file, add " + Check.PARTIAL_EXPORT.flag());
                markFailed();
            }
        }
    }

    /** A checkpoint or a merge has a later time than its rows. A merge's rows are no older than the full push beneath it. */
    private static Exported batchAge(ClusterState state, Dataset dataset, Push push) {
        long dated = States.withFormer(dataset).stream()
                .filter(version ->
                        push.getMergesCount() > 0 && version.getPatchesList().contains(push.getId()))
                .map(Version::getPushId)
                .findFirst()
                .orElse(push.getId());
        Exported.Builder age = age(
                state,
                dataset,
                push.getId(),
                States.pushBeneath(dataset, dated).map(Push::getAsOfMs).orElse(0L));
        if (push.getMergesCount() > 0 && push.hasEventsFromMs()) {
            // Each row has the events up to its own patch's time, which the file can't say.
            age.setEventsUnknownBeforeMs(Math.max(age.getEventsUnknownBeforeMs(), push.getEventsFromMs()));
        }
        return age.build();
    }

    /** False if it must start over. */
    private boolean exportCurrent(TarnClient client, int round) throws IOException {
        boolean lastTry = round == ROUNDS || ofVersion != null;
        StateAge state = StateAge.ask(client.admin(), cluster());
        long stateNanos = ElapsedClock.nowNanos()
                - TimeUnit.MILLISECONDS.toNanos(client.admin().stateLagMs());
        Dataset dataset = atWantedVersion(States.requireDataset(client.admin().state(), name, 0));
        Version version = Patches.floor(dataset, States.currentVersion(dataset), true);
        Exported.Builder age = age(client.admin().state(), dataset, version);
        age.getWritesBuilder().setDatasetId(dataset.getId()).setBeforeMs(0);
        if (ExportFile.isBackup(file)) {
            age.setNorms(PushChecks.norms(dataset, version.getPushId()));
        }
        if (ExportFile.isBackup(file) || ExportFile.isAvro(file)) {
            TopicReads.ask(client.admin(), dataset).ifPresent(age.getWritesBuilder()::setTopics);
        }
        age.addAllEnds(Collections.nCopies(Partitions.count(dataset), ServerScan.UNKNOWN_END))
                .setLossesAccepted(dataset.getLossesAccepted())
                .setKeepsIds(ExportFile.isBackup(file) && dataset.getTakesIds())
                .setGroupNumber(version.getGroupNumber())
                .addAllDiscards(Discards.of(dataset, version))
                .setTakesEventTimes(States.mayTakeEventTimes(client.admin().state(), dataset));
        wantedPart().ifPresent(wanted -> age.setPart(fitting(wanted, dataset)));
        try (var _ = new VersionKeeper(client.admin(), dataset, lastTry || round > 1);
                ExportFile out = new ExportFile(file, dataset, age.build())) {
            ServerScan scan = new ServerScan(client, dataset, streamEnds(client, dataset), out);
            try {
                scan.run();
            } catch (TarnException e) {
                if (lastTry || !scan.isRetired()) {
                    throw e;
                }
                return false;
            }
            if (hasShownSchemaSince(client, dataset)) {
                if (lastTry) {
                    throw new TarnException(ErrorCode.CONFLICT, ServerScan.SCHEMA_CHANGED);
                }
                return false;
            }
            if (!out.isJson()) {
                noteLaterMessages(client, dataset, age.getWritesBuilder());
                LongSummaryStatistics now = clocks(client);
                boolean streamed = client.admin()
                        .state()
                        .getDatasetsOrDefault(name, dataset)
                        .getStreamed();
                // The latest clock is the safe one: a push of older data is then refused.
                long endMs = Longs.max(now.getMax(), System.currentTimeMillis(), scan.lastRecordMs());
                age.setAsOfMs(Math.max(version.getAsOfMs(), streamed ? endMs : 0))
                        .setStreamed(streamed || age.getStreamed())
                        .clearEnds()
                        .addAllEnds(scan.rowsEnds())
                        .getWritesBuilder()
                        .setBeforeMs(scan.lagMs() == GetReply.UNKNOWN_LAG_MS ? 0 : now.getMin() - scan.lagMs());
            }
            long rows = out.finish(age.build());
            long stateLagMs = 1 + TimeUnit.NANOSECONDS.toMillis(ElapsedClock.nowNanos() - stateNanos);
            report(scan, dataset, rows, state, Math.min(GetReply.UNKNOWN_LAG_MS, Math.max(scan.lagMs(), stateLagMs)));
            return true;
        }
    }

    /** Whether a held push's schema has come into use. Writers may have filled its columns, which the file calls unshown or leaves out. */
    private boolean hasShownSchemaSince(TarnClient client, Dataset atStart) {
        if (atStart.getUnshownSchemasCount() == 0) {
            return false;
        }
        var _ = StateAge.ask(client.admin(), cluster());
        return States.dataset(client.admin().state(), atStart.getId())
                .filter(now -> !now.getUnshownSchemasList().containsAll(atStart.getUnshownSchemasList()))
                .isPresent();
    }

    /** Those that feeds have saved during the scan. The file's header has room only for the partitions that it began with. */
    private static void noteLaterMessages(TarnClient client, Dataset dataset, SavedWrites.Builder writes) {
        if (writes.getTopics().getTopicsCount() > 0) {
            TopicReads.ask(client.admin(), dataset)
                    .map(now -> TopicReads.furthest(writes.getTopics(), now))
                    .filter(now -> now.getSerializedSize() == writes.getTopics().getSerializedSize())
                    .ifPresent(writes::setTopics);
        }
    }

    private Optional<Exported.Part> wantedPart() {
        if (batch != null && (part != null || ofVersion != null)) {
            throw new TarnException(ErrorCode.INVALID, "--batch goes with neither --part nor --of-version");
        }
        if (part == null) {
            return Optional.empty();
        }
        Matcher numbers = Pattern.compile("([1-9][0-9]{0,8})/([1-9][0-9]{0,8})").matcher(part);
        if (!numbers.matches() || Integer.parseInt(numbers.group(1)) > Integer.parseInt(numbers.group(2))) {
            throw new TarnException(
                    ErrorCode.INVALID, "--part takes I/N with I from 1 to N, such as 3/16, not " + part);
        }
        if (ofVersion == null) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    "--part needs --of-version, so that all parts are of one version. See: tarn versions " + name);
        }
        return Optional.of(Exported.Part.newBuilder()
                .setNumber(Integer.parseInt(numbers.group(1)))
                .setCount(Integer.parseInt(numbers.group(2)))
                .setVersion(ofVersion)
                .build());
    }

    private Exported.Part fitting(Exported.Part wanted, Dataset dataset) {
        int partitions = Partitions.count(dataset);
        if (wanted.getCount() > partitions) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    name + " has " + partitions + " partitions, so an export has at most that many parts");
        }
        return wanted;
    }

    /** The dataset as it would be if the wanted version were still its current one. */
    private Dataset atWantedVersion(Dataset dataset) {
        if (ofVersion == null) {
            return dataset;
        }
        int index =
                Lists.transform(dataset.getVersionsList(), Version::getNumber).indexOf(ofVersion);
        if (index < 0) {
            throw new TarnException(
                    ErrorCode.NOT_FOUND, name + " keeps no version " + ofVersion + ". See: tarn versions " + name);
        }
        return dataset.toBuilder()
                .clearVersions()
                .addAllVersions(dataset.getVersionsList().subList(0, index + 1))
                .build();
    }

    /** The time by the log's clock on each node that tells it, or by this machine's if none does. */
    private LongSummaryStatistics clocks(TarnClient client) {
        List<CompletableFuture<Long>> byLog = cluster().nodes(Role.LOG).stream()
                .map(node -> client.admin()
                        .describeNode(node, CLOCK_TIMEOUT)
                        .handle((report, failure) ->
                                failure == null ? report.getClock().getLogMs() : 0))
                .toList();
        LongSummaryStatistics times = byLog.stream()
                .mapToLong(CompletableFuture::join)
                .filter(timeMs -> timeMs > 0)
                .summaryStatistics();
        if (times.getCount() == 0) {
            times.accept(System.currentTimeMillis());
        }
        return times;
    }

    private static Exported.Builder age(ClusterState state, Dataset dataset, long pushId, long asOfMs) {
        return AsOf.eventsOf(state, dataset, pushId)
                .setAsOfMs(asOfMs)
                .setBegunMs(States.pushBeneath(dataset, pushId)
                        .map(Push::getBegunMs)
                        .orElse(0L))
                .setDatasetId(dataset.getId())
                .setDatasetName(dataset.getSpec().getName())
                .setHasErasures(dataset.hasLedger())
                .setFeedsUnknownSince(dataset.getFeedsUnknownSince())
                .setLabel(States.push(dataset, pushId).map(Push::getLabel).orElse(""))
                .addAllUnservedColumns(PushColumns.unserved(dataset, pushId));
    }

    private void report(ServerScan scan, Dataset dataset, long rows, StateAge state, long lagMs) {
        long version = States.currentVersion(dataset).getNumber();
        ObjectNode document =
                Output.object().put("rows", rows).put("version", version).put("lag_ms", lagMs);
        Set<String> unmarked = scan.feedsWithoutMarks();
        ArrayNode notKept = document.putArray("not_kept");
        scan.gaps().forEach(notKept::add);
        unmarked.forEach(feed -> notKept.add("the marks of the feed " + feed));
        document.put("log_answered", scan.isCurrent() && state.doubt().isEmpty())
                .putArray("oversized_keys")
                .addAll(scan.oversizedKeys());
        String lag = lagMs == GetReply.UNKNOWN_LAG_MS ? "an unknown lag" : "a lag of %,d ms".formatted(lagMs);
        print(document, saved(rows) + ", from version " + version + " with " + lag + ".");
        if (!scan.partitionsBeforeLoss().isEmpty()) {
            note("Partitions " + scan.partitionsBeforeLoss() + " are as they were before the log lost records. Writes"
                    + " that were saved since are in the log alone, and are read once the loss is accepted.");
        }
        if (!scan.partitionsWithoutLost().isEmpty()) {
            note(
                    "Partitions " + scan.partitionsWithoutLost() + " may lack the writes that the log has lost, since "
                            + (scan.unheard().isEmpty()
                                    ? "no replica that has those answered"
                                    : "the servers " + scan.unheard() + " didn't answer")
                            + ". If `tarn status` shows a server as down, start it and export again before you accept the loss");
            markFailed();
        }
        if (!scan.oversizedKeys().isEmpty()) {
            note("These keys are left out, since their rows are too large to be read, or to be loaded again: "
                    + scan.oversizedKeys() + ". A file that ends in .backup keeps rows of any size");
            markFailed();
        }
        state.doubt().ifPresent(this::note);
        if (!scan.isCurrent()) {
            note(
                    "The log doesn't confirm that no write is missing, so the export has what the furthest replicas hold.");
        }
        reportGaps(scan.gaps());
        if (!unmarked.isEmpty() && !confirm.checks().has(Check.PARTIAL_EXPORT)) {
            note("The backup has the rows, but not the marks of the feeds " + unmarked
                    + ", so its restore couldn't have them send what it lacks. That happens during a restore or the"
                    + " acceptance of a loss, and when a feed begins or is replayed during the export. Once that has"
                    + " ended, export again. To accept this backup, add " + Check.PARTIAL_EXPORT.flag());
            markFailed();
        }
    }

    private void reportGaps(List<String> gaps) {
        if (!gaps.isEmpty() && !confirm.checks().has(Check.PARTIAL_EXPORT)) {
            note("A restore from this file would not bring back " + String.join("; nor ", gaps)
                    + ". A file that ends in .backup keeps everything. To accept this one, add "
                    + Check.PARTIAL_EXPORT.flag());
            markFailed();
        }
    }

    private String saved(long rows) {
        return "Saved " + Output.count(rows, "row") + " in " + file;
    }

    /** Null if the log doesn't say. */
    private ServerScan.@Nullable StreamEnds streamEnds(TarnClient client, Dataset dataset) {
        long askedNanos = ElapsedClock.nowNanos();
        try (LogAdmin log = new PositionedAdmin(new KafkaLogAdmin(cluster()), client.admin()::state)) {
            log.follow(client.admin().state().getMembers());
            if (dataset.getLogFault().getKind() == LogFault.Kind.STREAM_LOST) {
                throw new TarnException(ErrorCode.CORRUPT, dataset.getLogFault().getMessage());
            }
            CompletableFuture<List<Long>> ends = log.endOffsets(
                    Topic.stream(dataset.getId()), dataset.getSpec().getPartitions());
            return new ServerScan.StreamEnds(await(ends.orTimeout(LOG_TIMEOUT_S, TimeUnit.SECONDS)), askedNanos);
        } catch (TarnException e) {
            if (e.code() == ErrorCode.FORBIDDEN) {
                throw e;
            }
            return null;
        }
    }

    private long onlyPush(Version version) {
        if (version.getPatchesCount() > 0) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "Version " + version.getNumber() + " is the push " + DatasetRows.pushId(version.getPushId())
                            + " with the patches "
                            + version.getPatchesList().stream()
                                    .map(DatasetRows::pushId)
                                    .toList() + ". Give --batch one of these ids");
        }
        return version.getPushId();
    }

    /** The keys of a version with patches have events up to different times, which only a backup can say. */
    private Exported.Builder age(ClusterState state, Dataset dataset, Version version) {
        Exported.Builder age = age(state, dataset, version.getPushId(), version.getAsOfMs())
                .setVersion(version.getNumber())
                .setStreamed(dataset.getStreamed() || States.holdsStreamedWrites(dataset));
        long ofBase = age.hasEventsFromMs() ? age.getEventsFromMs() : Long.MIN_VALUE;
        Stream<Long> noted = States.pushBeneath(dataset, version.getPushId())
                .filter(Push::hasEventsNotedBeforeMs)
                .map(Push::getEventsNotedBeforeMs)
                .stream();
        Stream<Long> patched = Patches.of(dataset, version).stream()
                .filter(patch -> patch.hasEventsFromMs() || age.hasEventsFromMs())
                .map(patch -> patch.hasEventsFromMs() ? Math.max(ofBase, patch.getEventsFromMs()) : ofBase);
        Stream.concat(noted, patched).max(Long::compare).ifPresent(latestMs -> {
            if (ExportFile.isBackup(file)) {
                age.setEventsNotedBeforeMs(latestMs);
            } else {
                age.setEventsUnknownBeforeMs(Math.max(age.getEventsUnknownBeforeMs(), latestMs));
            }
        });
        return age;
    }

    private Push find(Dataset dataset, String wanted) {
        String id = dataset.getVersionsList().stream()
                .filter(version -> Long.toString(version.getNumber()).equals(wanted))
                .map(version -> DatasetRows.pushId(onlyPush(version)))
                .findFirst()
                .orElse(wanted);
        return States.neededPushes(dataset).stream()
                .filter(push ->
                        push.hasManifest() && DatasetRows.pushId(push.getId()).equals(id))
                .findFirst()
                .orElseThrow(() -> new TarnException(
                        ErrorCode.NOT_FOUND, name + " has no batch " + wanted + ". See: tarn versions " + name));
    }
}
