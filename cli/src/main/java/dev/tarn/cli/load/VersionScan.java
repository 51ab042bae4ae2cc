package dev.tarn.cli.load;

import static dev.tarn.client.TarnClient.await;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.client.ReadResult;
import dev.tarn.client.TarnClient;
import dev.tarn.log.Log;
import dev.tarn.log.LogRecord;
import dev.tarn.log.Topic;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.PartitionManifest;
import dev.tarn.proto.Push;
import dev.tarn.proto.StreamRecord;
import dev.tarn.proto.Version;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.Block;
import dev.tarn.protocol.batch.BlockTotals;
import dev.tarn.protocol.batch.Coding;
import dev.tarn.protocol.control.States;
import dev.tarn.records.DatasetCodec;
import dev.tarn.store.Checkpoint;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Lists the rows of a dataset. The batch comes from the log, which keeps that load off the servers. The log also tells
 * which keys were streamed, and those are read like any other, so that partial updates and expiry have one meaning.
 */
public final class VersionScan {
    private static final long LOG_TIMEOUT_S = 60;
    private static final int KEYS_PER_GET = 1000;

    /** Called on several threads. */
    public interface Output {
        void accept(DatasetCodec codec, byte[] key, byte[] value);
    }

    private final TarnClient client;
    private final Dataset dataset;
    private final DatasetCodec codec;
    private final Output output;

    public VersionScan(TarnClient client, Dataset dataset, Output output) {
        this.client = client;
        this.dataset = dataset;
        this.codec = DatasetCodec.of(dataset);
        this.output = output;
    }

    /** The rows that were pushed. */
    public void batch(Push push) {
        pushed(push).ifPresent(rows -> forEachPartition(partition -> scanBatch(rows, partition, Set.of())));
    }

    /** The push itself, or the one beneath it if it is a checkpoint. */
    private Optional<Push> pushed(Push push) {
        return push.hasOver() ? States.push(dataset, push.getOver()) : Optional.of(push);
    }

    /** The current version with its streamed writes. As in a batch-get, keys may stand at different positions. */
    public void current(List<Long> streamEnds) {
        Version version = States.currentVersion(dataset);
        forEachPartition(partition -> {
            Set<ByteString> streamed = new HashSet<>();
            read(
                    Topic.stream(dataset.getId()),
                    partition,
                    version.getCut(partition),
                    streamEnds.get(partition),
                    record -> addKey(record, streamed));
            Optional<Push> push = States.push(dataset, version.getPushId());
            push.filter(Push::hasOver)
                    .ifPresent(checkpoint -> scanStored(checkpoint, partition, (_, key, _) -> {
                        if (!Checkpoint.isPartKey(checkpoint.getId(), key)) {
                            streamed.add(ByteString.copyFrom(key));
                        }
                    }));
            for (List<ByteString> keys : Iterables.partition(streamed, KEYS_PER_GET)) {
                get(version, keys.stream().map(ByteString::toByteArray).toList());
            }
            push.flatMap(this::pushed).ifPresent(rows -> scanBatch(rows, partition, streamed));
        });
    }

    private void forEachPartition(IntConsumer scan) {
        IntStream.range(0, dataset.getSpec().getPartitions()).parallel().forEach(scan);
    }

    private static void addKey(byte[] bytes, Set<ByteString> keys) {
        try {
            StreamRecord record = StreamRecord.parseFrom(bytes);
            if (!record.hasHeartbeat() && record.getKey().size() <= Limits.KEY_BYTES) {
                keys.add(record.getKey());
            }
        } catch (InvalidProtocolBufferException ignored) {
            // The servers skip it too.
        }
    }

    private void get(Version version, List<byte[]> keys) {
        ReadResult<byte[]> result;
        try {
            result = client.raw(dataset.getSpec().getName()).getAll(keys);
        } catch (TarnException e) {
            if (e.code() != ErrorCode.TOO_LARGE || keys.size() == 1) {
                throw e;
            }
            get(version, keys.subList(0, keys.size() / 2));
            get(version, keys.subList(keys.size() / 2, keys.size()));
            return;
        }
        if (result.version() != version.getNumber() || result.dataset().getId() != dataset.getId()) {
            throw new TarnException(ErrorCode.CONFLICT, "The dataset's version changed during the export; try again");
        }
        DatasetCodec newest = DatasetCodec.of(result.dataset());
        for (int i = 0; i < keys.size(); i++) {
            byte[] value = result.values().get(i);
            if (value != null) {
                output.accept(newest, keys.get(i), value);
            }
        }
    }

    private void scanBatch(Push push, int partition, Set<ByteString> except) {
        scanStored(push, partition, (coding, key, value) -> {
            if (!except.contains(ByteString.copyFrom(key)) && !codec.updates().isUnfinished(value, 0, value.length)) {
                output.accept(codec, key, coding.decode(value));
            }
        });
    }

    private interface StoredOutput {
        void accept(Coding coding, byte[] key, byte[] stored);
    }

    private void scanStored(Push push, int partition, StoredOutput stored) {
        Set<Long> attempts = Set.copyOf(push.getManifest().getAttemptsList());
        PartitionManifest manifest = push.getManifest().getPartitions(partition);
        AtomicReference<BlockTotals> totals = new AtomicReference<>(BlockTotals.NONE);
        AtomicReference<Coding> coding = new AtomicReference<>();
        read(Topic.batch(dataset.getId(), push.getId()), partition, 0, manifest.getEndOffset(), record -> {
            Block block = Block.parse(record);
            Coding known = Objects.requireNonNullElseGet(coding.get(), () -> Coding.of(block));
            coding.set(known);
            if (attempts.contains(block.attempt())) {
                totals.accumulateAndGet(block.totals(), BlockTotals::plus);
                block.forEach((key, value) -> stored.accept(known, key, value));
            }
        });
        if (!BlockTotals.of(manifest).equals(totals.get())) {
            throw new TarnException(ErrorCode.CORRUPT, "Partition " + partition + " doesn't match the push's manifest");
        }
    }

    private void read(Topic topic, int partition, long from, long to, Consumer<byte[]> action) {
        if (from >= to) {
            return;
        }
        try (Log.Cursor cursor = client.log().open(topic, partition, from, LogRecord.NO_EPOCH)) {
            for (long next = from; next < to; ) {
                List<LogRecord> records = await(cursor.next().completeOnTimeout(List.of(), LOG_TIMEOUT_S, SECONDS));
                if (records.isEmpty()) {
                    throw new TarnException(
                            ErrorCode.UNAVAILABLE, "The log doesn't answer, or the version is no longer kept");
                }
                records.stream()
                        .filter(record -> record.offset() < to)
                        .forEach(record -> action.accept(record.value()));
                next = records.getLast().offset() + 1;
            }
        }
    }
}
