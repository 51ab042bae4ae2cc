package dev.tarn.push;

import static dev.tarn.client.TarnClient.await;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Longs;
import dev.tarn.client.Cut;
import dev.tarn.client.Internal;
import dev.tarn.client.TarnClient;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Push;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.AppendWindows;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Generations;
import dev.tarn.protocol.control.States;
import dev.tarn.push.write.StreamScan;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/**
 * The saved writes that a push hides: those between the served push's cut and its own. A patch hides only those
 * of its keys, which it must {@linkplain #notePatched name}. Any thread may do that.
 */
@Internal
public final class HiddenWrites {
    /** A day's stream can be far larger than the push, so only its end is read. */
    private static final long MOST_RECORDS = 500_000;

    /** Files' times are coarse, and the log's nodes differ a little. */
    private static final long SLACK_MS = 50;

    private final TarnClient client;
    private final Dataset dataset;
    private final Push push;
    /** On the log's clock. */
    private final long inputMs;

    private final Tally hidden = new Tally();
    private final Tally afterInput = new Tally();
    /** Records up to this time were left unread. */
    private final AtomicLong unreadUntilMs = new AtomicLong(Long.MIN_VALUE);

    private volatile String whyUnread = "";

    private final class Tally {
        final LongAdder writes = new LongAdder();
        final Multiset<Long> byKeyHash = ConcurrentHashMultiset.create();

        void add(StreamRecord write) {
            if (push.getPatch()) {
                byKeyHash.add(KeyHash.of(write.getKey().toByteArray()));
            } else {
                writes.increment();
            }
        }

        void takePatched(long keyHash) {
            writes.add(byKeyHash.setCount(keyHash, 0));
        }
    }

    /**
     * Reads the stream, and blocks meanwhile.
     *
     * @param inputWritten by this machine's clock, if it is known
     */
    public HiddenWrites(TarnClient client, PushJob job, Optional<Instant> inputWritten) {
        this.client = client;
        dataset = job.dataset();
        push = States.push(dataset, job.target().pushId()).orElseThrow();
        inputMs = inputWritten
                .filter(unused -> dataset.getStreamed())
                .map(this::onLogClock)
                .orElse(Long.MAX_VALUE);
        if (!dataset.getStreamed()) {
            return;
        }
        try {
            StreamScan.forEachPartition(dataset, this::read);
        } catch (TarnException e) {
            leaveUnread(push.getAsOfMs(), "the stream can't be read: " + e.getMessage());
        }
    }

    /** It errs late, so that no write which was saved before the input counts as saved after it. */
    private long onLogClock(Instant time) {
        // The first question also waits for a connection.
        long firstMs = logAheadMs();
        return time.toEpochMilli() + Math.min(firstMs, logAheadMs()) + SLACK_MS;
    }

    private long logAheadMs() {
        long askedMs = System.currentTimeMillis();
        return await(Cut.logTime(client, dataset)).toEpochMilli() - askedMs;
    }

    private void read(int partition) {
        long servedCut = StreamScan.servedCut(dataset, partition);
        long served = Generations.offset(dataset, partition, servedCut);
        long trim = Generations.offset(dataset, partition, dataset.getTrim(partition));
        long end = Generations.offset(dataset, partition, push.getCut(partition));
        // The served push may be newer than this one's input, and have writes from after it.
        long wanted = inputMs == Long.MAX_VALUE ? served : 0;
        long first = Longs.max(wanted, trim, end - MOST_RECORDS / push.getCutCount());
        String why = first == trim ? "a checkpoint has trimmed the stream" : "the stream is too long to search";
        if (first > served && first >= end) {
            leaveUnread(push.getAsOfMs(), why);
        }
        long from = Generations.position(dataset, partition, first);
        StreamScan.read(client, dataset, partition, from, push.getCut(partition), (write, logged) -> {
            if (first > served && logged.offset() == from) {
                leaveUnread(logged.appendTimeMs(), why);
            }
            if (!write.hasHeartbeat()
                    && !write.hasErased()
                    && !write.hasRestored()
                    && AppendWindows.admit(write, logged.appendTimeMs())) {
                if (logged.offset() >= servedCut) {
                    hidden.add(write);
                }
                if (logged.appendTimeMs() > inputMs) {
                    afterInput.add(write);
                }
            }
            return true;
        });
    }

    private void leaveUnread(long untilMs, String why) {
        unreadUntilMs.accumulateAndGet(untilMs, Math::max);
        whyUnread = why;
    }

    /** Returns the key. */
    public byte[] notePatched(byte[] key) {
        if (push.getPatch()) {
            long hash = KeyHash.of(key);
            hidden.takePatched(hash);
            afterInput.takePatched(hash);
        }
        return key;
    }

    /** The input can't have a write that was saved after it was written. */
    public void requireNoneAfterInput() {
        long late = afterInput.writes.sum();
        if (late > 0 || unreadUntilMs.get() > inputMs) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "The input dates from " + Instant.ofEpochMilli(inputMs - SLACK_MS)
                            + ", so it lacks later writes. With this --as-of the push "
                            + (late > 0
                                    ? "would hide " + count(late) + " from after that"
                                    : "may hide some, but " + whyUnread)
                            + ". To keep them, "
                            + (States.currentVersion(dataset).getAsOfMs() > inputMs
                                    ? "run the job again, since a newer push or checkpoint has passed this input"
                                    : "give --as-of the time up to which the job's input is complete")
                            + ". To discard them, add "
                            + Check.HIDDEN_WRITES.flag());
        }
    }

    /** Empty if it hides none. */
    public Optional<String> report() {
        long seen = hidden.writes.sum();
        boolean whole = whyUnread.isEmpty();
        if (whole && seen == 0) {
            return Optional.empty();
        }
        return Optional.of("The push hides "
                + (whole ? count(seen) : seen > 0 ? "at least " + count(seen) : "any earlier saved writes")
                + ", whose effects its rows should have"
                + (whole ? "." : ". Not all were counted, since " + whyUnread));
    }

    private static String count(long writes) {
        return writes == 1 ? "1 saved write" : writes + " saved writes";
    }
}
