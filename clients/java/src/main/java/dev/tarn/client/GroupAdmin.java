package dev.tarn.client;

import com.google.common.base.Strings;
import dev.tarn.proto.AbortPush;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Nothing;
import dev.tarn.proto.Push;
import dev.tarn.proto.PushFailure;
import dev.tarn.proto.ReleaseGroup;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.AbortReasons;
import dev.tarn.protocol.control.PushKind;
import dev.tarn.protocol.control.PushState;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.Groups;
import dev.tarn.protocol.rules.RollbackRules;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Changes a group: datasets whose versions are activated, tried and rolled back together. No method blocks. Those that give a version
 * complete once the healthy regions serve it in every member.
 */
public final class GroupAdmin {
    private static final Duration SERVED_TIMEOUT = Duration.ofMinutes(5);

    private final Admin admin;
    private final String group;
    private final Consumer<String> check;

    GroupAdmin(Admin admin, String group, Consumer<String> check) {
        this.admin = admin;
        this.group = group;
        this.check = check;
    }

    /** For one who acts on behalf of another. The check gets each member's name before any change, and may throw. */
    @Internal
    public GroupAdmin checking(Consumer<String> check) {
        return new GroupAdmin(admin, group, check);
    }

    /** The datasets keep their rows, under one new version number. Their labels must be the same. */
    public CompletableFuture<Long> create(List<String> members) {
        return submit(members, Command.newBuilder().setCreateGroup(Nothing.getDefaultInstance()))
                .thenCompose(this::awaitCurrent);
    }

    /** Its datasets stay as they are, and go their own ways from then on. */
    public CompletableFuture<Void> delete() {
        return members()
                .thenCompose(members -> submit(
                        Groups.names(members), Command.newBuilder().setDeleteGroup(Nothing.getDefaultInstance())))
                .thenAccept(state -> {});
    }

    /** Sorted by name. Fails with NOT_FOUND if there is no such group. */
    public CompletableFuture<List<Dataset>> members() {
        return admin.currentState(Duration.ofMillis(TarnClient.CONNECT_TIMEOUT_MS))
                .thenApply(this::members);
    }

    /**
     * Serves the members' held full pushes in one version, or what is on trial. A member without one keeps its rows. The pushes of an
     * unfinished restore don't count.
     *
     * @param label if given, only pushes with this label count
     * @param canary if given, only this region serves them
     * @param ifVersion if given, it fails with CONFLICT unless that version is current
     */
    public CompletableFuture<Long> activate(
            @Nullable String label, @Nullable String canary, @Nullable Long ifVersion, Duration timeout) {
        return members().thenCompose(members -> {
            if (canary != null && canary.isEmpty()) {
                throw new TarnException(ErrorCode.INVALID, "A canary needs a region's name");
            }
            List<Long> ids = choose(members, label);
            ReleaseGroup.Builder release =
                    ReleaseGroup.newBuilder().addAllPushIds(ids).setCanaryRegion(Strings.nullToEmpty(canary));
            if (ifVersion != null) {
                release.setIfVersion(ifVersion);
            }
            return release(members, release, timeout);
        });
    }

    /** The same for exactly these held pushes. */
    public CompletableFuture<Long> activate(List<Long> pushIds, Duration timeout) {
        return activate(pushIds, null, timeout);
    }

    /** The same, and only in the canary region if one is given. */
    public CompletableFuture<Long> activate(List<Long> pushIds, @Nullable String canary, Duration timeout) {
        ReleaseGroup.Builder release =
                ReleaseGroup.newBuilder().addAllPushIds(pushIds).setCanaryRegion(Strings.nullToEmpty(canary));
        return members().thenCompose(members -> release(members, release, timeout));
    }

    private CompletableFuture<Long> release(List<Dataset> members, ReleaseGroup.Builder release, Duration timeout) {
        List<Long> ids = release.getPushIdsList();
        return submit(Groups.names(members), Command.newBuilder().setReleaseGroup(release))
                .thenCompose(released -> admin.awaitState(
                                state -> PushState.of(push(state, ids.get(0))) != PushState.LOADING, timeout)
                        .exceptionally(failure -> {
                            throw new TarnException(
                                    ErrorCode.OUTCOME_UNKNOWN,
                                    "The pushes are not served yet, but may still be",
                                    TarnException.from(failure));
                        }))
                .thenCompose(state -> awaitServed(state, versionOf(state, ids)));
    }

    /** Ends the trial in its canary region, and discards its pushes. */
    public CompletableFuture<Long> abortTrial() {
        return members()
                .thenCompose(members -> {
                    Dataset tried = members.stream()
                            .filter(member -> States.pushOnTrial(member).isPresent())
                            .findFirst()
                            .orElseThrow(() -> new TarnException(
                                    ErrorCode.NOT_FOUND,
                                    "Group " + group
                                            + " has no version on trial. Abort a held push by its dataset's name"));
                    return endTrial(
                            tried,
                            AbortPush.newBuilder()
                                    .setPushId(States.pushOnTrial(tried)
                                            .orElseThrow()
                                            .getId())
                                    .setFailure(PushFailure.newBuilder().setMessage(AbortReasons.WITH_GROUP)));
                })
                .thenCompose(aborted -> admin.awaitCanaryGone(aborted, SERVED_TIMEOUT))
                .thenApply(after -> States.currentVersion(after).getNumber());
    }

