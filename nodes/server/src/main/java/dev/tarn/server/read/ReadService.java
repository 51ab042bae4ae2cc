package dev.tarn.server.read;

import static java.util.Objects.requireNonNullElseGet;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.GetService;
import dev.tarn.protocol.get.RequestCodec;
import dev.tarn.protocol.get.Turn;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.runtime.ThreadRank;
import dev.tarn.server.replica.Catalog;
import dev.tarn.store.lookup.ColdBatch;
import dev.tarn.store.lookup.DerivedValues;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.Deque;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers batch-gets. Nearly all are answered on the network thread that received them. One that must wait, for a
 * replica to reach its session or for the disk, or that is large, is set aside so that it holds up no other.
 */
public final class ReadService implements GetService {
    private static final int MAX_WAIT_MS = 1000;
    /** Each request set aside is charged its size and this much more. */
    private static final int ASIDE_OVERHEAD_BYTES = 2048;

    /** What a key's look-up holds on the heap, with its share of the arrays and of a slice's reads from the disk. */
    private static final int KEY_HEAP_BYTES = 384;

    /** A group that has grown past this is not kept as a spare. */
    private static final int SPARE_HEAP_BYTES = 256 << 10;

    private final Loop loop;
    private final AsideReads asideReads;
    private final ReadMeters meters;
    private final Quotas quotas = new Quotas();
    private final DerivedValues derived = new DerivedValues();
    private final WaitingReads waiting;
    private final FastThreadLocal<Admission> admissions;
    private final Supplier<ReadGroup> newGroup;
    private final Executor mayBlock;

    /** For reads that are set aside. The last one in is the first out, so few are ever touched. */
    private final BlockingDeque<ReadGroup> spareGroups = new LinkedBlockingDeque<>(ReadTier.DISK.readsPerDataset);

    private final Deque<ReadGroup> loneGroups = new ConcurrentLinkedDeque<>();

    public ReadService(Catalog catalog, Loop loop, MeterRegistry registry) {
        this(
                catalog,
                loop,
                ThreadRank.READS.pool(AsideReads.THREADS, new DefaultThreadFactory("tarn-cold-read", true)),
                registry);
    }

    /** @param mayBlock runs the reads that were set aside */
    public ReadService(Catalog catalog, Loop loop, Executor mayBlock, MeterRegistry registry) {
        this.loop = loop;
        asideReads = new AsideReads(mayBlock, Runtime.getRuntime().maxMemory(), loop::nowNanos);
        meters = new ReadMeters(registry);
        waiting = new WaitingReads(catalog, loop);
        this.mayBlock = mayBlock;
        newGroup = () -> new ReadGroup(catalog, derived);
        admissions = new FastThreadLocal<>() {
            @Override
            protected Admission initialValue() {
                return new Admission(ReadService.this, newGroup.get(), meters);
            }
        };
    }

    /** Since the last call, waits for the thread and the disk included; 0 when idle. */
    public long p99Micros() {
        return meters.p99Micros();
    }

    /** The time that such reads take is in no turn over the sockets, so this is how their overload shows. */
    public boolean hasQueueAtDisk() {
        return asideReads.hasQueueAtDisk();
    }

    /** Only right after a flush. */
    void forgetThisThread() {
        if (admissions.get().isEmpty()) {
            admissions.remove();
        }
    }

    long keysRead() {
        return meters.keysRead();
    }

    @Override
    public void serve(ByteBuf request, Exchange exchange) {
        Admission admission = admissions.get();
        admission.makeRoom();
        if (RequestCodec.datasetIdOf(request) == 0 && admission.queuesProbe(request, exchange)) {
            return;
        }
        ReadGroup group = admission.group;
        boolean alone = open(group, request);
        if (group.size() == 0) {
            Turn turn = exchange.turn();
            group.waitedNanos = turn == null ? 0 : turn.waitedNanos(group.startNanos);
        }
        join(group, request, exchange, admission, 0, false);
        if (alone || group.isFull()) {
            flush(group);
        }
    }

    /** Answers a get whose turn has come, by the group's next flush. */
    void serveQueued(ReadGroup group, Admission.Queued get, long waitedNanos, int cutoff, boolean ofPrefix) {
        boolean alone = open(group, get.request);
        group.waitedNanos = waitedNanos;
        join(group, get.request, get.exchange, null, cutoff, ofPrefix);
        if (alone || group.isFull()) {
            flush(group);
        }
    }

    /** For an application's own thread, which would keep a group of its own, and all behind it, for as long as it lives. */
    public void serveAlone(ByteBuf request, Exchange exchange) {
        ReadGroup group = requireNonNullElseGet(loneGroups.pollFirst(), newGroup);
        open(group, request);
        join(group, request, exchange, null, 0, false);
        flush(group);
        loneGroups.offerFirst(group);
    }

