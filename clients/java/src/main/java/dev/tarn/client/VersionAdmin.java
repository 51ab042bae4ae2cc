package dev.tarn.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tarn.proto.AbortPush;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Push;
import dev.tarn.proto.PushFailure;
import dev.tarn.proto.TryPush;
import dev.tarn.proto.Version;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.PushKind;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.Groups;
import dev.tarn.protocol.rules.KeptVersions;
import dev.tarn.protocol.rules.RollbackRules;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses what one dataset serves. No method blocks, and each completes once the healthy regions have followed. A push is named
 * as {@code tarn versions} spells it, or by null if only one comes into question.
 */
public final class VersionAdmin {
    private final Admin admin;
    private final String name;
    private final Duration timeout;
    private final @Nullable Long ifVersion;
    private final Consumer<String> check;

    VersionAdmin(Admin admin, String name, Duration timeout, @Nullable Long ifVersion) {
        this(admin, name, timeout, ifVersion, member -> {});
    }

    private VersionAdmin(Admin admin, String name, Duration timeout, @Nullable Long ifVersion, Consumer<String> check) {
        this.check = check;
        this.admin = admin;
        this.name = name;
        this.timeout = timeout;
        this.ifVersion = ifVersion;
    }

    /** Each change then fails with CONFLICT unless this version is current, so one that is repeated or late undoes nothing newer. */
    public VersionAdmin ifVersion(long version) {
        return new VersionAdmin(admin, name, timeout, version, check);
    }

    /** As {@link GroupAdmin#checking}, for a change that reaches the other members of the dataset's group. */
    @Internal
    public VersionAdmin checking(Consumer<String> check) {
        return new VersionAdmin(admin, name, timeout, ifVersion, check);
    }

    /**
     * Serves a held push or a canary, and completes with its version. Naming the push that is served already changes nothing.
     *
     * @param label if given, only pushes with this label count
     * @param canary if given, only this region serves it
     */
    public CompletableFuture<Long> activate(@Nullable String push, @Nullable String label, @Nullable String canary) {
        return describe().thenCompose(dataset -> {
            long served = States.currentVersion(dataset).getNumber();
            Predicate<Push> released = other -> other.getStage() == Push.Stage.SEALED
                    || (other.getStage() == Push.Stage.ACTIVATED && other.getVersion() == served);
            long id = choose(
                    dataset,
                    push,
                    label == null ? "held" : "held '" + label + "'",
                    other -> (label == null || label.equals(other.getLabel()))
                            && ((States.running(other) && other.getHeld())
                                    || (push != null && canary == null && released.test(other))));
            return canary == null ? release(dataset, id) : tryIn(canary, dataset, id);
        });
    }

    /** Discards a push that is held, a canary, or still running, and completes with its name. */
    public CompletableFuture<String> abort(@Nullable String push, String reason) {
        return describe().thenCompose(dataset -> {
            long id = choose(
                    dataset,
                    push,
                    "held or running",
                    other -> States.running(other)
                            && (push != null || PushKind.of(other).makesVersion()));
            AbortPush.Builder abort = AbortPush.newBuilder()
                    .setPushId(id)
                    .setFailure(PushFailure.newBuilder().setMessage(reason));
            CompletableFuture<Dataset> sent = Groups.endsTrial(dataset, id)
                    ? admin.group(dataset.getGroup()).checking(check).endTrial(dataset, abort)
                    : submit(dataset, Command.newBuilder().setAbortPush(abort));
            return sent
                    // A canary's region goes back under a new number.
                    .thenCompose(after -> States.push(after, id)
                                    .filter(aborted -> aborted.getVersion() > 0)
                                    .isPresent()
                            ? admin.awaitCanaryGone(after, timeout)
                            : completedFuture(after))
                    .thenApply(after -> spell(id));
        });
    }

    /**
     * Serves a kept version again, or else undoes the latest push or patch, and completes with the new number. If the dataset reads as
     * {@code to} already, nothing changes, and it completes with the present number.
     */
    public CompletableFuture<Long> rollBack(@Nullable Long to) {
        return rollBack(to, false);
    }

    /** With {@code keepPatches} it undoes the full push, and the served patches stay on top. */
    public CompletableFuture<Long> rollBack(@Nullable Long to, boolean keepPatches) {
        Predicate<Dataset> isDone = dataset -> RollbackRules.isDone(
                dataset,
                rollback(States.currentVersion(dataset).getNumber(), to, keepPatches)
                        .build());
        return describe()
                // No controller confirms that it is done already, so the state must be proven to be current.
                .thenCompose(seen -> isDone.test(seen) ? describeCurrent() : completedFuture(seen))
                .thenCompose(dataset -> {
                    long from = States.currentVersion(dataset).getNumber();
                    return isDone.test(dataset)
                            ? awaitServed(from)
                            : admin.change(dataset, rollback(from, to, keepPatches))
                                    .thenCompose(changed -> awaitServed(from + 1));
                });
    }

