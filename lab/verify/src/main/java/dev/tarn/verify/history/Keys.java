package dev.tarn.verify.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tarn.protocol.KeyHash;

/** What both the traffic and the checker know about a test key. */
public final class Keys {
    private static final int ABSENT_ONE_IN = 8;

    private Keys() {}

    public static byte[] bytes(long key) {
        return Long.toString(key).getBytes(UTF_8);
    }

    public static int partition(long key, int partitions) {
        return KeyHash.partition(KeyHash.of(bytes(key)), partitions);
    }

    /** Whether a push of the keys below {@code keys} has this one. Each push leaves out some others. */
    public static boolean inBase(long key, long pushId, long keys) {
        return key < keys && Math.floorMod(KeyHash.of(bytes(key ^ pushId)), ABSENT_ONE_IN) != 0;
    }
}
