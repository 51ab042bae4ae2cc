package dev.tarn.client.control;

import com.google.common.primitives.Ints;
import dev.tarn.client.Lifetime;
import dev.tarn.proto.Call;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Reply;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.FormatGate;
import dev.tarn.protocol.control.Lineage;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.runtime.Transport;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Sends a command to one controller after another until one decides it. It carries an id and the state that this client
 * sees, so a copy that a controller passes on late changes nothing.
 */
public final class CommandSender {
    public static final long TIMEOUT_MS = 30_000;
    /** Short at first, so that a paused controller costs little. It doubles each time all have been tried. */
    private static final long FIRST_CALL_TIMEOUT_MS = 4000;

    /** For a command that works on every partition. A second controller that was asked meanwhile would do it all again. */
    private static final long MS_PER_PARTITION = 4;

    private static final long PAUSE_MS = 250;

    private final ControlView control;
    private final Loop loop;
    private final Transport transport;
    private final Lifetime lifetime;
    private final RandomGenerator random;
    private final Supplier<Optional<TarnException>> refusalIfGone;

    /** From then on, the caller can't be told that nothing was changed. */
    private volatile boolean hasSent;

    public CommandSender(
            ControlView control, Loop loop, Transport transport, Lifetime lifetime, RandomGenerator random) {
        this(control, loop, transport, lifetime, random, Optional::empty);
    }

    private CommandSender(
            ControlView control,
            Loop loop,
            Transport transport,
            Lifetime lifetime,
            RandomGenerator random,
            Supplier<Optional<TarnException>> refusalIfGone) {
        this.refusalIfGone = refusalIfGone;
        this.random = random;
        this.control = control;
        this.loop = loop;
        this.transport = transport;
        this.lifetime = lifetime;
    }

    /** For one request of a caller who may give up, and who is asked before each attempt. */
    public CommandSender onBehalfOf(Supplier<Optional<TarnException>> refusalIfGone) {
        return new CommandSender(control, loop, transport, lifetime, random, refusalIfGone);
    }

    private TarnException givenUp(TarnException refusal) {
        return hasSent
                ? new TarnException(
                        ErrorCode.OUTCOME_UNKNOWN,
                        "The change may or may not be made. It was given up, since its caller no longer seemed to wait")
                : refusal;
    }

    /** Random, and never 0. */
    public long newId() {
        synchronized (random) {
            return random.nextLong(1, Long.MAX_VALUE);
        }
    }

    /** Completes with a state that includes the command. */
    public CompletableFuture<ClusterState> submit(Command command, long timeoutMs) {
        Optional<TarnException> lost = control.logLost();
        if (lost.isPresent()) {
            return CompletableFuture.failedFuture(lost.get());
        }
        try {
            FormatGate.requireUnderstood(control.state(), command);
        } catch (TarnException tooEarly) {
            return CompletableFuture.failedFuture(tooEarly);
        }
        Call call = Call.newBuilder()
                .setCommand(command.toBuilder().setId(newId()).setSeen(Lineage.position(control.state())))
                .build();
        long workMs = MS_PER_PARTITION * partitionsWorkedOn(command);
        return call(call, FIRST_CALL_TIMEOUT_MS + workMs, timeoutMs + 2 * workMs)
                .thenApply(Reply::getCommandOffset)
                .thenCompose(next -> control.await(state -> state.getNextOffset() >= next, TIMEOUT_MS)
                        .exceptionally(failure -> {
                            throw new TarnException(
                                    ErrorCode.OUTCOME_UNKNOWN,
                                    "The change was accepted, but no server shows it yet",
                                    failure);
                        }));
    }

    /** For a call that any controller answers, and that may be carried out twice. */
    public CompletableFuture<Reply> call(Call call, long timeoutMs) {
        return call(call, FIRST_CALL_TIMEOUT_MS, timeoutMs);
    }

    private int partitionsWorkedOn(Command command) {
        return command.hasBeginPush()
                ? States.dataset(control.state(), command.getDataset())
                        .map(dataset -> dataset.getSpec().getPartitions())
                        .orElse(0)
                : Ints.constrainToRange(command.getCreateDataset().getSpec().getPartitions(), 0, Limits.PARTITIONS);
    }

    private CompletableFuture<Reply> call(Call call, long firstCallMs, long timeoutMs) {
        CompletableFuture<Reply> reply = lifetime.bound(new CompletableFuture<>());
        new Submission(call, control.controllers(), firstCallMs, loop.nowMs() + timeoutMs, reply).send();
        return reply;
    }

    /** Sends an action on this very dataset, and completes with the dataset after it. */
    public CompletableFuture<Dataset> submit(Dataset dataset, Command.Builder action, long timeoutMs) {
        String name = dataset.getSpec().getName();
        return submit(action.setDataset(name).setDatasetId(dataset.getId()).build(), timeoutMs)
                .thenApply(state -> States.requireDataset(state, name, dataset.getId()));
    }

    private final class Submission {
        private final Call call;
        private final List<String> controllers;
        private final long deadlineMs;
        private final CompletableFuture<Reply> answer;
        private int attempts;
        private int passed;
        private long callTimeoutMs;

        Submission(
                Call call,
                List<String> controllers,
                long firstCallMs,
                long deadlineMs,
                CompletableFuture<Reply> answer) {
            callTimeoutMs = firstCallMs;
            this.call = call;
            this.controllers = controllers;
            this.deadlineMs = deadlineMs;
            this.answer = answer;
        }

        synchronized void send() {
            if (controllers.isEmpty()) {
                answer.completeExceptionally(new TarnException(ErrorCode.UNAVAILABLE, "The cluster has no controller"));
            }
            refusalIfGone.get().map(CommandSender.this::givenUp).ifPresent(answer::completeExceptionally);
            if (answer.isDone()) {
                return;
            }
            hasSent = true;
            String address = controllers.get(attempts++ % controllers.size());
            int attempt = attempts;
            // The call stays open while the next is tried, since a controller may need long for a command.
            Loop.Timer slow = loop.schedule(callTimeoutMs, () -> tryNext(attempt));
            var unused = transport
                    .call(address, call, Math.max(1, deadlineMs - loop.nowMs()))
                    .whenComplete((reply, failure) -> {
                        slow.cancel();
                        if (failure == null) {
                            answer.complete(reply);
                        } else {
                            onFailure(attempt, TarnException.from(failure));
                        }
                    });
        }

        private void onFailure(int attempt, TarnException failure) {
            ErrorCode code = failure.code();
            if (code != ErrorCode.UNAVAILABLE && code != ErrorCode.OUTCOME_UNKNOWN && code != ErrorCode.OVERLOADED) {
                answer.completeExceptionally(failure);
            } else if (loop.nowMs() + PAUSE_MS >= deadlineMs) {
                answer.completeExceptionally(new TarnException(
                        ErrorCode.OUTCOME_UNKNOWN,
                        "No controller confirmed the change in time. The last failure was: " + failure.getMessage(),
                        failure));
            } else {
                tryNext(attempt);
            }
        }

        /** Once for each attempt, whether it fails or is slow first. */
        private synchronized void tryNext(int attempt) {
            if (attempt <= passed) {
                return;
            }
            passed = attempt;
            if (attempts % controllers.size() == 0) {
                callTimeoutMs = Math.min(TIMEOUT_MS, 2 * callTimeoutMs);
                loop.schedule(PAUSE_MS, this::send);
            } else {
                send();
            }
        }
    }
}
