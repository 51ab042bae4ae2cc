package dev.tarn.server.read;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.GetService;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.server.replica.Catalog;
import dev.tarn.store.ExcerptTable;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Answers batch-gets. Nearly all are answered on the network thread that received them. One that must wait, for a
 * replica to reach its session or for the disk, is set aside so that it holds up no other.
 */
public final class ReadService implements GetService {
    private static final int MAX_WAIT_MS = 1000;
    private static final int DISK_THREADS = 16;
    /** Each request set aside is charged its size and this much more. */
    private static final int ASIDE_OVERHEAD_BYTES = 2048;

    private static final long MAX_ASIDE_BYTES = 8 << 20;

    private final Loop loop;
    private final Executor mayBlock;
    private final ReadMeters meters;
    private final Quotas quotas = new Quotas();
    private final Residency residency = new Residency();
    private final ExcerptTable excerptTable = new ExcerptTable();
    private final WaitingReads waiting;
    private final FastThreadLocal<BatchRead> reads;
    private final AtomicLong asideBytes = new AtomicLong();

    public ReadService(Catalog catalog, Loop loop, MeterRegistry registry) {
        this(
                catalog,
                loop,
                Executors.newFixedThreadPool(DISK_THREADS, new DefaultThreadFactory("tarn-cold-read", true)),
                registry);
    }

    /** @param mayBlock runs the reads that were set aside */
    public ReadService(Catalog catalog, Loop loop, Executor mayBlock, MeterRegistry registry) {
        this.loop = loop;
        this.mayBlock = mayBlock;
        meters = new ReadMeters(registry);
        waiting = new WaitingReads(catalog, loop);
        MathChoice math = new MathChoice(loop, mayBlock, meters::nanoTime);
        reads = new FastThreadLocal<>() {
            @Override
            protected BatchRead initialValue() {
                return new BatchRead(catalog, loop, excerptTable, math);
            }
        };
    }

    /** Of the last second or two, waits for the disk included; 0 when idle. */
    public long p99Micros() {
        return meters.p99Micros();
    }

    @Override
    public void serve(ByteBuf request, Exchange exchange) {
        long startNanos = meters.nanoTime();
        long nowMs = loop.nowMs();
        BatchRead read = reads.get();
        try {
            read.parse(request);
            if (!quotas.admit(read.dataset(), nowMs)) {
                throw shed("The dataset is over its read quota");
            }
            read.locate();
            if (read.isAhead() && read.waitMs() > 0) {
                Aside aside = new Aside(request, exchange);
                long waitMs = Math.min(read.waitMs(), MAX_WAIT_MS);
                waiting.add(read.awaited(), waitMs, () -> aside.answer(meters.nanoTime()));
            } else if (residency.needsDisk(read.lookups(), read.located(), nowMs)) {
                meters.cold.increment();
                new Aside(request, exchange).answer(startNanos);
            } else {
                answer(read, exchange, startNanos);
            }
        } catch (TarnException e) {
            exchange.fail(e);
        } finally {
            read.clear();
        }
    }

    private void answer(BatchRead read, Exchange exchange, long startNanos) {
        ByteBuf reply = read.answer(exchange);
        quotas.charge(read.dataset(), read.keys(), read.replyBytes());
        meters.record(read.keys(), read.replyBytes(), startNanos);
        exchange.reply(reply);
    }

    private TarnException shed(String cause) {
        meters.shed.increment();
        return TarnException.remote(ErrorCode.OVERLOADED, cause);
    }

    /** A copy of a request that outlives its network buffer. */
    private final class Aside {
        private final ByteBuf request;
        private final Exchange exchange;
        private final long charge;

        Aside(ByteBuf original, Exchange exchange) {
            charge = (long) original.readableBytes() + ASIDE_OVERHEAD_BYTES;
            if (asideBytes.getAndAdd(charge) > MAX_ASIDE_BYTES) {
                asideBytes.addAndGet(-charge);
                throw shed("Too many reads are waiting");
            }
            this.request = Unpooled.copiedBuffer(original);
            this.exchange = exchange;
        }

        void answer(long startNanos) {
            mayBlock.execute(() -> {
                BatchRead read = reads.get();
                try {
                    read.parse(request);
                    read.locate();
                    meters.coldKeys.increment(read.startLoading());
                    ReadService.this.answer(read, exchange, startNanos);
                } catch (RuntimeException e) {
                    exchange.fail(TarnException.from(e));
                } finally {
                    read.clear();
                    asideBytes.addAndGet(-charge);
                }
            });
        }
    }
}
