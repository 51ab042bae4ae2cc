package dev.tarn.broker.kafka;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.ChannelBuilder;
import org.apache.kafka.common.network.ChannelMetadataRegistry;
import org.apache.kafka.common.network.ChannelState;
import org.apache.kafka.common.network.KafkaChannel;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.network.NetworkSend;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.network.TransferableChannel;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;

/**
 * One network thread's connections. Kafka's own selector keeps a connection for ten silent minutes, whatever it holds.
 * This one closes a connection that is stuck in a {@link Phase}, and makes room for each new one once it is full. Only
 * {@link #hangUp} may be called from other threads.
 */
final class GuardedSelector extends Selector {
    /** With how long a connection may stay in it without progress: while requests find room, and while they don't. */
    enum Phase {
        HANDSHAKE(10_000, 10_000),
        /** Its writer has given the request up by then. */
        AWAITING_ROOM(5_000, 5_000),
        RECEIVING(10_000, 2_000),
        REPLYING(30_000, 30_000),
        /** Between two requests, or while Kafka serves one. */
        RESTING(Long.MAX_VALUE, Long.MAX_VALUE);

        final long patienceMs;
        final long crowdedPatienceMs;

        Phase(long patienceMs, long crowdedPatienceMs) {
            this.patienceMs = patienceMs;
            this.crowdedPatienceMs = crowdedPatienceMs;
        }
    }

    /** How a follower's client id begins. Whoever else claims it can take only the followers' room. */
    static final String FOLLOWER = "ReplicaFetcherThread-";

    /** Fewer bytes than this are no progress, so that a trickle can't keep a large request's room. */
    private static final int STEP_BYTES = 16 << 10;

    private static final long SWEEP_MS = 250;
    private static final int CLIENT_ID_AT = 10;
    private static final int MESSAGES_PER_HANDSHAKE = 8;

    /** Where a connection stood when it was last seen to have moved. */
    private static final class Caller {
        boolean isFollower;
        Phase phase = Phase.RESTING;
        long requests;
        long sentBytes;
        long steps = -1;
        long sinceMs;
        long lastRequestMs;
    }

    private final Map<String, Caller> callers;
    private final RequestRoom room;
    private final int mostConnections;
    private final Time time;
    private final AtomicBoolean hangsUp = new AtomicBoolean();
    private final Deque<KafkaChannel> ungreeted = new ArrayDeque<>();
    private int lastMessages;
    private long sweptMs;

    GuardedSelector(
            ChannelBuilder channels,
            RequestRoom room,
            int mostConnections,
            int largestRequest,
            long idleMs,
            Time time) {
        this(new HashMap<>(), channels, room, mostConnections, largestRequest, idleMs, time);
    }

    private GuardedSelector(
            Map<String, Caller> callers,
            ChannelBuilder channels,
            RequestRoom room,
            int mostConnections,
            int largestRequest,
            long idleMs,
            Time time) {
        super(
                largestRequest,
                idleMs,
                NO_FAILED_AUTHENTICATION_DELAY,
                new Metrics(time),
                time,
                "socket-server",
                Map.of(),
                false,
                false,
                new Callers(channels, room, callers, time),
                room,
                new LogContext());
        this.callers = callers;
        this.room = room;
        this.mostConnections = mostConnections;
        this.time = time;
        sweptMs = nowMs(time);
    }

    private static long nowMs(Time time) {
        return TimeUnit.NANOSECONDS.toMillis(time.nanoseconds());
    }

    /** Soon closes all connections. */
    void hangUp() {
        hangsUp.set(true);
        wakeup();
    }

    /** A connection with TLS first waits for its handshake's turn. */
    @Override
    public void register(String id, SocketChannel socket) throws IOException {
        super.register(id, socket);
        KafkaChannel channel = channel(id);
        if (!channel.ready()) {
            channel.selectionKey().interestOps(0);
            ungreeted.add(channel);
        }
    }

    /**
     * A handshake costs as much as dozens of requests, so only a few begin between two turns of the other connections. The
     * newest go first. In a crowd the older ones' callers have given up, and serving those would leave time for nobody.
     */
    private void beginHandshakes() {
        int left = 1 + lastMessages / MESSAGES_PER_HANDSHAKE;
        while (left > 0 && !ungreeted.isEmpty()) {
            SelectionKey key = ungreeted.removeLast().selectionKey();
            if (key.isValid()) {
                key.interestOps(SelectionKey.OP_READ);
                left--;
            }
        }
    }

    /** It judges only after it has read and written, so that a pause of this process is held against no caller. */
    @Override
    public void poll(long timeoutMs) throws IOException {
        beginHandshakes();
        super.poll(ungreeted.isEmpty() ? timeoutMs : 0);
        lastMessages = completedReceives().size() + completedSends().size();
        long nowMs = nowMs(time);
        for (NetworkReceive request : completedReceives()) {
            Caller caller = requireNonNull(callers.get(request.source()));
            caller.isFollower = caller.requests++ == 0 ? isFromFollower(request.payload()) : caller.isFollower;
            caller.lastRequestMs = nowMs;
        }
        if (nowMs - sweptMs >= SWEEP_MS || callers.size() > mostConnections || hangsUp.get()) {
            sweptMs = nowMs;
            sweep(nowMs);
        }
    }

