package dev.tarn.bench.peers;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The network threads of one store's readers. Both stores' are placed and driven alike. */
final class ReaderThreads {
    private final List<EventLoop> loops = new ArrayList<>();
    private final @Nullable Wire wire;

    /** @param wire null for loopback */
    ReaderThreads(@Nullable Wire wire) {
        this.wire = wire;
    }

    /** Sockets that the loop opens from now on are at the readers' end of the wire. */
    void add(EventLoop loop) {
        loops.add(loop);
        if (wire != null) {
            loop.submit(wire::enterReadersEnd).syncUninterruptibly();
        }
    }

    /** Runs work that opens sockets on its own thread, at the readers' end of the wire. */
    <T> T connect(Supplier<T> work) {
        return wire == null ? work.get() : wire.atReadersEnd(work);
    }

    /** Keeps each thread from sleeping, by a timer that is always due, until the results are cancelled. */
    List<Future<?>> poll() {
        return loops.stream()
                .<Future<?>>map(loop -> loop.scheduleWithFixedDelay(() -> {}, 0, 1, TimeUnit.NANOSECONDS))
                .toList();
    }

    /** Gives each thread one of the CPUs. */
    void pinTo(List<Integer> cpus) {
        for (int i = 0; i < loops.size(); i++) {
            List<Integer> own = List.of(cpus.get(i));
            loops.get(i).submit(() -> Linux.pinThisThread(own)).syncUninterruptibly();
        }
    }
}
