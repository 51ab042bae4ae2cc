package dev.tarn.server.replication;

import dev.tarn.proto.Call;
import dev.tarn.proto.FetchStream;
import dev.tarn.proto.PollStreams;
import dev.tarn.proto.Reply;
import dev.tarn.proto.StreamReply;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.runtime.Recycler;
import dev.tarn.protocol.runtime.Transport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets all the replicas that follow one server share one poll. Each poll names every position anew, so the leader keeps
 * nothing between polls, and a lost or late reply is as harmless as with a poll for each. It lives on the loop.
 *
 * <p>A poll usually brings freshness each second. While all of a link's followers have that from elsewhere ({@link Vouching}),
 * it rests: its poll waits long, and only for records. As soon as one of them doesn't, the link is roused. It gives that poll
 * up, and asks for an answer at once.
 */
public final class LeaderLinks {
    /** How long a poll waits for the followers that are still storing their last chunk. */
    private static final long STRAGGLER_MS = 15;

    /** Keeps a poll, and the turn of the loop that answers it, small. */
    private static final int MOST_STREAMS = 1024;

    /** No longer than a leader waits before it asks other copies. */
    private static final long PROOF_PATIENCE_MS = 150;

    private final Loop loop;
    private final Transport transport;
    private final BooleanSupplier logIsNoBetter;
    private final Map<String, Link> links = new HashMap<>();
    private final Set<Vouching> expected = new LinkedHashSet<>();
    private Loop.Timer proofsDue = () -> {};

    /** A replica's end of a link. No method may throw. */
    interface Follower {
        FetchStream.Builder request();

        /** Whether it stays fresh without its leader. When that ends, it must {@linkplain Link#rouse rouse} the link. */
        boolean mayRest();

        /**
         * Takes its part of a reply.
         *
         * @param sentMs from before the request was made
         * @param doneWithBytes may be run once, on the loop, after which the reply's chunk is overwritten
         */
        void answered(StreamReply reply, long sentMs, Runnable doneWithBytes);

        void refused(TarnException failure);
    }

    /** @param logIsNoBetter whether followers would gain nothing by leaving a slow leader, so that polls wait longer */
    public LeaderLinks(Loop loop, Transport transport, BooleanSupplier logIsNoBetter) {
        this.logIsNoBetter = logIsNoBetter;
        this.loop = loop;
        this.transport = transport;
    }

    /** Ends the vouching unless its proof comes soon. All of a beat's questions share one timer, which seldom fires. */
    void expectProof(Vouching vouching) {
        if (expected.isEmpty()) {
            proofsDue =
                    loop.schedule(PROOF_PATIENCE_MS, () -> List.copyOf(expected).forEach(Vouching::end));
        }
        expected.add(vouching);
    }

    void stopExpecting(Vouching vouching) {
        if (expected.remove(vouching) && expected.isEmpty()) {
            proofsDue.cancel();
        }
    }

    int count() {
        return links.size();
    }

    Link join(String address, Follower follower) {
        Link link = links.computeIfAbsent(address, Link::new);
        link.members.add(follower);
        return link;
    }

    /** Receives a large reply, and is recycled once each follower has run it. After any failure it is left to the collector. */
    private static final class ReplyArray implements Runnable {
        final byte[] array;
        private int users;

        ReplyArray(int lastBytes, int users) {
            this.users = users;
            array = Recycler.ARRAYS.take(
                    lastBytes < Recycler.SMALLEST_BYTES ? 0 : lastBytes + Math.min(lastBytes, 1 << 20));
        }

        @Override
        public void run() {
            if (--users == 0) {
                Recycler.ARRAYS.giveBack(array, array.length);
            }
        }
    }

    final class Link {
        private final String address;
        private final Set<Follower> members = new LinkedHashSet<>();

        /** In the order in which they became ready, so those that a full reply left out come first. */
        private final Set<Follower> ready = new LinkedHashSet<>();

        private Loop.@Nullable Timer stragglers;

        /** Of the chunks in the last reply, or -1 before the first. */
        private int lastBytes = -1;

        /** The followers in the poll that rests, if one does. Only a reply to that very list counts. */
        private @Nullable List<Follower> resting;

        private boolean roused;

