package dev.tarn.bench.peers;

import com.google.common.collect.Sets;
import dev.tarn.bench.Spread;
import dev.tarn.bench.Workload;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** One comparison: so many one-core servers, read so many keys at a time. */
public record Shape(String name, int servers, int batchKeys, int valueBytes, int keys, Set<Trait> traits) {
    public static final List<Shape> ALL = List.of(
            mainJob("main-job", Trait.RELOADS),
            mainJob("main-job-defaults", Trait.RELOADS, Trait.CLIENT_DEFAULTS),
            mainJob("main-job-defaults-zipf0.8", Trait.RELOADS, Trait.CLIENT_DEFAULTS, Trait.LESS_SKEW),
            mainJob("main-job-tracking", Trait.RELOADS, Trait.CLIENT_DEFAULTS, Trait.TRACKING),
            mainJob("main-job-tls", Trait.RELOADS, Trait.TLS),
            new Shape("100x256B", 1, 100, 256, 2_000_000, Set.of()),
            new Shape("100x1KB", 1, 100, 1024, 1_000_000, Set.of()),
            new Shape("4-cores-100x1KB", 4, 100, 1024, 1_000_000, Set.of(Trait.ONE_PROCESS)),
            new Shape("cluster-100x1KB", 12, 100, 1024, 1_000_000, Set.of()),
            new Shape("1x1KB", 1, 1, 1024, 1_000_000, Set.of()),
            new Shape("10x15KB", 1, 10, 15 * 1024, 100_000, Set.of()),
            fanOut("fan-out-1x15KB", 1, Trait.TLS),
            fanOut("fan-out-2x15KB", 2, Trait.TLS),
            new Shape("score-100x15KB", 1, 100, 15 * 1024, 100_000, Set.of(Trait.SCORES)));

    /** These run only when they are named. */
    private static final List<Shape> OTHERS = List.of(
            mainJob("no-push"),
            fanOut("fan-out-1x15KB-plain", 1),
            fanOut("fan-out-2x15KB-plain", 2),
            fanOut("fan-out-1x15KB-polling", 1, Trait.TLS, Trait.POLLING),
            fanOut("fan-out-2x15KB-polling", 2, Trait.TLS, Trait.POLLING),
            fanOut("fan-out-1x15KB-mtu1500", 1, Trait.TLS, Trait.WIRED),
            LostServer.shape(LostServer.SERVERS, LostServer.SERVER_MB),
            mainJob("self-check", Trait.AGAINST_ITSELF),
            // A leader and a follower of each partition, on four cores in all.
            new Shape("small", 2, 50, 1024, 200_000, Set.of(Trait.RELOADS, Trait.ONE_REGION)),
            // One server's share of the main job, for a machine with few cores.
            new Shape("one-server", 1, 50, 1024, 500_000, Set.of(Trait.RELOADS)),
            new Shape("one-server-defaults", 1, 50, 1024, 500_000, Set.of(Trait.RELOADS, Trait.CLIENT_DEFAULTS)));

    private static final int SESSION_READS = 100;
    private static final int WRITES_PER_SECOND = 1000;
    /** One server's share of 150,000 updates a second, with three copies on 1,500 servers. */
    private static final int FAN_OUT_WRITES_PER_SECOND = 300;

    private static final int FAN_OUT_CONNECTIONS = 2048;

