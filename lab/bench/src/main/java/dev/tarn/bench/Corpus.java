package dev.tarn.bench;

import dev.tarn.push.Compression;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;

/**
 * A workload's keys and values. A value is its key's number, a tag that names the push or write, and random bytes
 * that follow from those two. So any answer can be checked, byte for byte, without remembering what was written.
 */
public final class Corpus {
    static final int HEADER_BYTES = 2 * Long.BYTES;

    private static final byte[] KEY_TEMPLATE = "key:000000000000".getBytes(StandardCharsets.US_ASCII);
    private static final int BODY_STARTS = 1 << 16;
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    private final Workload workload;
    private final byte[] noise;
    /** Comes before each value. */
    private final byte[] head;

    public Corpus(Workload workload) {
        this.workload = workload;
        if (workload.features()) {
            noise = FeatureRecords.of(workload.seed());
        } else {
            noise = new byte[BODY_STARTS + workload.valueBytes().max()];
            new SplittableRandom(workload.seed()).nextBytes(noise);
        }
        head = workload.byPrefix() ? PrefixRows.head(workload.valueBytes().max()) : new byte[0];
    }

    /** Keys from this number on are never written. */
    public int keys() {
        return workload.keys();
    }

    /** The same as {@link #key}, unless the workload reads by prefix. */
    public byte[] keyOf(long number) {
        int items = workload.batchKeys().max();
        return workload.byPrefix() ? PrefixRows.key(number / items, number % items) : key(number);
    }

    public static byte[] key(long number) {
        byte[] key = KEY_TEMPLATE.clone();
        int digit = key.length;
        for (long rest = number; rest > 0; rest /= 10) {
            key[--digit] = (byte) ('0' + rest % 10);
        }
        return key;
    }

    /** A push's tag is positive, and a streamed write's is negative. */
    public byte[] value(long number, long tag) {
        long hash = hash(number, tag);
        int size = size(hash);
        return ByteBuffer.allocate(head.length + size)
                .put(head)
                .putLong(number)
                .putLong(tag)
                .put(noise, bodyStart(hash), size - HEADER_BYTES)
                .array();
    }

    /** The value's tag, or 0 if it is no value of that key. */
    long tagOf(long number, ByteBuffer value) {
        int body = head.length + HEADER_BYTES;
        if (value.limit() < body
                || (head.length > 0 && !value.slice(0, head.length).equals(ByteBuffer.wrap(head)))
                || value.getLong(head.length) != number) {
            return 0;
        }
        long tag = value.getLong(head.length + Long.BYTES);
        long hash = hash(number, tag);
        return value.position(body).equals(ByteBuffer.wrap(noise, bodyStart(hash), size(hash) - HEADER_BYTES))
                ? tag
                : 0;
    }

    private long hash(long number, long tag) {
        return new SplittableRandom((number * GOLDEN_RATIO + tag) ^ workload.seed()).nextLong();
    }

    private int size(long hash) {
        return workload.valueBytes().at((hash >>> 11) * 0x1.0p-53);
    }

    /** Random values are slices of so few bytes that a dictionary would hold them all. */
    public Compression compression() {
        return workload.features() ? Compression.WHERE_IT_PAYS : Compression.NEVER;
    }

    private int bodyStart(long hash) {
        return (int) hash & ((workload.features() ? FeatureRecords.BYTES : BODY_STARTS) - 1);
    }
}
