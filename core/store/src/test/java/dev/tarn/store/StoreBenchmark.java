package dev.tarn.store;

import static dev.tarn.store.Fixtures.ATTEMPT;
import static dev.tarn.store.Fixtures.append;
import static dev.tarn.store.Fixtures.key;

import dev.tarn.proto.Manifest;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.batch.BlockBuilder;
import dev.tarn.store.base.Base;
import dev.tarn.store.lookup.LookupBatch;
import dev.tarn.store.lookup.LookupBatch.Result;
import dev.tarn.store.stream.LogClock;
import dev.tarn.store.stream.StreamChunk;
import dev.tarn.store.stream.StreamChunkBuilder;
import dev.tarn.store.stream.StreamEntry;
import dev.tarn.store.stream.StreamEntry.Kind;
import dev.tarn.store.stream.StreamStore;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Times look-ups and compaction. Takes an empty directory, and needs 4 GB of it. */
final class StoreBenchmark {
    private static final int BATCH_KEYS = 100;

    private StoreBenchmark() {}

    public static void main(String[] args) {
        Path dir = Path.of(args[0]);
        lookUps(dir, 2_000_000, 256);
        lookUps(dir, 1_000_000, 1024);
        overwrites(dir.resolve("overwrites"), 5_000_000);
    }

    private static void lookUps(Path dir, int keys, int valueBytes) {
        byte[] value = new byte[valueBytes];
        Base base = Base.open(dir.resolve("base"));
        BlockBuilder blocks = new BlockBuilder(ATTEMPT);
        for (int i = 0; i < keys; i++) {
            blocks.add(key(i), value);
            if (blocks.size() >= BlockBuilder.TARGET_BYTES || i == keys - 1) {
                append(base, blocks.finish());
            }
        }
        base.seal(
                Manifest.newBuilder()
                        .addAttempts(ATTEMPT)
                        .addPartitions(blocks.totals().toManifest(base.position()))
                        .build(),
                0);
        base.warm(Long.MAX_VALUE);
        int[] asked = zipf(keys, 2_000_000);
        StreamStore stream = StreamStore.open(dir.resolve("stream"), StreamStore.DEFAULT_SEGMENT_BYTES);
        System.out.printf("%d B, base: %s M look-ups/s%n", valueBytes, rates(stream, base, asked));
        for (int from = 0; from < keys; from += BATCH_KEYS) {
            stream.apply(chunk(from, IntStream.range(from, from + BATCH_KEYS), value));
        }
        System.out.printf("%d B, stream: %s M look-ups/s%n", valueBytes, rates(stream, base, asked));
        base.delete();
        stream.delete();
    }

    /** Five passes, sorted. Each hashes its keys, and checks and copies out its values. */
    private static List<String> rates(StreamStore stream, Base base, int[] asked) {
        byte[][] keys = Arrays.stream(asked).mapToObj(Fixtures::key).toArray(byte[][]::new);
        LookupBatch batch = new LookupBatch();
        byte[] reply = new byte[BATCH_KEYS << 10];
        double[] rates = new double[5];
        for (int pass = 0; pass < rates.length; pass++) {
            long started = System.nanoTime();
            for (int first = 0; first < keys.length; first += BATCH_KEYS) {
                batch.clear();
                for (int i = first; i < first + BATCH_KEYS; i++) {
                    batch.add(keys[i], 0, keys[i].length, KeyHash.of(keys[i]), stream, base, 0);
                }
                fillReply(batch, reply);
            }
            rates[pass] = keys.length * 1e3 / (System.nanoTime() - started);
        }
        return Arrays.stream(rates).sorted().mapToObj("%.1f"::formatted).toList();
    }

    private static void fillReply(LookupBatch batch, byte[] reply) {
        batch.run();
        for (int i = 0; i < BATCH_KEYS; i++) {
            if (batch.read(i) != Result.FOUND) {
                throw new AssertionError("A key is missing");
            }
            System.arraycopy(batch.buffer(), batch.valueStart(), reply, i * batch.valueLength(), batch.valueLength());
        }
    }

    /** Exponent 0.99 by the continuous approximation, with the popular keys scattered. */
    private static int[] zipf(int keys, int count) {
        double span = Math.pow(keys, 0.01) - 1;
        return new Random(1)
                .doubles(count)
                .mapToInt(u -> (int) (((long) Math.pow(1 + u * span, 100)) * 2_654_435_761L % keys))
                .toArray();
    }

    private static void overwrites(Path dir, int keys) {
        Random random = new Random(1);
        byte[] value = new byte[200];
        StreamStore store = StreamStore.open(dir, StreamStore.DEFAULT_SEGMENT_BYTES);
        long written = 0;
        double worstDisk = 0;
        for (int from = 0; from < keys * 4; from += BATCH_KEYS) {
            IntStream chosen =
                    from < keys ? IntStream.range(from, from + BATCH_KEYS) : random.ints(BATCH_KEYS, 0, keys);
            StreamChunk chunk = chunk(from, chosen, value);
            store.apply(chunk);
            written += chunk.encoded().size();
            long before = store.diskBytes() - store.compactedBytes();
            store.compact();
            worstDisk = Math.max(worstDisk, (double) (before + store.compactedBytes()) / store.liveBytes());
        }
        System.out.printf(
                "Peak disk %.2f x live; write amplification %.2f%n",
                worstDisk, 1 + (double) store.compactedBytes() / written);
        store.close();
        long started = System.nanoTime();
        store = StreamStore.open(dir, StreamStore.DEFAULT_SEGMENT_BYTES);
        System.out.printf(
                "Restart with %d keys in %d MB: %.1f s%n",
                keys, store.diskBytes() / 1_000_000, (System.nanoTime() - started) / 1e9);
        store.delete();
    }

    private static StreamChunk chunk(long from, IntStream keys, byte[] value) {
        StreamChunkBuilder builder = new StreamChunkBuilder(from);
        long offset = from;
        for (int key : keys.toArray()) {
            builder.add(new StreamEntry(key(key), offset++, Kind.PUT, value));
        }
        return builder.finish(offset, 1, LogClock.at(offset));
    }
}