        private Link(String address) {
            this.address = address;
        }

        /** Puts the follower into the next poll. */
        void poll(Follower follower) {

            ready.add(follower);
            // Otherwise the followers would stay in separate polls.
            endRest();
            if (ready.size() >= Math.min(members.size(), MOST_STREAMS)) {
                send();
            } else if (stragglers == null) {
                stragglers = loop.schedule(STRAGGLER_MS, this::send);
            }
        }

        /** Whether its last reply had no records. */
        boolean isQuiet() {
            return lastBytes == 0;
        }

        void rouse() {
            if (resting != null) {
                endRest();
                roused = true;
                send();
            }
        }

        private void endRest() {
            if (resting != null) {
                resting.stream().filter(members::contains).forEach(ready::add);
                resting = null;
            }
        }

        void leave(Follower follower) {
            ready.remove(follower);
            if (members.remove(follower) && members.isEmpty()) {
                links.remove(address);
            }
        }

        private void send() {
            if (stragglers != null) {
                stragglers.cancel();
                stragglers = null;
            }
            boolean atOnce = roused;
            roused = false;
            if (ready.isEmpty()) {
                return;
            }
            List<Follower> asking = new ArrayList<>(ready);
            ready.clear();
            long sentMs = loop.nowMs();
            boolean rests = !atOnce
                    && asking.size() == members.size()
                    && asking.stream().allMatch(Follower::mayRest);
            resting = rests ? asking : null;
            int waitMs = atOnce
                    ? 0
                    : rests ? Timing.RESTING_POLL_WAIT_MS : isQuiet() ? Timing.QUIET_POLL_WAIT_MS : Timing.POLL_WAIT_MS;
            long timeoutMs =
                    waitMs == Timing.POLL_WAIT_MS ? Timing.POLL_TIMEOUT_MS : waitMs + Timing.ROUSING_POLL_TIMEOUT_MS;
            boolean patient = logIsNoBetter.getAsBoolean();
            ReplyArray room = new ReplyArray(rests ? 0 : lastBytes, asking.size());
            PollStreams.Builder poll = PollStreams.newBuilder().setWaitMs(waitMs);
            for (Follower follower : asking) {
                // No leader is fresher than a follower with such a lag.
                poll.addStreams(rests ? follower.request().setLagMs(-waitMs) : follower.request());
            }
            transport
                    .call(
                            address,
                            Call.newBuilder().setPollStreams(poll).build(),
                            timeoutMs + (patient ? Timing.STALL_PATIENCE_MS : 0),
                            room.array)
                    .whenComplete((reply, failure) -> loop.execute(() -> {
                        if (rests && !endsRest(asking)) {
                            return;
                        }
                        if (failure == null) {
                            answered(asking, reply.getStreamReplies().getRepliesList(), sentMs, room);
                        } else if (!patient && logIsNoBetter.getAsBoolean()) {
                            asking.stream().filter(members::contains).forEach(this::poll);
                        } else {
                            failed(asking, TarnException.from(failure));
                        }
                    }));
        }

        /** Returns false for a poll that has been given up. */
        @SuppressWarnings("ReferenceEquality")
        private boolean endsRest(List<Follower> asking) {
            boolean current = resting == asking;
            resting = current ? null : resting;
            return current;
        }

        private void answered(List<Follower> asking, List<Reply> replies, long sentMs, ReplyArray room) {
            if (replies.size() != asking.size()) {
                failed(
                        asking,
                        new TarnException(ErrorCode.UNAVAILABLE, "It answered for other streams than it was asked"));
                return;
            }
            lastBytes = 0;
            for (Reply reply : replies) {
                lastBytes += reply.getStreamReply().getChunk().size();
            }
            for (int i = 0; i < asking.size(); i++) {
                Reply reply = replies.get(i);
                if (reply.hasFailure()) {
                    asking.get(i)
                            .refused(TarnException.remote(
                                    ErrorCode.UNAVAILABLE, reply.getFailure().getMessage()));
                } else {
                    asking.get(i).answered(reply.getStreamReply(), sentMs, room);
                }
            }
        }

        private void failed(List<Follower> asking, TarnException failure) {
            asking.forEach(follower -> follower.refused(failure));
        }
    }
}