    private static boolean isFromFollower(ByteBuffer request) {
        ByteBuffer id = StandardCharsets.US_ASCII.encode(FOLLOWER);
        return request.limit() >= CLIENT_ID_AT + id.limit()
                && request.slice(CLIENT_ID_AT, id.limit()).equals(id);
    }

    @Override
    public void send(NetworkSend reply) {
        Caller caller = requireNonNull(callers.get(reply.destinationId()));
        super.send(new NetworkSend(reply.destinationId(), reply.send()) {
            @Override
            public long writeTo(TransferableChannel channel) throws IOException {
                long written = super.writeTo(channel);
                caller.sentBytes += written;
                return written;
            }
        });
    }

    private void sweep(long nowMs) {
        callers.keySet().removeIf(id -> channel(id) == null && closingChannel(id) == null);
        // Kafka has yet to act on these, and needs their connections for that.
        Set<String> busy = new HashSet<>();
        completedReceives().forEach(request -> busy.add(request.source()));
        completedSends().forEach(reply -> busy.add(reply.destinationId()));

        boolean all = hangsUp.getAndSet(false);
        boolean crowded = room.isOutOfMemory();
        for (KafkaChannel channel : channels()) {
            Caller caller = look(channel, nowMs);
            long patienceMs = crowded ? caller.phase.crowdedPatienceMs : caller.phase.patienceMs;
            if ((all || nowMs - caller.sinceMs > patienceMs) && !busy.contains(channel.id())) {
                drop(channel);
            }
        }
        if (callers.size() > mostConnections) {
            // Some more than it must, so that it needn't sort them for each new one.
            int excess = callers.size() - (mostConnections - mostConnections / 8);
            leastNeededFirst().stream()
                    .filter(channel -> !busy.contains(channel.id()))
                    .limit(excess)
                    .forEach(this::drop);
        }
        ungreeted.removeIf(channel -> !channel.selectionKey().isValid());
    }

    private Caller look(KafkaChannel channel, long nowMs) {
        Caller caller = caller(channel);
        NetworkReceive request = channel.currentReceive();
        Phase phase = phaseOf(channel, request);
        long bytes = phase == Phase.RECEIVING ? request.bytesRead() : phase == Phase.REPLYING ? caller.sentBytes : 0;
        long steps = (caller.requests << Integer.SIZE) + bytes / STEP_BYTES;
        if (phase != caller.phase || steps != caller.steps) {
            caller.phase = phase;
            caller.steps = steps;
            caller.sinceMs = nowMs;
        }
        return caller;
    }

    private static Phase phaseOf(KafkaChannel channel, @Nullable NetworkReceive request) {
        if (!channel.ready()) {
            return Phase.HANDSHAKE;
        }
        if (request != null && request.requiredMemoryAmountKnown()) {
            return request.memoryAllocated() ? Phase.RECEIVING : Phase.AWAITING_ROOM;
        }
        return channel.hasSend() ? Phase.REPLYING : Phase.RESTING;
    }

    /**
     * Those that have yet to send a request may fill a quarter of the places, so that a crowd of them displaces only
     * its own. Beyond those the idlest go, and followers last.
     */
    private List<KafkaChannel> leastNeededFirst() {
        Comparator<KafkaChannel> byLastRequest = Comparator.comparingLong(channel -> caller(channel).lastRequestMs);
        List<KafkaChannel> newcomers = channels().stream()
                .filter(channel -> caller(channel).requests == 0)
                .sorted(byLastRequest)
                .toList();
        Set<KafkaChannel> surplus =
                Set.copyOf(newcomers.subList(0, Math.max(0, newcomers.size() - mostConnections / 4)));
        return channels().stream()
                .sorted(Comparator.comparing((KafkaChannel channel) -> !surplus.contains(channel))
                        .thenComparing(channel -> caller(channel).isFollower)
                        .thenComparing(byLastRequest))
                .toList();
    }

    private Caller caller(KafkaChannel channel) {
        return requireNonNull(callers.get(channel.id()));
    }

    /** Kafka's network thread counts it off as it would one that the caller had closed. */
    private void drop(KafkaChannel channel) {
        close(channel.id());
        callers.remove(channel.id());
        disconnected().put(channel.id(), ChannelState.EXPIRED);
    }

    /** Gives each new connection its own view of the room. */
    private record Callers(ChannelBuilder stock, RequestRoom room, Map<String, Caller> callers, Time time)
            implements ChannelBuilder {
        @Override
        public KafkaChannel buildChannel(
                String id, SelectionKey key, int largestRequest, MemoryPool pool, ChannelMetadataRegistry registry) {
            Caller caller = new Caller();
            caller.lastRequestMs = nowMs(time);
            callers.put(id, caller);
            return stock.buildChannel(id, key, largestRequest, room.forCaller(() -> caller.isFollower), registry);
        }

        @Override
        public void configure(Map<String, ?> settings) {
            stock.configure(settings);
        }

        @Override
        public void close() {
            stock.close();
        }
    }
}
