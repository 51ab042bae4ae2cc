package dev.tarn.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Streams;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.View;
import io.netty.buffer.ByteBuf;
import io.netty.channel.socket.SocketChannel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The Redis protocol. A connection is a session, so a command must see all that those before it saw or wrote. Pipelines
 * stay fast because neighbouring reads share one batch-get, and neighbouring writes are sent together.
 */
final class RedisConnection extends Connection<RedisCommand> {
    private static final int MAX_RUN = 1000;
    private static final Set<String> BEFORE_LOGIN = Set.of("AUTH", "HELLO", "QUIT");

    private final RedisHandshake handshake;
    private final RedisData data;
    /** Clients send a transaction without waiting for MULTI's reply, and believe that none of it ran if that fails. */
    private boolean inRefusedTransaction;
    /** After a shared batch-get fails, this many commands run alone, so that each gets its own answer or error. */
    private int readsToRunAlone;

    RedisConnection(SocketChannel channel, Resources resources, Datasets datasets) {
        super(channel, resources);
        handshake = new RedisHandshake(resources.keyring);
        data = new RedisData(handshake.permitted(metered(datasets)));
    }

    void start() {
        open();
        channel.pipeline().addLast(new RespDecoder(resources.limits.requestBytes(), this::receive, this::refuse));
    }

    @Override
    CompletableFuture<ByteBuf> answer(Deque<RedisCommand> commands) {
        long startNanos = System.nanoTime();
        String name = commands.getFirst().name();
        if (RedisRead.COMMANDS.contains(name)) {
            return read(commands).thenApply(replies -> encode("read", replies, startNanos));
        }
        if (RedisData.WRITES.contains(name) && !inRefusedTransaction) {
            return write(commands).thenApply(replies -> encode("write", replies, startNanos));
        }
        RedisCommand command = commands.remove();
        return completedFuture(encode("other", List.of(attempt(() -> other(command))), startNanos));
    }

    @Override
    ByteBuf farewell(TarnException cause) {
        return encode("other", List.of(cause), System.nanoTime());
    }

    @Override
    boolean isStranger() {
        return handshake.awaitsLogin();
    }

    private @Nullable Object other(RedisCommand command) {
        if (!BEFORE_LOGIN.contains(command.name())) {
            handshake.requireLogin();
        }
        if (RedisData.WRITES.contains(command.name())) {
            return Inputs.invalid("Not written, as it is part of a transaction: send DISCARD first");
        }
        return switch (command.name()) {
            case "QUIT" -> {
                endAfterReply();
                yield Resp.OK;
            }
            case "MULTI", "EXEC", "DISCARD" -> {
                inRefusedTransaction = command.name().equals("MULTI");
                yield command.name().equals("DISCARD")
                        ? Resp.OK
                        : Inputs.invalid("Tarn has no transactions: use a pipeline without MULTI");
            }
            case "TARN.SESSION" -> data.session(command);
            default -> handshake.answer(command);
        };
    }

    private CompletableFuture<List<Object>> write(Deque<RedisCommand> commands) {
        List<CompletableFuture<Object>> replies = new ArrayList<>();
        while (replies.size() < MAX_RUN
                && !commands.isEmpty()
                && RedisData.WRITES.contains(commands.getFirst().name())) {
            replies.add(
                    completedFuture(commands.remove()).thenCompose(data::write).exceptionally(TarnException::from));
        }
        return CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new))
                .thenApplyAsync(
                        done -> replies.stream().map(CompletableFuture::join).toList(), channel.eventLoop());
    }

    private CompletableFuture<List<Object>> read(Deque<RedisCommand> commands) {
        List<RedisCommand> taken = new ArrayList<>(List.of(commands.remove()));
        boolean alone = readsToRunAlone > 0;
        readsToRunAlone = Math.max(0, readsToRunAlone - 1);
        Object parsed = attempt(() -> RedisRead.parse(taken.getFirst()));
        if (!(parsed instanceof RedisRead first)) {
            return completedFuture(List.of(parsed));
        }
        List<RedisRead> run = new ArrayList<>(List.of(first));
        int keys = first.keys().size();
        while (!alone && !commands.isEmpty()) {
            RedisRead next = sharing(commands.getFirst(), first.view());
            if (next == null || keys + next.keys().size() > MAX_RUN) {
                break;
            }
            keys += next.keys().size();
            run.add(next);
            taken.add(commands.remove());
        }
        return fetch(run)
                .exceptionallyComposeAsync(
                        thrown -> recover(TarnException.from(thrown), first, taken, commands), channel.eventLoop());
    }

    /** The command as a read, if it can share a batch-get with this view. */
    private static @Nullable RedisRead sharing(RedisCommand command, @Nullable View view) {
        return RedisRead.COMMANDS.contains(command.name())
                        && attempt(() -> RedisRead.parse(command)) instanceof RedisRead read
                        && Objects.equals(read.view(), view)
                ? read
                : null;
    }

    private CompletableFuture<List<Object>> recover(
            TarnException failure, RedisRead first, List<RedisCommand> taken, Deque<RedisCommand> commands) {
        boolean ownFault = switch (failure.code()) {
            case INVALID, TOO_LARGE, NOT_FOUND, FORBIDDEN -> true;
            default -> false;
        };
        if (ownFault && taken.size() > 1) {
            taken.reversed().forEach(commands::addFirst);
            readsToRunAlone = taken.size();
            return completedFuture(List.of());
        }
        if (failure.code() == ErrorCode.INVALID && first.view() instanceof View.Fields) {
            return fetch(List.of(first.withoutProjection()))
                    .exceptionallyAsync(thrown -> List.of(TarnException.from(thrown)), channel.eventLoop());
        }
        return completedFuture(Collections.nCopies(taken.size(), failure));
    }

    private CompletableFuture<List<Object>> fetch(List<RedisRead> run) {
        return completedFuture(run)
                .thenCompose(data::read)
                .thenApplyAsync(
                        found -> Streams.zip(
                                        run.stream(),
                                        found.stream(),
                                        (read, keys) ->
                                                attempt(() -> read.reply().apply(keys)))
                                .toList(),
                        channel.eventLoop());
    }

    private ByteBuf encode(String call, List<Object> replies, long startNanos) {
        ReplyBuffer out = new ReplyBuffer(channel.alloc(), resources.limits.replyBytes());
        Resp resp = new Resp(out, handshake.resp3());
        for (Object reply : replies) {
            Object sent = reply;
            int start = out.size();
            try {
                resp.write(reply);
                if (call.equals("read")) {
                    checkRoom(out.size());
                }
            } catch (TarnException tooLarge) {
                sent = tooLarge;
                out.truncate(start);
                resp.write(tooLarge);
            }
            resources.record("redis", call, startNanos, sent instanceof TarnException failure ? failure : null);
        }
        return out.take();
    }

    /** The result, or the failure as a reply. */
    private static Object attempt(Supplier<@Nullable Object> step) {
        try {
            return Objects.requireNonNullElse(step.get(), Resp.NULL);
        } catch (RuntimeException e) {
            return TarnException.from(e);
        }
    }
}
