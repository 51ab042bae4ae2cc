package dev.tarn.simulation;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Message;
import dev.tarn.proto.Call;
import dev.tarn.proto.Reply;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.runtime.Transport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Carries calls between processes. Each message has its own delay, so messages overtake each other. */
final class Network {
    /** What listens at an address. */
    interface Listener {
        Machine machine();

        /** Null while it is down. */
        @Nullable
        SimProcess process();

        CompletableFuture<Reply> handle(Call call);

        CompletableFuture<GetReply> get(GetRequest request);
    }

    /** Loses a share of the messages that it applies to, and delays the others by up to some time. */
    record Trouble(BiPredicate<Machine, Machine> applies, double loss, long delayMs) {}

    private static final boolean TRACE_CALLS = Boolean.getBoolean("simulation.calls");

    final List<Trouble> troubles = new ArrayList<>();
    /** The names of machines whose polls for the control state are lost. */
    final Set<String> deafToControlState = new HashSet<>();

    final Set<String> deafToBases = new HashSet<>();
    final Set<String> deafToStreams = new HashSet<>();

    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final StreamAudit streams;
    private final Map<String, Listener> listeners = new HashMap<>();

    Network(Scheduler scheduler, RandomGenerator random, StreamAudit streams) {
        this.streams = streams;
        this.scheduler = scheduler;
        this.random = random;
    }

    void listen(String address, Listener listener) {
        listeners.put(address, listener);
    }

    Transport transport(SimProcess caller) {
        return new Transport() {
            @Override
            public CompletableFuture<Reply> call(String address, Call call, long timeoutMs) {
                BooleanSupplier losesStream = () -> (call.hasFetchStream() || call.hasPollStreams())
                        && deafToStreams.contains(caller.machine.name());
                boolean lost = (call.hasSyncState() && deafToControlState.contains(caller.machine.name()))
                        || (call.hasFetchBase() && deafToBases.contains(caller.machine.name()))
                        || losesStream.getAsBoolean();
                // A poll that is under way may wait for a long time.
                CompletableFuture<Reply> reply = exchange(
                        caller,
                        address,
                        timeoutMs,
                        listener -> lost
                                ? new CompletableFuture<>()
                                : listener.handle(call)
                                        .thenCompose(answer -> losesStream.getAsBoolean()
                                                ? new CompletableFuture<>()
                                                : CompletableFuture.completedFuture(answer)));
                reply.thenAccept(value -> streams.check(call, value));
                if (TRACE_CALLS) {
                    reply.whenComplete(
                            (value, failure) -> scheduler.note(() -> "call: " + caller.machine.name() + " to " + address
                                    + " " + oneLine(call) + (failure == null ? "got " + oneLine(value) : failure)));
                }
                return reply;
            }

            @Override
            public CompletableFuture<GetReply> get(String address, GetRequest request, long timeoutMs) {
                return exchange(caller, address, timeoutMs, listener -> listener.get(request));
            }
        };
    }

    /** Leaves out payloads, and the room on disk, which is the one input that comes from the real machine. */
    static String oneLine(Message message) {
        return message.toString()
                .replaceAll("format: 1|(room|free_disk)_bytes: \\d+|(?<=chunk|block): .*", "")
                .replaceAll("\\s+", " ");
    }

    private <T> CompletableFuture<T> exchange(
            SimProcess caller, String address, long timeoutMs, Function<Listener, CompletableFuture<T>> handler) {
        CompletableFuture<T> result = new CompletableFuture<>();
        if (!caller.connected()) {
            return result;
        }
        Listener target = requireNonNull(listeners.get(address), address);
        Loop.Timer timeout =
                caller.schedule(timeoutMs, () -> result.completeExceptionally(new Silence(address + " timed out")));
        BiConsumer<T, Throwable> answer = (value, failure) -> {
            TarnException cause = failure == null ? null : scheduler.expected(failure);
            send(target.machine(), caller.machine, caller::schedule, () -> {
                timeout.cancel();
                var _ = cause == null ? result.complete(value) : result.completeExceptionally(cause);
            });
        };
        send(caller.machine, target.machine(), scheduler::after, () -> arrive(target, handler, answer));
        return result;
    }

    private <T> void arrive(
            Listener target, Function<Listener, CompletableFuture<T>> handler, BiConsumer<T, Throwable> answer) {
        SimProcess callee = target.process();
        if (callee == null) {
            answer.accept(null, new Silence(target.machine().name() + " refused the connection"));
            return;
        }
        callee.execute(() -> {
            if (callee.connected()) {
                handler.apply(target).whenComplete((value, failure) -> {
                    if (callee.connected()) {
                        answer.accept(value, failure);
                    }
                });
            }
        });
    }

    private void send(Machine from, Machine to, BiConsumer<Long, Runnable> timer, Runnable arrival) {
        long delayMs = from.region().equals(to.region()) ? random.nextLong(2) : random.nextLong(15, 41);
        for (Trouble trouble : troubles) {
            if (trouble.applies().test(from, to)) {
                if (random.nextDouble() < trouble.loss()) {
                    return;
                }
                delayMs += random.nextLong(trouble.delayMs() + 1);
            }
        }
        timer.accept(delayMs, arrival);
    }

    /** Without a stack trace, since a schedule makes thousands. */
    private static final class Silence extends TarnException {
        private static final long serialVersionUID = 1;

        Silence(String message) {
            super(ErrorCode.UNAVAILABLE, message);
        }

        @Override
        public synchronized Throwable fillInStackTrace() {
            return this;
        }
    }
}
