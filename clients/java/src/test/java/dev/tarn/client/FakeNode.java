package dev.tarn.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tarn.proto.BaseCoding;
import dev.tarn.proto.Reply;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.ArrayPool;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetReply.Outcome;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.get.Priority;
import dev.tarn.protocol.get.ReplyCodec;
import dev.tarn.protocol.get.Rests;
import dev.tarn.protocol.get.ServerLoad;
import dev.tarn.protocol.get.ShedException;
import dev.tarn.protocol.state.StateRelay;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A server or controller whose behaviour a test sets. By default a key's value is "KEY@VERSION". */
public final class FakeNode {
    final String name;
    final String region;

    public long delayMs;
    public boolean silent;
    /** Gets queue for this. */
    double workMsPerGet;
    /** What a refusal costs, as a share of that. */
    double refusalCost;

    /** Which spare thread wants its core, so that its thread rests. */
    Rests.Waiting waiting = Rests.Waiting.NONE;
    /** How long each get takes at its {@link FakeDisk}, or 0 if all is in memory. */
    long diskMs;

    long diskStalledUntilMs;

    int probes;
    /** Whether probes wait behind the gets, as they do in a socket but not before a disk. */
    boolean queuesProbes;

    double allowedGetsPerSecond = Double.POSITIVE_INFINITY;
    Predicate<GetRequest> limits = request -> false;

    public @Nullable ErrorCode failure;

    /** In place of the cluster's. */
    @Nullable
    StateRelay ownState;

    /** Its entries fail the client's check. It stops serving once it has checked them itself. */
    boolean damaged;

    boolean serving = true;
    public long knownVersion = 1;
    /** It holds this one too, though it is not current. */
    long canaryVersion = -1;

    public long oldestVersion = 0;
    long newestHeldVersion = Long.MAX_VALUE;
    /** Every key was last written just below it. */
    public long position;
    /** How far its stream has come, if that is further. */
    public long reached;

    public long lagMs = 100;
    /** What it reports when it lacks what a request asks for. */
    long lagWhenBehindMs = GetReply.UNKNOWN_LAG_MS;

    long digest = 7;
    int gets;
    /** For how long the gets have asked it to wait, in all. */
    int askedWaitMs;

    public int confirmedKeys;
    public BiFunction<String, Long, byte @Nullable []> values = (key, version) -> (key + "@" + version).getBytes(UTF_8);

    int codingCalls;
    LongFunction<BaseCoding> codings = version -> BaseCoding.getDefaultInstance();

    private final ArrayPool pool = new ArrayPool(1 << 20);
    /** When its thread has done all that it has begun. */
    double busyUntilMs;

    private int slowness;
    private long slowUntilMs = Long.MIN_VALUE;
    private double quotaPaidUntilMs = Double.NEGATIVE_INFINITY;

    FakeNode(String name, String region) {
        this.name = name;
        this.region = region;
    }

    Reply coding(long version) {
        codingCalls++;
        return Reply.newBuilder().setBaseCoding(codings.apply(version)).build();
    }

    /** Takes on a get, and returns how long it will be until that is done. */
    long enqueue(long nowMs) {
        busyUntilMs = Math.max(busyUntilMs, (double) nowMs) + workMsPerGet;
        return Math.round(busyUntilMs - nowMs);
    }

    long diskEndMs(long startMs) {
        return Math.max(startMs, diskStalledUntilMs) + diskMs;
    }

    /** As a collection does. */
    void stall(long forMs, long nowMs) {
        busyUntilMs = Math.max(busyUntilMs, (double) nowMs) + forMs;
    }

    /** As while code that the JVM has thrown away is compiled again. */
    void slowDown(int times, long forMs, long nowMs) {
        slowness = times;
        slowUntilMs = nowMs + forMs;
    }

    /** What the next get costs. */
    double workMs() {
        return workMsPerGet * (busyUntilMs < slowUntilMs ? slowness : 1);
    }

    /** By the servers' rule. Returns the cutoff. */
    int chargeQuota(int priority, long nowMs) {
        int cutoff = Priority.cutoff((quotaPaidUntilMs - nowMs - 1000) / 60);
        if (priority < cutoff && cutoff > 0) {
            throw new ShedException("Over the quota", cutoff, false);
        }
        quotaPaidUntilMs = Math.max(quotaPaidUntilMs, (double) nowMs) + 1000 / allowedGetsPerSecond;
        return cutoff;
    }

    GetReply answer(GetRequest request, ServerLoad load) {
        if (request.datasetId() == 0) {
            throw new TarnException(ErrorCode.NOT_FOUND, "No such dataset");
        }
        if (limits.test(request)) {
            throw TarnException.remote(ErrorCode.OVERLOADED, "The prefix is limited");
        }
        if (damaged && request.asStored()) {
            throw new TarnException(ErrorCode.CORRUPT, "An entry is damaged");
        }
        serving &= !damaged;
        askedWaitMs += request.waitMs();
        int count = request.keys().length;
        boolean ahead = request.version() > Math.max(knownVersion, canaryVersion)
                || Arrays.stream(request.minPositions()).allMatch(needed -> needed > Math.max(position, reached));
        Outcome[] outcomes = new Outcome[count];
        byte[][] found = new byte[count][];
        long[] positions = new long[count];
        for (int i = 0; i < count; i++) {
            if (!serving) {
                outcomes[i] = Outcome.NOT_SERVING;
            } else if (request.version() < oldestVersion
                    || (request.version() > Math.min(knownVersion, newestHeldVersion)
                            && request.version() != canaryVersion)) {
                outcomes[i] = Outcome.NO_VERSION;
            } else if (request.minPositions()[i] > Math.max(position, reached)) {
                outcomes[i] = Outcome.BEHIND;
            } else if (request.held().length > 0 && request.held()[i] == position) {
                confirmedKeys++;
                outcomes[i] = Outcome.UNCHANGED;
                positions[i] = position;
            } else {
                found[i] = values.apply(new String(request.keys()[i], UTF_8), request.version());
                outcomes[i] = found[i] == null ? Outcome.ABSENT : Outcome.FOUND;
                positions[i] = position;
            }
        }
        return overTheWire(request, ahead ? lagWhenBehindMs : lagMs, outcomes, found, positions, load);
    }

    /** Into arrays that are used again, as a real reply's are. */
    private GetReply overTheWire(
            GetRequest request, long lag, Outcome[] outcomes, byte[][] found, long[] positions, ServerLoad load) {
        ByteBuf wire = Unpooled.buffer();
        ReplyCodec.writeHeader(wire, knownVersion, lag, outcomes.length, 0);
        for (int i = 0; i < outcomes.length; i++) {
            if (outcomes[i] == Outcome.UNCHANGED) {
                ReplyCodec.writeUnchanged(wire);
            } else {
                byte[] value = found[i] == null ? new byte[0] : found[i];
                ReplyCodec.writeAnswerHead(wire, outcomes[i], positions[i], value.length);
                wire.writeBytes(value);
            }
        }
        ReplyCodec.writeTrailer(wire, lag, load.equals(ServerLoad.IDLE) ? null : load);
        return ReplyCodec.read(wire, request, pool);
    }
}
