package dev.tarn.bench.peers;

import dev.tarn.bench.Workload;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.Compression;
import java.io.IOException;
import java.util.List;

/** What a dense server holds and is asked. Its rates grow with its cores, and are the target's on four. */
public record DenseShape(double gigabytes, int valueBytes, int cores, boolean updated, Values values) {
    public enum Values {
        RANDOM,
        /** Records that compress, with the defaults. */
        FEATURES,
        /** The same records, which nothing is allowed to compress. */
        PLAIN_FEATURES
    }

    static final double KEYS_PER_READ = 10.5;
    static final int CLIENTS = 4;

    private static final int DATA_OVER_CACHE = 8;

    public DenseShape(double gigabytes, int valueBytes, int cores) {
        this(gigabytes, valueBytes, cores, true, Values.RANDOM);
    }

    DenseShape withoutUpdates() {
        return new DenseShape(gigabytes, valueBytes, cores, false, values);
    }

    Compression compression() {
        return values == Values.FEATURES ? Compression.WHERE_IT_PAYS : Compression.NEVER;
    }

    /** A client unpacks on its one thread here, so four would limit the rate. */
    int clients() {
        return values == Values.RANDOM ? CLIENTS : 3 * CLIENTS;
    }

    int keys() {
        return (int) (gigabytes * 1e9 / valueBytes);
    }

    long dataBytes() {
        return (long) keys() * valueBytes;
    }

    /** The other stores keep such rows with their keys, and larger ones in files of their own. */
    boolean hasSmallRows() {
        return valueBytes < 1024;
    }

    long cacheBytes() {
        return dataBytes() / DATA_OVER_CACHE;
    }

    /** The rate at which stores are compared, since all of them can answer it. */
    int usualKeysPerSecond() {
        return 10_000 * cores;
    }

    int rebuildKeysPerSecond() {
        return 15_000 * cores;
    }

    public int targetKeysPerSecond() {
        return 20_000 * cores;
    }

    int pushBytesPerSecond() {
        return 25_000_000 * cores;
    }

    Workload workload(int keysPerSecond, int seconds) {
        return Workload.of(
                """
                batch_keys = {min = 1, mean = 10.5, max = 20}
                skew = 0.8
                warmup_seconds = 1
                """,
                "value_bytes = {min = " + Math.max(16, valueBytes / 3) + ", mean = " + valueBytes + ", max = "
                        + valueBytes * 5 / 3 + "}",
                "writes_per_second = " + (updated ? 750 * cores : 0),
                "features = " + (values != Values.RANDOM),
                "keys = " + keys(),
                "reads_per_second = " + keysPerSecond / KEYS_PER_READ,
                "seconds = " + seconds);
    }

    /** All else needs at least as many as the server. */
    Cores divideCores() throws IOException {
        List<Integer> allowed = Cores.allowed();
        if (allowed.size() < 2 * cores) {
            throw new TarnException(ErrorCode.INVALID, "This benchmark needs " + 2 * cores + " cores; see --cores");
        }
        return Cores.divide(allowed, cores);
    }
}
