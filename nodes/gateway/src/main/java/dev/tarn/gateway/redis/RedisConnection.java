package dev.tarn.gateway.redis;

import static dev.tarn.gateway.redis.RedisReplies.attempt;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Lists;
import dev.tarn.client.ReadOptions;
import dev.tarn.gateway.connection.BufferBudget;
import dev.tarn.gateway.connection.CallerConnection;
import dev.tarn.gateway.connection.CallerSocket;
import dev.tarn.gateway.connection.GatewayResources;
import dev.tarn.gateway.connection.Inputs;
import dev.tarn.gateway.datasets.Datasets;
import dev.tarn.gateway.datasets.DeniedDatasets;
import dev.tarn.gateway.datasets.SessionTable;
import dev.tarn.gateway.redis.RedisVerb.Kind;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.View;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.socket.SocketChannel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The Redis protocol. A connection is a session, so a command must see all that those before it saw or wrote. Pipelines
 * stay fast because each turn takes a run of like commands: reads share one batch-get, and writes are sent together.
 */
public final class RedisConnection extends CallerConnection<RedisCommand> {
    private static final int MAX_RUN = 1000;
    /** Until a connection has read something, nobody knows how large its values are. */
    private static final int FIRST_RUN_KEYS = 4;

    /** A key that is being read takes more heap than its command, and no budget counts that. */
    private static final int TIGHT_RUN_KEYS = 32;

    private static final long ARGUMENT_BYTES = 24;
    private static final long MAX_RUN_BYTES = 4 << 20;
    private static final Set<String> BEFORE_LOGIN = Set.of("AUTH", "HELLO", "QUIT");
    private static final Resp.Line ABORTED =
            new Resp.Line("-EXECABORT Transaction discarded because of previous errors.");

    private final DeniedDatasets datasets;
    private final RedisHandshake handshake;
    private final RedisSessions sessions;
    private final RedisReads reads;
    private final RedisWrites writes;
    private final boolean needsTags;
    private @Nullable RedisTransaction transaction;
    /** After a shared batch-get fails, this many commands run alone, so that each gets its own answer or error. */
    private int readsToRunAlone;
    /** In the last reply to reads, or 0. */
    private long bytesPerKey;

    private long turnStartNanos;

    /** @param needsTags whether it came to the port for cluster clients */
    public RedisConnection(
            SocketChannel channel,
            CallerSocket peer,
            GatewayResources resources,
            Datasets all,
            RedisCluster cluster,
            boolean needsTags) {
        super(channel, peer, resources);
        this.needsTags = needsTags;
        datasets = new DeniedDatasets(all);
        handshake = new RedisHandshake(resources.keyring, cluster);
        sessions = new RedisSessions(
                datasets,
                () -> resources.redisSessions.computeIfAbsent(handshake.userName(), _ -> new SessionTable(all)));
        reads = new RedisReads(handshake.permitted(room.metered(datasets)), sessions);
        writes = new RedisWrites(peer, handshake.permitted(datasets), sessions, this::exists, writeRoom);
    }

    public void start() {
        open();
        channel.pipeline().addLast(new RespDecoder(resources.limits.requestBytes(), this::receive, this::refuse));
    }

    @Override
    public CompletableFuture<ByteBuf> answer(Deque<RedisCommand> commands) {
        turnStartNanos = System.nanoTime();
        RedisTransaction open = transaction;
        if (open != null && commands.getFirst().name().equals("EXEC")) {
            datasets.answersUpTo(commands.remove());
            transaction = null;
            return execute(open);
        }
        return switch (kindOf(commands.getFirst())) {
            case READ -> readRun(commands);
            case WRITE -> writeRun(commands);
            case READ_THEN_WRITE -> write(List.of(commands.remove()), UnaryOperator.identity());
            case OTHER -> completedFuture(otherRun(commands));
        };
    }

    @Override
    public ByteBuf farewell(TarnException cause) {
        turnStartNanos = System.nanoTime();
        return encode("other", List.of(cause));
    }

    @Override
    public boolean isMidway() {
        return transaction != null;
    }

    @Override
    public boolean mayChange(RedisCommand command) {
        Kind kind = kindOf(command);
        return kind == Kind.WRITE
                || kind == Kind.READ_THEN_WRITE
                || command.name().equals("EXEC");
    }

