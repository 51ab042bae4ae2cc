package dev.tarn.server.read;

import static java.util.Objects.requireNonNullElseGet;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.GetService;
import dev.tarn.protocol.get.ShedException;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.runtime.ThreadRank;
import dev.tarn.server.replica.Catalog;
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

    private final Loop loop;
    private final AsideReads asideReads;
    private final ReadMeters meters;
    private final Quotas quotas = new Quotas();
    private final DerivedValues derived = new DerivedValues();
    private final WaitingReads waiting;
    private final FastThreadLocal<ReadGroup> groups;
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
        asideReads = new AsideReads(mayBlock, Runtime.getRuntime().maxMemory());
        meters = new ReadMeters(registry);
        waiting = new WaitingReads(catalog, loop);
        this.mayBlock = mayBlock;
        newGroup = () -> new ReadGroup(catalog, derived, new Admission(quotas, meters, loop));
        groups = perThread(newGroup);
    }

    private static FastThreadLocal<ReadGroup> perThread(Supplier<ReadGroup> create) {
        return new FastThreadLocal<>() {
            @Override
            protected ReadGroup initialValue() {
                return create.get();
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
        groups.remove();
    }

    long keysRead() {
        return meters.keysRead();
    }

    @Override
    public void serve(ByteBuf request, Exchange exchange) {
        ReadGroup group = groups.get();
        boolean alone = !ReadGroup.isBatchable(request);
        if (alone) {
            flush();
        }
        if (group.size() == 0) {
            group.startNanos = meters.nanoTime();
            group.startMs = loop.nowMs();
        }
        join(group, request, exchange);
        if (alone || group.isFull()) {
            flush();
        }
    }

    /** For an application's own thread, which would keep a group of its own, and all behind it, for as long as it lives. */
    public void serveAlone(ByteBuf request, Exchange exchange) {
        ReadGroup group = requireNonNullElseGet(loneGroups.pollFirst(), newGroup);
        group.startNanos = meters.nanoTime();
        group.startMs = loop.nowMs();
        join(group, request, exchange);
        flush(group);
        loneGroups.offerFirst(group);
    }

    private void join(ReadGroup group, ByteBuf request, Exchange exchange) {
        BatchRead read = group.add();
        int firstKey = group.lookups.count();
        try {
            read.parse(request, exchange);
            read.pass(group.admission, group.startMs);
            read.admit(group.startMs);
            if (!setAside(read, group.startNanos)) {
                return;
            }
        } catch (RuntimeException e) {
            exchange.fail(TarnException.from(e));
        }
        group.lookups.removeFrom(firstKey);
        group.remove(group.size() - 1);
    }

    @Override
    public void flush() {
        flush(groups.get());
    }

    private void flush(ReadGroup group) {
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
    private boolean setAside(BatchRead read, long startNanos) {
        if (read.isAhead() && read.waitMs() > 0) {
            Aside aside = new Aside(read);
            waiting.add(
                    read.awaited(),
                    Math.min(read.waitMs(), MAX_WAIT_MS),
                    () -> aside.answer(ReadTier.WAITING, meters.nanoTime()));
        } else if (read.isCold()) {
            postpone(read, read.hasColdIndex() ? ReadTier.WAITING : ReadTier.DISK, startNanos);
        } else {
            return false;
        }
        return true;
    }

    private void postpone(BatchRead read, ReadTier lane, long startNanos) {
        try {
            new Aside(read).answer(lane, startNanos);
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
            if (reply(read, group.startNanos, nowMs)) {
                requests++;
                keys += read.keys();
                bytes += read.replyBytes();
            }
        }
        if (requests > 0) {
            long nanos = meters.record(requests, keys, bytes, group.startNanos);
            for (int member = 0; member < group.size(); member++) {
                group.get(member).count(nanos, group.startNanos + member);
            }
        }
    }

    /** False if the read failed, or was set aside. */
    private boolean reply(BatchRead read, long startNanos, long nowMs) {
        try {
            ByteBuf reply = read.answer(nowMs);
            quotas.charge(read.dataset(), read.isHandover() ? 0 : read.keys(), read.replyBytes());
            read.exchange().reply(reply);
            return true;
        } catch (Postponed e) {
            postpone(read, e.lane, startNanos);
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
        private final long deadlineMs;
        private final long charge;
        private final int priority;
        private final int timeoutMs;
        private final long queuedNanos = loop.nowNanos();
        private @Nullable LoadReport load;

        Aside(BatchRead read) {
            request = read.withdraw();
            exchange = read.exchange();
            load = read.load;
            datasetId = read.dataset().getId();
            priority = read.priority();
            timeoutMs = read.timeoutMs();
            deadlineMs = loop.nowMs() + timeoutMs;
            charge = (long) request.readableBytes() + ASIDE_OVERHEAD_BYTES;
            if (!asideReads.reserve(datasetId, charge)) {
                throw shed("Too many reads of the dataset are waiting");
            }
        }

        void answer(ReadTier lane, long startNanos) {
            AsideReads.Read read = done -> {
                ReadGroup group = requireNonNullElseGet(spareGroups.pollFirst(), newGroup);
                group.startNanos = startNanos;
                group.lane = lane;
                try {
                    Runnable end = () -> end(group, done);
                    fetch(group, lane == ReadTier.DISK ? admitToDisk(end) : end);
                } catch (Postponed e) {
                    clear(group, done);
                    answer(e.lane, startNanos);
                } catch (RuntimeException | Error e) {
                    exchange.fail(TarnException.from(e));
                    clear(group, done);
                    asideReads.release(datasetId, charge);
                }
            };
            if (lane == ReadTier.DISK) {
                asideReads.runAtDisk(datasetId, exchange.isOnItsThread() ? exchange::resume : mayBlock, read);
            } else {
                asideReads.run(datasetId, lane, read);
            }
        }

        /** Throws if the read is shed. Otherwise returns the task, which now also counts the disk's time. */
        private Runnable admitToDisk(Runnable fetched) {
            DiskAdmission disk = asideReads.diskOf(datasetId);
            long nowNanos = loop.nowNanos();
            try {
                load = disk.admit(priority, timeoutMs, load, nowNanos - queuedNanos, nowNanos);
            } catch (ShedException e) {
                meters.shed.increment();
                throw e;
            }
            return () -> {
                fetched.run();
                disk.onFetched(loop.nowNanos() - nowNanos);
            };
        }

        private void fetch(ReadGroup group, Runnable then) {
            if (loop.nowMs() > deadlineMs) {
                throw shed("The read's time ran out while it waited");
            }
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
            group.cold.release();
            group.clear();
            spareGroups.offerFirst(group);
            done.run();
        }
    }
}