    /** The command names all members, since it needs the write right on each. */
    CompletableFuture<Dataset> endTrial(Dataset tried, AbortPush.Builder abort) {
        Command.Builder command = Command.newBuilder().setAbortPush(abort);
        List<String> names = Groups.names(members(admin.state()));
        return submit(names, command)
                .thenApply(state -> States.requireDataset(state, tried.getSpec().getName(), tried.getId()));
    }

    /**
     * Serves an earlier version of every member again, under a new number.
     *
     * @param to a kept version, or else the previous one. If the group reads as that already, nothing changes
     * @param ifVersion as for {@link #activate}
     */
    public CompletableFuture<Long> rollBack(@Nullable Long to, @Nullable Long ifVersion) {
        return rollBack(to, ifVersion, false);
    }

    /** The same, with the choice of {@link VersionAdmin#rollBack(Long, boolean)}. */
    public CompletableFuture<Long> rollBack(@Nullable Long to, @Nullable Long ifVersion, boolean keepPatches) {
        return members().thenCompose(members -> {
            long from = ifVersion != null
                    ? ifVersion
                    : States.currentVersion(members.get(0)).getNumber();
            Command.Builder command = VersionAdmin.rollback(from, to, keepPatches);
            return members.stream().allMatch(member -> RollbackRules.isDone(member, command.build()))
                    ? awaitServed(members, from)
                    : submit(Groups.names(members), command).thenCompose(state -> awaitServed(state, from + 1));
        });
    }

    private List<Long> choose(List<Dataset> members, @Nullable String label) {
        List<Long> ids = new ArrayList<>();
        for (Dataset member : members) {
            Stream<Push> waiting = member.hasCanary()
                    ? States.pushOnTrial(member).stream()
                    : member.getPushesList().stream()
                            .filter(push -> push.getStage() == Push.Stage.SEALED
                                    && PushKind.of(push) == PushKind.FULL
                                    && !push.getOfRestore());
            List<Long> found = waiting.filter(
                            push -> label == null || push.getLabel().equals(label))
                    .map(Push::getId)
                    .toList();
            if (found.size() > 1) {
                throw new TarnException(
                        ErrorCode.CONFLICT,
                        member.getSpec().getName()
                                + " has several such held pushes. Choose by --label, or `tarn abort` the others");
            }
            ids.addAll(found);
        }
        if (ids.isEmpty()) {
            throw new TarnException(
                    ErrorCode.NOT_FOUND,
                    "Group " + group + " has no " + (members.get(0).hasCanary() ? "push on trial" : "held push")
                            + (label == null ? "" : " with the label " + label));
        }
        return ids;
    }

    private long versionOf(ClusterState state, List<Long> ids) {
        for (long id : ids) {
            if (push(state, id).hasFailure()) {
                throw new TarnException(
                        ErrorCode.CONFLICT,
                        "A push was aborted: " + push(state, id).getFailure().getMessage());
            }
        }
        if (PushState.of(push(state, ids.get(0))) == PushState.HELD) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "Group " + group + " was rolled back while the pushes loaded, so they are held again");
        }
        return push(state, ids.get(0)).getVersion();
    }

    private Push push(ClusterState state, long id) {
        return members(state).stream()
                .flatMap(member -> States.push(member, id).stream())
                .findFirst()
                .orElseThrow(() -> new TarnException(ErrorCode.NOT_FOUND, "The push has ended, and is no longer kept"));
    }

    private CompletableFuture<Long> awaitCurrent(ClusterState state) {
        return awaitServed(state, States.currentVersion(members(state).get(0)).getNumber());
    }

    private CompletableFuture<Long> awaitServed(ClusterState changed, long version) {
        return awaitServed(members(changed), version);
    }

    private CompletableFuture<Long> awaitServed(List<Dataset> members, long version) {
        long offset = States.newestVersion(members.get(0)).getActivatedOffset() + 1;
        return admin.awaitState(
                        state -> members.stream().allMatch(member -> States.served(state, member.getId(), offset)),
                        SERVED_TIMEOUT)
                .exceptionally(failure -> {
                    throw new TarnException(
                            ErrorCode.OUTCOME_UNKNOWN,
                            "Not all healthy regions serve version " + version + " of " + group + " yet",
                            TarnException.from(failure));
                })
                .thenCompose(served -> admin.onceNamed(version));
    }

    private CompletableFuture<ClusterState> submit(List<String> members, Command.Builder command) {
        return admin.submit(command.setDataset(group).addAllMembers(members).build());
    }

    private List<Dataset> members(ClusterState state) {
        List<Dataset> members = Groups.members(state, group);
        if (members.isEmpty()) {
            throw new TarnException(ErrorCode.NOT_FOUND, "There is no group named " + group);
        }
        Groups.names(members).forEach(check);
        return members;
    }
}
