package dev.tarn.server;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tarn.log.memory.VirtualLoop;
import dev.tarn.proto.Reply;
import dev.tarn.proto.StreamReply;
import dev.tarn.server.replication.EmbeddedBudgets;
import dev.tarn.server.work.Budget.Load;
import dev.tarn.server.work.Budget.Use;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Readers that ask again as soon as they have an answer, and always find news. */
class EmbeddedBudgetsTest {
    private static final int MIB = 1 << 20;

    private final VirtualLoop loop = new VirtualLoop();
    private final EmbeddedBudgets budgets = new EmbeddedBudgets(loop, false, MIB);
    private final Meter feeds = new Meter();
    private final Meter copies = new Meter();
    private Load load = Load.IDLE;
    private boolean clusterCopying;

    private final class Meter {
        long replies;
        long bytes;
        long rationed;

        void ask(Supplier<CompletableFuture<Reply>> call) {
            call.get().whenComplete((reply, failure) -> {
                replies += failure == null ? 1 : 0;
                bytes += failure == null ? reply.getSerializedSize() : 0;
                rationed += failure != null || reply.getStreamReply().getRationed() ? 1 : 0;
                loop.execute(() -> ask(call));
            });
        }
    }

    @Test
    void aLoneReaderIsNotHeldBack() {
        load = Load.BUSY;
        follow(1, 1_000);
        settleAndRunASecond();
        assertThat(feeds.replies).isGreaterThan(900);
        assertThat(feeds.rationed).isZero();
    }

    @Test
    void aThousandReadersGetFewReplies() {
        follow(1_000, 1_000);
        settleAndRunASecond();
        assertThat(feeds.replies).isBetween(1_000L, 2_500L);
        assertThat(feeds.rationed).isZero();
    }

    @Test
    void whileReadsSufferAThousandReadersShareTheFloorsAndAreToldSo() {
        load = Load.SUFFERING;
        follow(1_000, 100_000);
        copy(1_000);
        settleAndRunASecond();
        assertThat(feeds.bytes).isBetween(3L * MIB, 5L * MIB);
        assertThat(copies.bytes).isBetween(14L * MIB, 18L * MIB);
        assertThat(feeds.rationed).isGreaterThanOrEqualTo(feeds.replies);
    }

    @Test
    void theirCopiesGiveWayToAPushAndTheirFeedsDont() {
        follow(100, 100_000);
        copy(1_000);
        settleAndRunASecond();
        assertThat(copies.bytes).isGreaterThan(1_000L * MIB);
        long feedBytes = feeds.bytes;
        clusterCopying = true;
        settleAndRunASecond();
        assertThat(copies.bytes).isBetween(14L * MIB, 18L * MIB);
        assertThat(feeds.bytes).isGreaterThan(feedBytes * 9 / 10);
    }

    private void follow(int readers, int chunkBytes) {
        Supplier<CompletableFuture<Reply>> step = step(chunkBytes);
        for (int i = 0; i < readers; i++) {
            feeds.ask(() -> budgets.poll(1, completedFuture(true), step));
        }
    }

    private void copy(int readers) {
        Supplier<CompletableFuture<Reply>> step = step(MIB);
        for (int i = 0; i < readers; i++) {
            copies.ask(() -> budgets.copy(Use.REBUILD, 1, step));
        }
    }

    /** It takes a millisecond. */
    private Supplier<CompletableFuture<Reply>> step(int bytes) {
        Reply reply = Reply.newBuilder()
                .setStreamReply(StreamReply.newBuilder().setChunk(ByteString.copyFrom(new byte[bytes])))
                .build();
        return () -> {
            CompletableFuture<Reply> done = new CompletableFuture<>();
            loop.schedule(1, () -> done.complete(reply));
            return done;
        };
    }

    private void settleAndRunASecond() {
        for (int half = -30; half < 2; half++) {
            if (half == 0) {
                feeds.replies = feeds.bytes = feeds.rationed = copies.bytes = 0;
            }
            loop.runFor(500);
            budgets.adjust(load, clusterCopying);
        }
    }
}