    @Override
    public long overheadBytes(RedisCommand command) {
        return ARGUMENT_BYTES * Math.max(0, command.size() - 3);
    }

    @Override
    public long keptBytes() {
        return sessions.tokenBytes() + (transaction == null ? 0 : transaction.bytes());
    }

    @Override
    public boolean isStranger() {
        return handshake.awaitsLogin();
    }

    private Kind kindOf(RedisCommand command) {
        RedisVerb verb = command.verb();
        return verb == null || transaction != null || refusalOfKeys(command).isPresent() ? Kind.OTHER : verb.kind;
    }

    private Optional<TarnException> refusalOfKeys(RedisCommand command) {
        return needsTags ? RedisCluster.refusalOfKeys(command) : Optional.empty();
    }

    private ByteBuf otherRun(Deque<RedisCommand> commands) {
        try (RedisReplies replies = replies("other")) {
            do {
                RedisCommand command = commands.remove();
                Object reply = attempt(() -> other(command));
                replies.add(reply, handshake.resp3());
            } while (replies.bytes() < BufferBudget.OWN_BYTES / 2
                    && !commands.isEmpty()
                    && kindOf(commands.getFirst()) == Kind.OTHER
                    && !commands.getFirst().name().equals("EXEC"));
            return replies.take();
        }
    }

    private @Nullable Object other(RedisCommand command) {
        RedisTransaction open = transaction;
        if (open != null && !command.name().equals("DISCARD") && !command.name().equals("QUIT")) {
            return open.queue(command, refusalOfKeys(command));
        }
        if (open == null && !BEFORE_LOGIN.contains(command.name())) {
            handshake.requireLogin();
        }
        if (open == null && command.verb() != null) {
            return refusalOfKeys(command).orElseThrow();
        }
        return switch (command.name()) {
            case "QUIT" -> {
                endAfterReply();
                yield Resp.OK;
            }
            case "MULTI" -> {
                transaction = new RedisTransaction(resources.limits.requestBytes());
                yield Resp.OK;
            }
            case "EXEC", "DISCARD" -> {
                transaction = null;
                yield open == null ? Inputs.invalid(command.name() + " without MULTI") : Resp.OK;
            }
            case "TARN.SESSION" -> sessions.answer(command, this::requireRoomToKeep);
            case "TARN.UNSHARE" -> sessions.unshare(command);
            case "TARN.LAG" -> reads.takeLagMs(command);
            default -> handshake.answer(command);
        };
    }

    private CompletableFuture<ByteBuf> execute(RedisTransaction queued) {
        RedisCommand write = queued.write();
        if (queued.isAborted()) {
            return completedFuture(encode("other", List.of(ABORTED)));
        }
        if (write != null) {
            return write(List.of(write), List::of);
        }
        return read(RedisRead.alike(queued.reads()), List::of)
                .exceptionally(thrown -> encode("read", List.of(TarnException.from(thrown))));
    }

    private CompletableFuture<ByteBuf> writeRun(Deque<RedisCommand> commands) {
        List<RedisCommand> run = new ArrayList<>();
        long bytes = 0;
        while (run.size() < MAX_RUN && !commands.isEmpty() && kindOf(commands.getFirst()) == Kind.WRITE) {
            bytes += commands.getFirst().heapBytes();
            if (bytes > MAX_RUN_BYTES && !run.isEmpty()) {
                break;
            }
            run.add(commands.remove());
        }
        return write(run, UnaryOperator.identity());
    }

    private CompletableFuture<ByteBuf> write(List<RedisCommand> run, UnaryOperator<List<Object>> shape) {
        datasets.answersUpTo(run.getLast());
        long bytes = run.stream().mapToLong(RedisCommand::heapBytes).sum();
        Executor parser = resources.parserFor(bytes);
        return completedFuture(run)
                .thenComposeAsync(commands -> writes.run(commands, parser), parser)
                .thenApplyAsync(replies -> encode("write", shape.apply(replies)), channel.eventLoop());
    }

    /** For a write that has had its right checked. */
    private CompletableFuture<Boolean> exists(RedisKey key) {
        return room.run(
                        0,
                        () -> room.metered(datasets)
                                .read(
                                        key.dataset(),
                                        codec -> List.of(key.encode(codec)),
                                        null,
                                        ReadOptions.in(sessions.get(key.dataset()))))
                .thenApply(found -> found.values().getFirst() != null);
    }

