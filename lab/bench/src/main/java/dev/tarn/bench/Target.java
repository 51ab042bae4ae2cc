package dev.tarn.bench;

import dev.tarn.client.ValueViews;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A store under load, already holding a {@link Corpus}. */
public interface Target {
    /** Each is driven by a thread of its own. */
    List<? extends Reader> readers();

    CompletableFuture<?> write(byte[] key, byte[] value);

    /** The CPU time that the store's serving processes have used; 0 if they run elsewhere. */
    long serverCpuNanos();

    /** The same store, read through other readers. */
    default Target readBy(List<? extends Reader> others) {
        return new ReadBy(others, this);
    }

    record ReadBy(List<? extends Reader> readers, Target whole) implements Target {
        @Override
        public CompletableFuture<?> write(byte[] key, byte[] value) {
            return whole.write(key, value);
        }

        @Override
        public long serverCpuNanos() {
            return whole.serverCpuNanos();
        }
    }

    /** Blocks until its readers have the first version, which the servers have. */
    default void awaitVersion(long version) {}

    /** If so, a driver spins until each read is due, since waking a thread takes longer than the read. */
    default boolean readsInCallersThread() {
        return false;
    }

    /** If not, {@link #isRight} checks its answers. */
    default boolean holdsCorpus() {
        return true;
    }

    default boolean isRight(long[] numbers, Answer answer) {
        return true;
    }

    interface Reader {
        CompletableFuture<Answer> read(List<byte[]> keys);

        /** Later reads belong to a new session. */
        default void startSession() {}
    }

    /** It has views in place of the values, where those stay in the reply's buffer. */
    record Answer(
            List<byte @Nullable []> values,
            long version,
            long lagMs,
            @Nullable ValueViews views) {
        private static final ThreadLocal<ByteBuffer> COPIES = ThreadLocal.withInitial(() -> ByteBuffer.allocate(0));

        public Answer(List<byte @Nullable []> values, long version, long lagMs) {
            this(values, version, lagMs, null);
        }

        /** A dependent stage would wrap each refusal in an exception with a stack trace, which costs more than the read. */
        public static CompletableFuture<Answer> when(CompletableFuture<ValueViews> read) {
            CompletableFuture<Answer> answer = new CompletableFuture<>();
            var _ = read.handle((views, failure) ->
                    failure == null ? answer.complete(of(views)) : answer.completeExceptionally(failure));
            return answer;
        }

        public static Answer of(ValueViews views) {
            return new Answer(List.of(), views.version(), views.lagMs(), views);
        }

        int size() {
            return views == null ? values.size() : views.size();
        }

        /** The thread's next call overwrites it. */
        @Nullable
        public ByteBuffer value(int index) {
            if (views != null) {
                ByteBuffer copy = COPIES.get();
                if (copy.capacity() < views.length(index)) {
                    copy = ByteBuffer.allocate(2 * views.length(index));
                    COPIES.set(copy);
                }
                return views.copyTo(index, copy.clear()) ? copy.flip() : null;
            }
            byte[] value = values.get(index);
            return value == null ? null : ByteBuffer.wrap(value);
        }

        void close() {
            if (views != null) {
                views.close();
            }
        }
    }
}