    /** Readies the group for a request, and returns whether that must be its only one. */
    private boolean open(ReadGroup group, ByteBuf request) {
        boolean alone = !ReadGroup.isBatchable(request);
        if (alone) {
            flush(group);
        }
        if (group.size() == 0) {
            group.startNanos = meters.nanoTime();
            group.startMs = loop.nowMs();
        }
        return alone;
    }

    /** @param admission null if the get is not to be queued */
    private void join(
            ReadGroup group,
            ByteBuf request,
            Exchange exchange,
            @Nullable Admission admission,
            int cutoff,
            boolean ofPrefix) {
        BatchRead read = group.add();
        int firstKey = group.lookups.count();
        try {
            read.parse(request, exchange);
            if (admission == null || !admission.queues(read)) {
                read.load = passQuota(read, group.waitedNanos, cutoff, ofPrefix);
                if (!admitOrSetAside(read, group)) {
                    return;
                }
            }
        } catch (RuntimeException e) {
            exchange.fail(TarnException.from(e));
        }
        group.lookups.removeFrom(firstKey);
        group.remove(group.size() - 1);
    }

    /** A quota's cutoff is the floor of its dataset's lines. Throws if the read is below it, or returns what the reply is to say. */
    private @Nullable LoadReport passQuota(BatchRead read, long waitedNanos, int linesCutoff, boolean ofPrefix) {
        int floor = quotas.cutoff(read.dataset(), loop);
        int cutoff = Math.max(floor, linesCutoff);
        boolean onlyOfPrefix = ofPrefix && cutoff > floor;
        if (Math.max(0, read.priority()) < floor) {
            throw meters.shed("The dataset is over its read quota", cutoff, onlyOfPrefix);
        }
        return read.traced()
                ? new LoadReport(cutoff, onlyOfPrefix, waitedNanos, meters::nanoTime)
                : LoadReport.of(read.priority(), cutoff, onlyOfPrefix, waitedNanos);
    }

    @Override
    public void flush() {
        flush(admissions.get().group);
    }

    void flush(ReadGroup group) {
        try {
            if (group.size() > 0) {
                group.lookups.locate();
                answer(group, loop.nowMs());
            }
        } finally {
            group.clear();
        }
    }

    /** False if the read can be answered now. */
    private boolean admitOrSetAside(BatchRead read, ReadGroup group) {
        try {
            read.admit(group.startMs);
        } catch (Postponed e) {
            postpone(read, e.lane, group);
            return true;
        }
        if (read.isAhead() && read.waitMs() > 0) {
            Aside aside = new Aside(read, group);
            waiting.add(
                    read.awaited(),
                    Math.min(read.waitMs(), MAX_WAIT_MS),
                    () -> aside.answer(ReadTier.WAITING, meters.nanoTime()));
        } else if (read.isCold()) {
            postpone(read, read.hasColdIndex() ? ReadTier.WAITING : ReadTier.DISK, group);
        } else {
            return false;
        }
        return true;
    }

    private void postpone(BatchRead read, ReadTier lane, ReadGroup from) {
        try {
            // A list whose rows keep changing would start over for ever.
            if (lane == from.lane && loop.nowMs() - from.startMs > read.timeoutMs()) {
                throw shed("The read's time ran out while its rows kept changing");
            }
            new Aside(read, from).answer(lane, from.startNanos);
        } catch (TarnException e) {
            read.exchange().fail(e);
        }
    }

    private void answer(ReadGroup group, long nowMs) {
        group.prepareEntries();
        int requests = 0;
        int keys = 0;
        long bytes = 0;
        for (int member = 0; member < group.size(); member++) {
            BatchRead read = group.get(member);
            if (reply(read, group, nowMs)) {
                requests++;
                keys += read.keys();
                bytes += read.replyBytes();
            }
        }
        if (requests > 0) {
            long nanos = meters.record(requests, keys, bytes, group.startNanos, group.waitedNanos);
            for (int member = 0; member < group.size(); member++) {
                group.get(member).count(nanos, group.startNanos + member);
            }
        }
    }

    /** False if the read failed, or was set aside. */
    private boolean reply(BatchRead read, ReadGroup group, long nowMs) {
        try {
            ByteBuf reply = read.answer(nowMs);
            quotas.charge(read.dataset(), read.isHandover() ? 0 : read.keys(), read.replyBytes());
            read.exchange().reply(reply);
            return true;
        } catch (Postponed e) {
            postpone(read, e.lane, group);
            return false;
        } catch (RuntimeException e) {
            read.exchange().fail(TarnException.from(e));
            return false;
        }
    }

    private TarnException shed(String cause) {
        meters.shed.increment();
        return TarnException.remote(ErrorCode.OVERLOADED, cause);
    }

