package dev.tarn.net;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.Quantiles;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Four read threads in simulated time, where a get takes 0.1 ms. */
class LoopQueueTest {
    private static final long GET_NANOS = 100_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<LoopQueue> queues = new ArrayList<>();
    /** After any time that the queues see as they are made. */
    private final long startNanos = System.nanoTime() + 3_600_000_000_000L;

    private final List<ReadThread> threads =
            Stream.generate(ReadThread::new).limit(4).toList();
    private final List<Long> latencies = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({"9,0.85", "9,0.93", "18,0.85", "18,0.93", "200,0.93"})
    void connectionsThatDontDivideEvenlyLeaveNoThreadBehind(int connections, double load) {
        for (int i = 0; i < connections; i++) {
            threads.get(i % 4).callers.add(new Caller(GET_NANOS * connections / (4 * load)));
        }
        while (latencies.size() < 400_000) {
            Collections.min(threads, Comparator.comparingLong(thread -> thread.nowNanos))
                    .step();
        }
        assertThat(Quantiles.percentiles().index(99).compute(latencies) / 1e6).isLessThan(100);
    }

    private final class Caller {
        final LoopQueue.Part part = new LoopQueue.Part();
        final double gapNanos;
        long nextNanos = startNanos;

        Caller(double gapNanos) {
            this.gapNanos = gapNanos;
        }
    }

    private final class ReadThread {
        final LoopQueue queue = new LoopQueue(null, queues);
        final Turns turns = new Turns();
        final List<Caller> callers = new ArrayList<>();
        final List<Caller> ready = new ArrayList<>();
        long nowNanos = startNanos;
        boolean answering;

        ReadThread() {
            queues.add(queue);
        }

        void step() {
            if (answering) {
                finish(ready.remove(0));
            }
            answering = !ready.isEmpty();
            if (answering) {
                answer(ready.get(0));
                return;
            }
            callers.stream().filter(caller -> caller.nextNanos <= nowNanos).forEach(ready::add);
            nowNanos += ready.isEmpty() ? GET_NANOS / 5 : 0;
        }

        private void answer(Caller caller) {
            List<Long> sent = new ArrayList<>();
            for (;
                    caller.nextNanos <= nowNanos;
                    caller.nextNanos += (long) (random.nextExponential() * caller.gapNanos)) {
                sent.add(caller.nextNanos);
                turns.onGet(task -> {}, nowNanos);
                queue.onGet(caller.part, turns.waitedNanos(), nowNanos);
            }
            nowNanos += sent.size() * GET_NANOS;
            sent.forEach(sentNanos -> latencies.add(nowNanos - sentNanos));
        }

        private void finish(Caller caller) {
            if (ready.isEmpty()) {
                turns.end(nowNanos);
            }
            LoopQueue better = queue.betterFor(caller.part, turns.workedNanos(nowNanos), nowNanos);
            if (better != null) {
                callers.remove(caller);
                threads.get(queues.indexOf(better)).callers.add(caller);
            }
        }
    }
}