    public enum Trait {
        /** Every row is replaced during the run: by a push and a swap in Tarn, and by writes in Valkey. */
        RELOADS,
        /** Tarn's client keeps hot values, and servers confirm them. Otherwise every value is sent. */
        CLIENT_DEFAULTS,
        /** Valkey's clients keep hot values too, and answer from them until a server invalidates them. */
        TRACKING,
        TLS,
        /** One Tarn server has all the cores. */
        ONE_PROCESS,
        /** Tarn has one region, so that its log fits on one core. */
        ONE_REGION,
        /** The server is one of a large region, so each of thousands of connections seldom asks it for anything. */
        FAN_OUT,
        /** The clients' network threads never sleep, so a server doesn't pay for waking them. */
        POLLING,
        /** Reads cross a {@link Wire}. */
        WIRED,
        /** The servers take so many cores that the readers need all but two of the rest. */
        MANY_SERVERS,
        /** Zipf 0.8 in place of 0.99. */
        LESS_SKEW,
        /** Tarn's servers score an embedding in each value, while Valkey's return the values. */
        SCORES,
        /** A second Tarn stands in for Valkey, to show the instrument's own error. */
        AGAINST_ITSELF
    }

    private static Shape mainJob(String name, Trait... traits) {
        return new Shape(name, 6, 100, 1024, 1_000_000, Set.of(traits));
    }

    /** The server holds 500 MB, as each of the main job's does, so a push brings it as many bytes a second. */
    private static Shape fanOut(String name, int batchKeys, Trait... traits) {
        return new Shape(
                name,
                1,
                batchKeys,
                15 * 1024,
                33_000,
                Sets.union(Set.of(Trait.FAN_OUT, Trait.LESS_SKEW, Trait.RELOADS), Set.of(traits)));
    }

    public static Shape named(String name) {
        List<Shape> known = Stream.concat(ALL.stream(), OTHERS.stream()).toList();
        return known.stream()
                .filter(shape -> shape.name.equals(name))
                .findFirst()
                .orElseThrow(() -> new TarnException(
                        ErrorCode.INVALID,
                        "There is no shape " + name + "; the shapes are "
                                + known.stream().map(Shape::name).toList()));
    }

    public boolean fitsThisMachine() {
        return Cores.allowed().size() >= coresNeeded();
    }

    int coresNeeded() {
        return Cores.neededFor(servers) + coresOfEachClient() - 1;
    }

    /** A polling thread can't share its core with the one that sends. */
    int coresOfEachClient() {
        return has(Trait.POLLING) ? 2 : 1;
    }

    public boolean needsOwnNetwork() {
        return has(Trait.WIRED);
    }

    /** The same reads on another cluster. */
    public Shape resized(int newServers, int newKeys, boolean oneRegion) {
        if (newServers < 1 || newKeys < 10 * batchKeys) {
            throw new TarnException(
                    ErrorCode.INVALID, name + " needs at least one server and " + 10 * batchKeys + " keys");
        }
        return new Shape(
                name,
                newServers,
                batchKeys,
                valueBytes,
                newKeys,
                oneRegion ? Sets.union(traits, Set.of(Trait.ONE_REGION)) : traits);
    }

    double readsPerSecond(double keysPerSecondAndCore) {
        return keysPerSecondAndCore * servers / batchKeys;
    }

    /** How many connections each of so many clients has to a server. */
    int connectionsOfEach(int clients) {
        return has(Trait.FAN_OUT) ? Math.ceilDiv(FAN_OUT_CONNECTIONS, clients) : 1;
    }

    boolean has(Trait trait) {
        return traits.contains(trait);
    }

    /** Valkey's best layout for scoring: each embedding under a key of its own. */
    Shape embeddingsAlone() {
        return new Shape("score-100x1KB", servers, batchKeys, ScoreTarget.DIMENSIONS * Float.BYTES, keys, Set.of());
    }

    Workload workload(long seed) {
        return new Workload(
                seed,
                keys,
                0,
                Spread.exactly(valueBytes),
                Spread.exactly(batchKeys),
                false,
                false,
                has(Trait.LESS_SKEW) ? 0.8 : 0.99,
                0,
                SESSION_READS,
                0,
                has(Trait.FAN_OUT) || has(Trait.MANY_SERVERS) ? FAN_OUT_WRITES_PER_SECOND : WRITES_PER_SECOND,
                0,
                1,
                List.of(),
                List.of());
    }
}
