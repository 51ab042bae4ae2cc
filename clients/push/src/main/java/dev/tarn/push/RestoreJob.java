package dev.tarn.push;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import dev.tarn.client.Admin;
import dev.tarn.client.Cut;
import dev.tarn.client.Internal;
import dev.tarn.client.TarnClient;
import dev.tarn.log.MarkRecords;
import dev.tarn.log.StreamMarks;
import dev.tarn.log.Topic;
import dev.tarn.proto.BeginPush;
import dev.tarn.proto.BeginRestore;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Exported;
import dev.tarn.proto.Push;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.AbortReasons;
import dev.tarn.protocol.control.PushKind;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.FeedRules;
import dev.tarn.protocol.rules.Patches;
import dev.tarn.protocol.rules.ResendRules;
import dev.tarn.protocol.rules.RestoreRules;
import dev.tarn.push.feed.FeedRewind;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * One restore of a dataset or a group, from the side of the process that has the backups: {@link #hold}, {@link #begin} for each part, an
 * upload and a seal for each of those pushes, and then {@link #serve} or {@link #abort}. No method blocks.
 *
 * <p>If finding a backup's notes takes long, {@link #cutFirst} and {@link #renew} take the place of {@link #hold}.
 *
 * <p>The process may die at any point. {@link RestoreRules} has the stages, and a controller finishes or undoes them.
 */
@Internal
public final class RestoreJob {
    private static final Duration SWAP_TIMEOUT = Duration.ofHours(6);
    private static final Duration END_TIMEOUT = Duration.ofMinutes(5);

    /**
     * One dataset's share.
     *
     * @param dataset as it was when the process began
     * @param backup as {@link BackupIds#finish} gave it, since the ids must be in the stream before its push begins
     * @param feeds empty if they are to go on where they are
     * @param bytes the backup's size, or 0 if unknown
     */
    public record Part(Dataset dataset, Exported backup, Optional<FeedRewind> feeds, long bytes) {
        private String name() {
            return dataset.getSpec().getName();
        }
    }

    private final TarnClient client;
    private final Admin admin;
    private final long id;
    private volatile List<Part> parts;
    /** By dataset, after {@link #cutFirst}. */
    private final Map<Long, Cut> cuts = new ConcurrentHashMap<>();

    private volatile BeginRestore holding = BeginRestore.getDefaultInstance();
    /** Empty for a dataset that is in none. */
    private final String group;

    private final List<PushJob> pushes = new CopyOnWriteArrayList<>();

    /** @param parts one dataset, or all members of a group */
    public RestoreJob(TarnClient client, List<Part> parts) {
        this.client = client;
        this.parts = List.copyOf(parts);
        admin = client.admin();
        id = admin.newId();
        group = parts.get(0).dataset.getGroup();
    }

    /**
     * Records the restore, and pauses the feeds. It takes the place of any other restore that isn't served yet.
     *
     * @param confirmed whether it may replace rows and writes
     */
    public CompletableFuture<ClusterState> hold(boolean confirmed) {
        return hold(confirmed, false);
    }

    /** With {@code separateKeys}, the user says that no other writer has the feeds' keys, so other writes needn't wait for the feeds. */
    public CompletableFuture<ClusterState> hold(boolean confirmed, boolean separateKeys) {
        return submit(withFeeds(request(confirmed, separateKeys)));
    }

    /**
     * Holds the feeds and takes the cuts, by dataset, before the backups' notes are known. Call {@link #renew} a few times a minute while reading
     * those, and then {@link #useNotes}.
     *
     * @param rewinds whether the feeds go back
     * @param fed the ids of the datasets whose backups are known by now to have a feed
     */
    public CompletableFuture<Map<Long, Cut>> cutFirst(
            boolean confirmed, boolean separateKeys, boolean rewinds, List<Long> fed) {
        BeginRestore.Builder begin = request(confirmed, separateKeys).setCutsFirst(true);
        if (rewinds) {
            begin.addAllRewoundIds(begin.getDatasetIdsList()).addAllFedIds(fed);
        }
        // What comes after the cut is not replaced, so it needs no confirmation.
        holding = begin.clone().setConfirmed(true).setRenews(true).build();
        return submit(begin)
                .thenCompose(state -> StreamMarks.all(
                        parts.stream().map(part -> cut(part, confirmed)).toList()))
                .thenApply(taken -> Map.copyOf(cuts));
    }

    private CompletableFuture<Cut> cut(Part part, boolean confirmed) {
        Dataset held = held(part);
        int partitions = held.getRestore().getRewinds() ? held.getSpec().getPartitions() : 0;
        return silence(held, partitions, unused -> MarkRecords.restoring(held, FeedRules.beginnings(held), List.of()))
                .thenCompose(silenced -> Cut.take(client, part.name(), Duration.ZERO))
                .thenCompose(cut -> admin.describe(part.name()).thenApply(atCut -> {
                    RestoreRules.requireConfirmed(atCut, confirmed);
                    cuts.put(held.getId(), cut);
                    return cut;
                }));
    }

    /** Keeps the controllers from taking the command for dead. Fails if the restore has ended. */
    public CompletableFuture<ClusterState> renew() {
        return submit(holding.toBuilder());
    }

    /** Once the last {@link #renew} has completed. The parts are of the same datasets as before. */
    public CompletableFuture<ClusterState> useNotes(List<Part> known) {
        parts = List.copyOf(known);
        return submit(withFeeds(holding.toBuilder().clearRewoundIds().clearFedIds()));
    }

    private BeginRestore.Builder request(boolean confirmed, boolean separateKeys) {
        return BeginRestore.newBuilder()
                .setId(id)
                .setConfirmed(confirmed)
                .setSeparateKeys(separateKeys)
                .addAllDatasetIds(Lists.transform(parts, part -> part.dataset.getId()));
    }

    private BeginRestore.Builder withFeeds(BeginRestore.Builder begin) {
        for (Part part : parts) {
            part.feeds.ifPresent(unused -> begin.addRewoundIds(part.dataset.getId()));
            part.feeds
                    .filter(feeds -> feeds.mayResend(admin.state(), part.dataset))
                    .ifPresent(unused -> begin.addFedIds(part.dataset.getId()));
        }
        return begin;
    }

    private CompletableFuture<ClusterState> submit(BeginRestore.Builder begin) {
        Command.Builder command = group.isEmpty()
                ? about(parts.get(0))
                : Command.newBuilder().setDataset(group).addAllMembers(Lists.transform(parts, Part::name));
        return admin.submit(command.setBeginRestore(begin).build());
    }

    /** Takes the part's cut, unless it has one. Writes and patches from then on count on top of its backup. Seal a group's pushes as held. */
    public CompletableFuture<PushJob> begin(Part part) {
        Optional<Cut> taken = Optional.ofNullable(cuts.get(part.dataset.getId()));
        return completedFuture(part)
                .thenCompose(this::uploadMarks)
                .thenCompose(fields ->
                        PushJob.begin(client, part.name(), AsOf.restoring(part.backup, taken, fields), part.bytes))
                .thenApply(push -> {
                    pushes.add(push);
                    requireNoPushSince(part.dataset, push.dataset());
                    return push;
                });
    }

    /** Reading a backup's marks and ids takes a while, and the restore would drop a push or patch of that time. */
    private static void requireNoPushSince(Dataset start, Dataset atCut) {
        Optional<Push> cutFirst = States.push(atCut, atCut.getRestore().getPushId())
                .filter(unused -> atCut.getRestore().getCutsFirst());
        for (Push push : atCut.getPushesList()) {
            if (push.getVersion() > States.currentVersion(start).getNumber()
                    && push.getStage() == Push.Stage.ACTIVATED
                    && PushKind.of(push).makesVersion()
                    && !push.getOfRestore()
                    && cutFirst.filter(own -> push.getPatch() && Patches.staysOver(atCut, push, own))
                            .isEmpty()) {
                throw new TarnException(
                        ErrorCode.CONFLICT,
                        "A push or patch became version " + push.getVersion() + " of "
                                + start.getSpec().getName()
                                + " after the restore's start, and the restore would drop it. Nothing is restored. To replace that version too, run the restore again");
            }
        }
    }

    private Dataset held(Part part) {
        Dataset held = States.requireDataset(admin.state(), part.name(), part.dataset.getId());
        if (!isOwn(held)) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "The restore of " + part.name() + " was undone, or another has taken its place");
        }
        return held;
    }

    private CompletableFuture<BeginPush> uploadMarks(Part part) {
        Dataset held = held(part);
        BeginPush.Builder begin = BeginPush.newBuilder().setRestoreId(id);
        if (part.feeds.isEmpty()) {
            return completedFuture(begin.build());
        }
        FeedRewind.Plan plan = part.feeds.get().plan(admin.state(), held);
        int partitions = plan.feeds().isEmpty() ? 0 : held.getSpec().getPartitions();
        return silence(held, partitions, plan::record)
                .thenApply(offsets -> begin.addAllRestoredFeeds(plan.feeds())
                        .addAllRestoredOrigins(plan.origins())
                        .build());
    }

    /** The record begins the held epochs. That silences the feeds' senders, whose writes would otherwise count after the cut and then be sent again. */
    private CompletableFuture<List<Long>> silence(Dataset held, int partitions, IntFunction<byte[]> record) {
        return append(
                        held,
                        ResendRules.refusesWrites(held) ? partitions : 0,
                        unused -> StreamMarks.announceRestore(held))
                .thenCompose(announced -> append(held, partitions, record));
    }

    private CompletableFuture<List<Long>> append(Dataset dataset, int partitions, IntFunction<byte[]> record) {
        return StreamMarks.all(IntStream.range(0, partitions)
                .mapToObj(partition -> client.log().append(Topic.stream(dataset), partition, record.apply(partition)))
                .toList());
    }

    /** Once all pushes are sealed. Completes with their version when the healthy regions serve that, and the feeds go on. */
    public CompletableFuture<Long> serve() {
        CompletableFuture<Long> served = group.isEmpty()
                ? pushes.get(0).awaitDone().thenApply(PushResult::version)
                : admin.group(group)
                        .activate(Lists.transform(pushes, push -> push.target().pushId()), SWAP_TIMEOUT);
        return served.thenCompose(version -> ended().handle((state, failure) -> {
            if (failure != null) {
                throw new TarnException(
                        ErrorCode.OUTCOME_UNKNOWN,
                        "The backup is served as version " + version
                                + ", but the feeds still wait. The controllers wake them by themselves",
                        TarnException.from(failure));
            }
            return version;
        }));
    }

    /** Undoes it unless it is served, and completes once the feeds go on. */
    public CompletableFuture<ClusterState> abort() {
        pushes.forEach(push -> push.stopWriting(AbortReasons.RESTORE_UNDONE));
        return StreamMarks.all(parts.stream()
                        .map(part ->
                                admin.submit(about(part).setAbortRestore(id).build()))
                        .toList())
                .thenCompose(states -> ended());
    }

    private CompletableFuture<ClusterState> ended() {
        return admin.awaitState(
                state -> state.getDatasetsMap().values().stream().noneMatch(this::isOwn), END_TIMEOUT);
    }

    private boolean isOwn(Dataset dataset) {
        return dataset.getRestore().getId() == id;
    }

    private static Command.Builder about(Part part) {
        return Command.newBuilder().setDataset(part.name()).setDatasetId(part.dataset.getId());
    }
}
