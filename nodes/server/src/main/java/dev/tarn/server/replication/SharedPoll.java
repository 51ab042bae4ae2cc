package dev.tarn.server.replication;

import dev.tarn.proto.Failure;
import dev.tarn.proto.FetchStream;
import dev.tarn.proto.PollStreams;
import dev.tarn.proto.Reply;
import dev.tarn.proto.StreamReplies;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.server.host.HostedReplica;
import dev.tarn.store.stream.StreamChunk;
import dev.tarn.store.stream.StreamStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The leader's side of one poll of {@link LeaderLinks}. It is held until any of its streams has news, and then answers for all
 * of them. A stream that fails does so alone. It lives on the loop.
 */
final class SharedPoll {
    /** Less than this is no reason to answer, or each region's proof of one end would cost a reply. */
    private static final long FRESHER_BY_MS = LogReader.HEARTBEAT_MS / 2;

    private final ReplicationServer server;
    private final Loop loop;
    private final PollStreams poll;
    private final long arrivedMs;
    private final List<Watch> watches = new ArrayList<>();
    private final CompletableFuture<Boolean> news = new CompletableFuture<>();

    /** The bytes left in the reply. A stream that finds none is only told where the leader stands, and asks again. */
    private final AtomicLong room;

    SharedPoll(ReplicationServer server, Loop loop, PollStreams poll, long arrivedMs, long replyBytes) {
        this.server = server;
        this.loop = loop;
        this.poll = poll;
        this.arrivedMs = arrivedMs;
        room = new AtomicLong(replyBytes);
    }

    CompletableFuture<Reply> run() {
        for (int i = 0; i < poll.getStreamsCount() && !news.isDone(); i++) {
            watch(poll.getStreams(i));
        }
        Loop.Timer timer =
                loop.schedule(Math.clamp(poll.getWaitMs(), 0, Timing.RESTING_POLL_WAIT_MS), () -> news.complete(false));
        // In a later turn, so that the streams which move on together are answered together.
        return news.thenComposeAsync(
                _ -> {
                    timer.cancel();
                    watches.forEach(watch -> watch.replica.waiters().unwatch(watch));
                    return answerAll();
                },
                loop);
    }

    private void watch(FetchStream fetch) {
        try {
            Watch watch = new Watch(server.source(fetch), fetch);
            watch.replica.waiters().watch(watch);
            watches.add(watch);
            watch.run();
        } catch (TarnException refusal) {
            news.complete(true);
        }
    }

    private CompletableFuture<Reply> answerAll() {
        Reply[] replies = new Reply[poll.getStreamsCount()];
        List<CompletableFuture<?>> reads = new ArrayList<>();
        for (int i = 0; i < replies.length; i++) {
            FetchStream fetch = poll.getStreams(i);
            try {
                HostedReplica replica = server.source(fetch);
                boolean due = fetch.getFrom() < replica.position() && room.get() > 0;
                StreamChunk recent = due ? takeRecent(replica, fetch) : null;
                if (due && recent == null) {
                    int place = i;
                    reads.add(read(replica, fetch).thenAccept(reply -> replies[place] = reply));
                } else {
                    replies[i] = ReplicationServer.chunkReply(replica, recent, arrivedMs);
                }
            } catch (TarnException refusal) {
                replies[i] = refusal(refusal);
            }
        }
        return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> Reply.newBuilder()
                        .setStreamReplies(StreamReplies.newBuilder().addAllReplies(List.of(replies)))
                        .build());
    }

    private @Nullable StreamChunk takeRecent(HostedReplica replica, FetchStream fetch) {
        StreamChunk chunk =
                replica.owner().recentChunks().take(replica.stream(), fetch.getFrom(), server.liveBytes(fetch));
        room.addAndGet(chunk == null ? 0 : -chunk.size());
        return chunk;
    }

    private CompletableFuture<Reply> read(HostedReplica replica, FetchStream fetch) {
        StreamStore store = replica.stream();
        int wanted = server.liveBytes(fetch);
        return replica.jobs()
                .useLive(replica.activity(), 0, () -> {
                    // One at a time, or reads that start together could all find room, and make the reply too large to
                    // send.
                    synchronized (this) {
                        StreamChunk chunk = room.get() > 0 ? store.readChunk(fetch.getFrom(), wanted) : null;
                        room.addAndGet(chunk == null ? 0 : -chunk.size());
                        return Optional.ofNullable(chunk);
                    }
                })
                .thenApply(chunk -> ReplicationServer.chunkReply(replica, chunk.orElse(null), arrivedMs))
                .exceptionally(SharedPoll::refusal);
    }

    private static Reply refusal(Throwable cause) {
        TarnException failure = TarnException.from(cause);
        return Reply.newBuilder()
                .setFailure(Failure.newBuilder().setCode(failure.code().name()).setMessage(failure.getMessage()))
                .build();
    }

    private final class Watch implements Runnable {
        private final HostedReplica replica;
        private final FetchStream fetch;

        Watch(HostedReplica replica, FetchStream fetch) {
            this.replica = replica;
            this.fetch = fetch;
        }

        @Override
        public void run() {
            if (replica.position() > fetch.getFrom()
                    || (poll.getWaitMs() > Timing.QUIET_POLL_WAIT_MS && isUnfit())
                    || replica.freshAsOfMs() > arrivedMs - fetch.getLagMs() + FRESHER_BY_MS) {
                news.complete(true);
            }
        }

        /** A follower that rests would hear of it only much later. */
        private boolean isUnfit() {
            return replica.halted() || replica.life().stopped() || replica.lagMs() > Timing.STALE_MS;
        }
    }
}
