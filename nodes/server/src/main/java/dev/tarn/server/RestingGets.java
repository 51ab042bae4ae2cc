package dev.tarn.server;

import com.google.common.base.Suppliers;
import com.google.common.collect.Comparators;
import dev.tarn.net.Turns;
import dev.tarn.protocol.get.GetService;
import dev.tarn.protocol.get.Rests;
import dev.tarn.protocol.get.Rests.Waiting;
import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.FastThreadLocal;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Has each network thread take its {@link Rests} between gets. */
final class RestingGets {
    private RestingGets() {}

    static GetService between(GetService reads, BooleanSupplier queueAtDisk) {
        Supplier<Waiting> waiting = Suppliers.memoizeWithExpiration(
                () -> neediest(KernelThread.all()), Duration.ofNanos(Rests.WINDOW_NANOS / 2));
        List<Rests> all = new CopyOnWriteArrayList<>();
        int cores = Runtime.getRuntime().availableProcessors();
        FastThreadLocal<Rests> ofThread = new FastThreadLocal<>() {
            @Override
            protected Rests initialValue() {
                Rests rests =
                        new Rests(waiting, all, cores, Turns.ofThisThread().nowNanos());
                all.add(rests);
                return rests;
            }
        };
        return new GetService() {
            @Override
            public void serve(ByteBuf request, Exchange exchange) {
                Turns turns = Turns.ofThisThread();
                LockSupport.parkNanos(ofThread.get()
                        .dueNanos(turns.nowNanos(), turns.workedNanos(), turns.cutoff(), queueAtDisk.getAsBoolean()));
                reads.serve(request, exchange);
            }

            @Override
            public void flush() {
                reads.flush();
            }
        };
    }

    static Waiting neediest(List<KernelThread> threads) {
        return threads.stream()
                .filter(KernelThread::isWaitingSpare)
                .map(thread -> thread.isOptimisingCompiler() ? Waiting.COMPILER : Waiting.SPARE_WORK)
                .reduce(Waiting.NONE, Comparators::max);
    }
}
