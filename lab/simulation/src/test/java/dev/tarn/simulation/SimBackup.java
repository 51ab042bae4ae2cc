package dev.tarn.simulation;

import dev.tarn.client.Session;
import dev.tarn.proto.Call;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Exported;
import dev.tarn.proto.KeptKey;
import dev.tarn.proto.KeptMarks;
import dev.tarn.proto.ScanRows;
import dev.tarn.protocol.ErasedKeys;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.control.Discards;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.States;
import dev.tarn.push.AsOf;
import dev.tarn.push.BackupIds;
import dev.tarn.push.PushJob;
import dev.tarn.push.RestoreJob;
import dev.tarn.push.TaskResult;
import dev.tarn.push.TaskWriter;
import dev.tarn.push.feed.FeedRewind;
import dev.tarn.server.layer.RestoredKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A backup in memory, in place of the file that the commands write and read. */
final class SimBackup {
    final Oracle.Backup meaning;
    private final List<KeptKey> keys = new ArrayList<>();
    private final Exported.Builder mark = Exported.newBuilder();

    SimBackup(Oracle.Backup meaning) {
        this.meaning = meaning;
    }

    CompletableFuture<Boolean> take(World world, SimClient client, Dataset dataset, long version, Session writes) {
        mark.getWritesBuilder().setDatasetId(dataset.getId());
        States.version(dataset, version)
                .ifPresent(
                        kept -> mark.addAllDiscards(Discards.of(dataset, kept)).setLabel(kept.getLabel()));
        States.version(dataset, version)
                .ifPresent(kept -> mark.mergeFrom(AsOf.eventsOf(client.admin().state(), dataset, kept.getPushId())
                        .build()));
        CompletableFuture<Boolean> all = CompletableFuture.completedFuture(true);
        for (int partition = 0; partition < Partitions.count(dataset); partition++) {
            ScanRows.Builder scan = scan(client, dataset, version, partition)
                    .setMinPosition(writes.position(Partitions.inStream(dataset, partition)));
            all = all.thenCompose(
                    _ -> pages(world, client, world.pick(world.servers).config.address(), scan));
        }
        return all;
    }

    /** Call it for each partition in turn. */
    CompletableFuture<Boolean> takePartition(World world, SimClient client, Dataset dataset, int partition) {
        mark.getWritesBuilder().setDatasetId(dataset.getId());
        return pages(
                world,
                client,
                world.pick(world.servers).config.address(),
                scan(client, dataset, States.currentVersion(dataset).getNumber(), partition));
    }

    private static ScanRows.Builder scan(SimClient client, Dataset dataset, long version, int partition) {
        return ScanRows.newBuilder()
                .setDatasetId(dataset.getId())
                .setPartition(partition)
                .setDoublings(dataset.getSpec().getDoublings())
                .setVersion(version)
                .setScanId(client.admin().newId())
                .setBackup(true);
    }

    private CompletableFuture<Boolean> pages(World world, SimClient client, String server, ScanRows.Builder scan) {
        return world.network
                .transport(client.process())
                .call(server, Call.newBuilder().setScanRows(scan).build(), 10_000)
                .thenCompose(reply -> {
                    keys.addAll(reply.getRowPage().getKeptList());
                    keys.stream().filter(key -> key.hasRow() || key.hasDelta()).forEach(meaning.file()::add);
                    if (reply.getRowPage().getLast()) {
                        mark.addEnds(
                                reply.getRowPage().hasRowsEnd()
                                        ? reply.getRowPage().getRowsEnd()
                                        : -1);
                    }
                    return reply.getRowPage().getLast()
                            ? CompletableFuture.completedFuture(true)
                            : pages(world, client, server, scan.setPage(scan.getPage() + 1));
                });
    }

    /** Without this it is as a backup of release 0.4.0. */
    void nameVersion(long version, boolean streamed) {
        mark.setVersion(version).setStreamed(streamed);
    }

    /** As from halted replicas, which give no ends. It has all writes from before that time. */
    void withoutEnds(long beforeMs) {
        mark.clearEnds().setKeepsIds(true).getWritesBuilder().setBeforeMs(beforeMs);
    }

    /** The dataset's feeds go back only if it rewinds. */
    RestoreJob.Part part(Dataset dataset, boolean rewinds) {
        return new RestoreJob.Part(
                dataset,
                mark.setAsOfMs(0).build(),
                rewinds ? Optional.of(feeds(dataset).orElseThrow()) : Optional.empty(),
                0);
    }

    boolean hasMarksOf(Dataset dataset) {
        return feeds(dataset).isPresent();
    }

    private Optional<FeedRewind> feeds(Dataset dataset) {
        return FeedRewind.of(
                dataset.getSpec(),
                mark.getWrites(),
                keys.stream().filter(KeptKey::hasMarks).map(KeptKey::getMarks).toList());
    }

    /** Of a dataset that is in no group, up to its cut. */
    static CompletableFuture<PushJob> beginRestore(SimClient client, RestoreJob.Part part) {
        RestoreJob restore = new RestoreJob(client.tarn(), List.of(part));
        return restore.hold(true).thenCompose(_ -> restore.begin(part));
    }

    AsOf pushing(AsOf cut) {
        return cut.withEventsOf(mark.setAsOfMs(0).build());
    }

    /** Call it before {@link #part}. */
    CompletableFuture<Exported.Builder> carryIds(SimClient client, Dataset dataset) {
        BackupIds ids = new BackupIds(client.tarn(), dataset, ErasedKeys.NONE);
        CompletableFuture<?> added = CompletableFuture.completedFuture(null);
        for (KeptKey key : keys) {
            added = added.thenCompose(_ -> ids.add(key));
        }
        return added.thenCompose(_ -> ids.finish(mark.build()))
                .thenApply(export -> mark.setIdsOrigin(export.getIdsOrigin()));
    }

    KeptMarks marks() {
        return keys.getFirst().getMarks();
    }

    boolean hasDeltas() {
        return keys.stream().anyMatch(KeptKey::hasDelta);
    }

    /** In a new dataset, the real command makes no layer of deltas unless the backup has some. */
    CompletableFuture<TaskResult> writeToNew(PushJob push) {
        return hasDeltas() ? writeTo(push) : writeRows(push);
    }

    private CompletableFuture<TaskResult> writeRows(PushJob push) {
        TaskWriter rows = push.newTask(1 << 20);
        keys.stream()
                .filter(KeptKey::hasRow)
                .forEach(
                        key -> rows.put(key.getKey().toByteArray(), key.getRow().toByteArray()));
        return rows.finish();
    }

    CompletableFuture<TaskResult> writeTo(PushJob push) {
        return push.beginDeltas()
                .thenCompose(layer -> {
                    TaskWriter task = layer.newTask(1 << 20);
                    RestoredKeys deltas = new RestoredKeys(
                            layer.dataset(),
                            States.push(layer.dataset(), layer.target().pushId())
                                    .orElseThrow(),
                            task::putStored);
                    keys.stream().filter(KeptKey::hasDelta).forEach(deltas::add);
                    deltas.finish();
                    long checksum = keys.stream()
                            .filter(KeptKey::hasDelta)
                            .mapToLong(key -> KeyHash.of(key.toByteArray()))
                            .sum();
                    return task.finish()
                            .thenCompose(written ->
                                    layer.seal(List.of(written.withRowsChecksum(checksum)), PushJob.Option.UNCHECKED));
                })
                .thenCompose(_ -> writeRows(push))
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        var _ = push.abort("Its backup could not be written");
                    }
                });
    }
}