    private CompletableFuture<ByteBuf> readRun(Deque<RedisCommand> commands) {
        List<RedisCommand> taken = new ArrayList<>(List.of(commands.remove()));
        long mostKeys = readsToRunAlone > 0 ? 0 : keysPerRun();
        readsToRunAlone = Math.max(0, readsToRunAlone - 1);
        Object parsed = attempt(() -> RedisRead.parse(taken.getFirst()));
        if (!(parsed instanceof RedisRead first)) {
            return completedFuture(encode("read", List.of(parsed)));
        }
        List<RedisRead> run = new ArrayList<>(List.of(first));
        int keys = first.keys().size();
        while (keys < mostKeys && !commands.isEmpty()) {
            RedisRead next = sharing(commands.getFirst(), first.view());
            if (next == null || keys + next.keys().size() > mostKeys) {
                break;
            }
            keys += next.keys().size();
            run.add(next);
            taken.add(commands.remove());
        }
        datasets.answersUpTo(taken.getLast());
        return read(run, UnaryOperator.identity())
                .exceptionallyAsync(
                        thrown -> recover(TarnException.from(thrown), taken, commands), channel.eventLoop());
    }

    /** A client that reads slowly then holds little, however much it has asked for. */
    private long keysPerRun() {
        long bytes = Math.min(MAX_RUN_BYTES, resources.replies.spareBytes());
        long most = resources.requests.isTight() ? TIGHT_RUN_KEYS : MAX_RUN;
        return bytesPerKey == 0 ? FIRST_RUN_KEYS : Math.min(most, bytes / bytesPerKey);
    }

    /** The command as a read, if it can share a batch-get with this view. */
    private @Nullable RedisRead sharing(RedisCommand command, @Nullable View view) {
        return kindOf(command) == Kind.READ
                        && attempt(() -> RedisRead.parse(command)) instanceof RedisRead read
                        && Objects.equals(read.view(), view)
                ? read
                : null;
    }

    private ByteBuf recover(TarnException failure, List<RedisCommand> taken, Deque<RedisCommand> commands) {
        boolean ownFault = switch (failure.code()) {
            case INVALID, TOO_LARGE, NOT_FOUND, FORBIDDEN -> true;
            default -> false;
        };
        if (ownFault && taken.size() > 1) {
            taken.reversed().forEach(commands::addFirst);
            readsToRunAlone = taken.size();
            return Unpooled.EMPTY_BUFFER;
        }
        return encode("read", Collections.nCopies(taken.size(), failure));
    }

    private CompletableFuture<ByteBuf> read(List<RedisRead> run, UnaryOperator<List<Object>> shape) {
        int keys = run.stream().mapToInt(read -> read.keys().size()).sum();
        Function<List<Object>, ByteBuf> encoder = results -> {
            try (RedisReplies replies =
                    new RedisReplies(resources, channel.alloc(), room::reserveSoFar, "read", turnStartNanos)) {
                shape.apply(results).forEach(reply -> replies.add(reply, handshake.resp3()));
                room.reserve(replies.bytes());
                bytesPerKey = 1 + room.neededBytes() / Math.max(1, keys);
                return replies.take();
            }
        };
        return room.run(
                        Math.min(MAX_RUN_BYTES, bytesPerKey * keys),
                        () -> reads.run(run).thenApplyAsync(encoder, room.encoder()))
                .exceptionallyComposeAsync(
                        // A hash has no schema, so a field that the dataset lacks must read as nil.
                        thrown -> TarnException.from(thrown).code() == ErrorCode.INVALID
                                        && run.stream().anyMatch(RedisRead::isProjection)
                                ? read(List.copyOf(Lists.transform(run, RedisRead::withoutProjection)), shape)
                                : failedFuture(thrown),
                        channel.eventLoop());
    }

    private ByteBuf encode(String call, List<Object> results) {
        try (RedisReplies replies = replies(call)) {
            results.forEach(reply -> replies.add(reply, handshake.resp3()));
            return replies.take();
        }
    }

    private RedisReplies replies(String call) {
        return new RedisReplies(resources, channel.alloc(), _ -> {}, call, turnStartNanos);
    }
}