    /** For a request that names no version, and may be a retry. It fails with CONFLICT if a rollback made the served version. */
    @Internal
    public CompletableFuture<Long> rollBackOnce() {
        return describe().thenCompose(dataset -> {
            Version current = States.currentVersion(dataset);
            if (KeptVersions.isRolledBack(dataset)) {
                throw new TarnException(
                        ErrorCode.CONFLICT,
                        "Version " + current.getNumber() + " of " + name
                                + " is already a rollback. To go further back, give if_version " + current.getNumber());
            }
            return ifVersion(current.getNumber()).rollBack(null);
        });
    }

    static Command.Builder rollback(long from, @Nullable Long to, boolean keepPatches) {
        Command.Builder command = Command.newBuilder().setRollBackFrom(from).setKeepsPatches(keepPatches);
        if (to != null) {

            command.setRollBackTo(to);
        }
        return command;
    }

    /** See {@link Admin#grow}. */
    public CompletableFuture<Dataset> grow(int partitions) {
        return admin.grow(name, partitions, timeout);
    }

    private CompletableFuture<Long> tryIn(String region, Dataset dataset, long id) {
        return submit(
                        dataset,
                        Command.newBuilder()
                                .setTryPush(TryPush.newBuilder().setPushId(id).setRegion(region)))
                .thenCompose(asked -> orUnknown(admin.awaitTrial(name, id, timeout)));
    }

    private CompletableFuture<Long> release(Dataset dataset, long id) {
        return submit(dataset, Command.newBuilder().setReleasePush(id))
                .thenCompose(released ->
                        orUnknown(admin.awaitState(state -> !States.running(push(state, id)), timeout)))
                .thenCompose(state -> {
                    Push push = push(state, id);
                    if (push.getStage() != Push.Stage.ACTIVATED) {
                        throw new TarnException(
                                ErrorCode.CONFLICT,
                                "The push was aborted: " + push.getFailure().getMessage());
                    }
                    return awaitServed(push.getVersion());
                });
    }

    private CompletableFuture<Long> awaitServed(long version) {
        return admin.awaitServed(name, version, timeout).thenApply(served -> version);
    }

    private static <T> CompletableFuture<T> orUnknown(CompletableFuture<T> wait) {
        return wait.exceptionally(failure -> {
            TarnException cause = TarnException.from(failure);
            throw cause.code() == ErrorCode.UNAVAILABLE
                    ? new TarnException(
                            ErrorCode.OUTCOME_UNKNOWN, "The push is not served yet, but may still be", cause)
                    : cause;
        });
    }

    private CompletableFuture<Dataset> describe() {
        return admin.describe(name).thenApply(this::requireVersion);
    }

    private CompletableFuture<Dataset> describeCurrent() {
        return admin.currentState(Duration.ofMillis(TarnClient.CONNECT_TIMEOUT_MS))
                .thenApply(state -> requireVersion(States.requireDataset(state, name, 0)));
    }

    private Dataset requireVersion(Dataset dataset) {
        if (ifVersion != null) {
            States.requireVersion(dataset, ifVersion);
        }
        return dataset;
    }

    private CompletableFuture<Dataset> submit(Dataset dataset, Command.Builder command) {
        if (ifVersion != null) {

            command.setIfVersion(ifVersion);
        }
        return admin.change(dataset, command);
    }

    private long choose(Dataset dataset, @Nullable String named, String kind, Predicate<Push> eligible) {
        List<Long> ids = dataset.getPushesList().stream()
                .filter(eligible)
                .map(Push::getId)
                .filter(id -> named == null || spell(id).equals(named))
                .toList();
        if (ids.isEmpty()) {
            throw new TarnException(
                    ErrorCode.NOT_FOUND, name + " has no " + kind + " push" + (named == null ? "" : " " + named));
        }
        if (ids.size() > 1) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    name + " has several " + kind + " pushes. Choose with --push among "
                            + ids.stream().map(VersionAdmin::spell).toList());
        }
        return ids.get(0);
    }

    private Push push(ClusterState state, long id) {
        return States.push(States.requireDataset(state, name, 0), id).orElse(Push.getDefaultInstance());
    }

    private static String spell(long pushId) {
        return HexFormat.of().toHexDigits(pushId);
    }
}