    /** A copy of a request that outlives its network buffer. */
    private final class Aside {
        private final ByteBuf request;
        private final Exchange exchange;
        private final long datasetId;
        private final long arrivedMs;
        private final long deadlineMs;
        private final long charge;
        private final int priority;
        private final long prefix;
        private final int keys;
        private final AsideReads.Claim claim;
        private @Nullable LoadReport load;

        Aside(BatchRead read, ReadGroup from) {
            request = read.withdraw();
            exchange = read.exchange();
            load = read.load;
            datasetId = read.dataset().getId();
            keys = read.keys();
            priority = read.priority();
            prefix = read.admittedPrefix();
            arrivedMs = from.startMs - from.waitedNanos / 1_000_000;
            deadlineMs = arrivedMs + read.timeoutMs();
            charge = (long) request.readableBytes() + ASIDE_OVERHEAD_BYTES;
            claim = new AsideReads.Claim(datasetId, heapBytes(keys) + (read.isCold() ? ColdBatch.heldBytes(keys) : 0));
            if (!asideReads.reserve(datasetId, charge)) {
                throw shed("Too many reads of the dataset are waiting");
            }
        }

        /** The parsed request, and its look-ups. */
        private long heapBytes(int lookups) {
            return charge + (long) lookups * KEY_HEAP_BYTES;
        }

        void answer(ReadTier lane, long startNanos) {
            asideReads.run(lane, new InLane(lane, startNanos));
        }

        private final class InLane extends AsideReads.Read {
            private final ReadTier lane;
            private final long startNanos;

            InLane(ReadTier lane, long startNanos) {
                super(
                        claim,
                        prefix,
                        keys,
                        priority,
                        Math.clamp(deadlineMs - loop.nowMs(), 0, Integer.MAX_VALUE),
                        exchange.isOnItsThread() ? exchange::resume : mayBlock);
                this.lane = lane;
                this.startNanos = startNanos;
            }

            @Override
            void start(long waitedNanos, int cutoff, boolean ofPrefix, Runnable done) {
                load = load == null
                        ? LoadReport.of(priority, cutoff, ofPrefix, waitedNanos)
                        : load.after(cutoff, ofPrefix, waitedNanos);
                ReadGroup group = requireNonNullElseGet(spareGroups.pollFirst(), newGroup);
                group.startNanos = startNanos;
                group.startMs = arrivedMs;
                group.lane = lane;
                try {
                    fetch(group, () -> end(group, done));
                } catch (Postponed e) {
                    clear(group, done);
                    answer(e.lane, startNanos);
                } catch (RuntimeException | Error e) {
                    exchange.fail(TarnException.from(e));
                    clear(group, done);
                    asideReads.release(datasetId, charge);
                }
            }

            @Override
            void refuse(int cutoff, boolean ofPrefix) {
                asideReads.release(datasetId, charge);
                exchange.fail(
                        lane == ReadTier.DISK && !ofPrefix
                                ? meters.shed("The server's disk has more reads than it can finish", cutoff, false)
                                : meters.shed(cutoff, ofPrefix));
            }
        }

        private void fetch(ReadGroup group, Runnable then) {
            BatchRead read = group.add();
            read.parse(request.duplicate(), exchange);
            read.load = load;
            if (load != null) {
                load.waitedInQueue();
            }
            read.admit(loop.nowMs());
            group.lookups.locate();
            if (!read.isCold()) {
                then.run();
                return;
            }
            long bytes = group.lookups.locatedBytes(0, group.lookups.count());
            if (bytes > group.lane.maxBytes && group.lane != ReadTier.LARGE) {
                throw new Postponed(bytes > ReadTier.WAITING.maxBytes ? ReadTier.LARGE : ReadTier.WAITING);
            }
            if (group.lane != ReadTier.LARGE
                    && !asideReads.raise(claim, heapBytes(read.keys()) + group.cold.heldBytes())) {
                throw new Postponed(group.lane);
            }
            if (exchange.isOnItsThread()) {
                DiskEvents.watchOnThisThread();
            }
            group.cold.fetch(group.lane == ReadTier.DISK ? exchange::resume : mayBlock, then);
        }

        private void end(ReadGroup group, Runnable done) {
            try {
                if (load != null) {
                    load.waitedForDisk();
                }
                if (group.cold.diskReads() > 0) {
                    meters.cold.increment();
                    meters.coldKeys.increment(group.cold.diskReads());
                }
                ReadService.this.answer(group, loop.nowMs());
            } catch (RuntimeException | Error e) {
                exchange.fail(TarnException.from(e));
            } finally {
                clear(group, done);
                asideReads.release(datasetId, charge);
            }
        }

        private void clear(ReadGroup group, Runnable done) {
            boolean small = heapBytes(group.lookups.count()) + group.lookups.buffer().length <= SPARE_HEAP_BYTES;
            group.cold.release();
            group.clear();
            if (small) {
                spareGroups.offerFirst(group);
            }
            done.run();
        }
    }
}
