package dev.tarn.bench.peers;

import dev.tarn.bench.Target;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Gives each of a target's readers one CPU, for the thread that sends its reads and the one that takes the answers. */
final class PinnedReaders implements Target {
    private static final ThreadLocal<Boolean> PINNED = ThreadLocal.withInitial(() -> false);

    private final Target target;
    private final List<Pinned> readers;

    /** @param answersToo false if the threads that take the answers have CPUs of their own */
    PinnedReaders(Target target, List<Integer> cpus, boolean answersToo) {
        this.target = target;
        readers = IntStream.range(0, target.readers().size())
                .mapToObj(i -> new Pinned(target.readers().get(i), cpus.get(i % cpus.size()), answersToo))
                .toList();
    }

    @Override
    public List<? extends Reader> readers() {
        return readers;
    }

    @Override
    public CompletableFuture<?> write(byte[] key, byte[] value) {
        return target.write(key, value);
    }

    @Override
    public long serverCpuNanos() {
        return target.serverCpuNanos();
    }

    @Override
    public boolean holdsCorpus() {
        return target.holdsCorpus();
    }

    @Override
    public boolean isRight(long[] numbers, Answer answer) {
        return target.isRight(numbers, answer);
    }

    private record Pinned(Reader reader, int cpu, boolean answersToo) implements Reader {
        @Override
        public CompletableFuture<Answer> read(List<byte[]> keys) {
            pin();
            return answersToo ? reader.read(keys).whenComplete((_, _) -> pin()) : reader.read(keys);
        }

        @Override
        public void startSession() {
            reader.startSession();
        }

        private void pin() {
            if (!PINNED.get()) {
                PINNED.set(true);
                Linux.pinThisThread(List.of(cpu));
            }
        }
    }
}
