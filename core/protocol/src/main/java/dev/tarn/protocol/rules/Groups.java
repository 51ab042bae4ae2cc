package dev.tarn.protocol.rules;

import com.google.common.collect.Maps;
import dev.tarn.proto.AbortPush;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.ClusterStateOrBuilder;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetOrBuilder;
import dev.tarn.proto.Push;
import dev.tarn.proto.PushFailure;
import dev.tarn.proto.ReleaseGroup;
import dev.tarn.proto.TryPush;
import dev.tarn.proto.Version;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.control.PushKind;
import dev.tarn.protocol.control.PushState;
import dev.tarn.protocol.control.States;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Questions about groups, and their rules. A group is datasets that change version in the same control record. So all members have the
 * same current number, and the same canary if any. A member that has no news of its own <em>follows</em>: it serves the same layers under
 * the new number. See journal/groups-and-labels.md.
 */
public final class Groups {
    private Groups() {}

    /** Sorted by name, and empty if there is no such group. */
    public static List<Dataset> members(ClusterStateOrBuilder state, String group) {
        return group.isEmpty()
                ? List.of()
                : state.getDatasetsMap().values().stream()
                        .filter(dataset -> dataset.getGroup().equals(group))
                        .sorted(Comparator.comparing(Groups::name))
                        .toList();
    }

    public static List<String> names(List<Dataset> members) {
        return members.stream().map(Groups::name).toList();
    }

    /** Throws CONFLICT for a member of a group. */
    public static void requireAlone(DatasetOrBuilder dataset, String wayOn) {
        if (!dataset.getGroup().isEmpty()) {
            throw Rejections.conflict("Dataset " + name(dataset) + " belongs to group " + dataset.getGroup() + ". "
                    + wayOn.replace("GROUP", dataset.getGroup()));
        }
    }

    static void command(ClusterState.Builder state, long offset, Command command) {
        States.requireFormat(state, 4, "A group");
        List<Dataset> members = members(state, command.getDataset());
        boolean asNamed = !members.isEmpty() && Set.copyOf(names(members)).equals(Set.copyOf(command.getMembersList()));
        if (command.hasCreateGroup()) {
            if (!asNamed) {
                create(state, offset, command.getDataset(), command.getMembersList());
            }
            return;
        }
        if (!asNamed && !(members.isEmpty() && command.hasDeleteGroup())) {
            throw Rejections.notFound("There is no group " + command.getDataset() + " of " + command.getMembersList());
        }
        switch (command.getActionCase()) {
            case DELETE_GROUP ->
                members.forEach(member -> {
                    requireSettled(member);
                    VersionRules.change(state, offset, name(member), dataset -> leave(state, dataset, offset));
                });
            case BEGIN_RESTORE ->
                members.forEach(member -> VersionRules.change(state, offset, name(member), dataset -> {
                    RestoreRules.begin(state, dataset, offset, command.getBeginRestore());
                    requireSettled(dataset.build());
                }));
            case RELEASE_GROUP -> release(state, offset, members, command);
            case ROLL_BACK_FROM -> rollBack(state, offset, members, command);
            case ABORT_PUSH -> abort(state, offset, members, command.getAbortPush());
            default -> throw Rejections.invalid("A group takes no " + command.getActionCase());
        }
    }

    private static void create(ClusterState.Builder state, long offset, String group, List<String> names) {
        DatasetRules.checkName(group, "group");
        if (state.containsDatasets(group) || !members(state, group).isEmpty()) {
            throw Rejections.conflict("A dataset or another group is named " + group + " already");
        }
        if (names.size() < 2
                || names.size() > Limits.GROUP_MEMBERS
                || Set.copyOf(names).size() < names.size()) {
            throw Rejections.invalid("A group has 2 to " + Limits.GROUP_MEMBERS + " different datasets");
        }
        List<Dataset> members = names.stream()
                .map(name -> States.requireDataset(state, name, 0))
                .toList();
        for (Dataset member : members) {
            requireAlone(member, "A dataset can be in only one. See `tarn group delete GROUP`");
            requireSettled(member);
            if (member.hasRestore()
                    || member.getPushesList().stream().anyMatch(push -> push.getOfRestore() && States.running(push))) {
                throw Rejections.conflict("Dataset " + name(member)
                        + " is being restored. Wait for that, or end a restore that has stopped with `tarn abort`");
            }
        }
        requireOneLabel(Maps.toMap(
                names,
                name -> States.currentVersion(state.getDatasetsOrThrow(name)).getLabel()));
        long number = 1
                + members.stream()
                        .mapToLong(member -> States.currentVersion(member).getNumber())
                        .max()
                        .orElseThrow();
        Version first = Version.newBuilder()
                .setNumber(number)
                .setFirstNumber(number)
                .setGroupNumber(number)
                .setActivatedOffset(offset)
                .build();
        names.forEach(name -> VersionRules.change(state, offset, name, dataset -> {
            if (States.inFormat(state, 5)) {
                KeptVersions.setFirstNumber(dataset, number);
            }
            follow(state, dataset.setGroup(group).setGroupFrom(number), first, Succession.RENUMBERING);
        }));
    }

    /** What an unfinished restore of the group has left could otherwise be activated as any held push. */
    private static void leave(ClusterState.Builder state, Dataset.Builder dataset, long offset) {
        PushFailure reason =
                PushFailure.newBuilder().setMessage("Its group was deleted").build();
        for (Push push : List.copyOf(dataset.getPushesList())) {
            if (mayBeOfRestore(push) && States.running(push)) {
                PushRules.abort(state, dataset, offset, push.getId(), reason);
            }
        }
        RestoreRules.abort(state, dataset, offset, dataset.getRestore().getId());
        dataset.clearGroup().clearGroupFrom();
    }

    /** Whether aborting the push ends a trial that was begun for the whole group. */
    public static boolean endsTrial(DatasetOrBuilder dataset, long pushId) {
        return States.pushOnTrial(dataset)
                .filter(push -> push.getId() == pushId && push.getTogetherCount() > 0)
                .isPresent();
    }

    /** Only a command that names all members has had its sender's right checked on each. A controller needs none. */
    static void checkAbortByMember(ClusterStateOrBuilder state, DatasetOrBuilder dataset, Command command) {
        if (States.inFormat(state, 5)
                && command.getTerm() == 0
                && endsTrial(dataset, command.getAbortPush().getPushId())) {
            requireAlone(dataset, "End its trial with `tarn abort GROUP`");
        }
    }

    private static void abort(ClusterState.Builder state, long offset, List<Dataset> members, AbortPush abort) {
        String name = find(members, List.of(abort.getPushId())).keySet().stream()
                .findFirst()
                .orElseThrow(() -> Rejections.notFound("No member of the group has that push"));
        VersionRules.change(state, offset, name, dataset -> PushRules.abort(state, dataset, offset, abort));
        align(state, offset, name);
    }

    /** Throws CONFLICT while a full push is on trial or about to be served. */
    public static void requireSettled(Dataset member) {
        if (member.hasCanary()
                || member.getPushesList().stream()
                        .anyMatch(push ->
                                PushKind.of(push) == PushKind.FULL && PushState.of(push) == PushState.LOADING)) {
            throw Rejections.conflict(
                    "A push to " + name(member)
                            + " is on trial or about to be served. Wait for it, or end it with `tarn activate` or `tarn abort`");
        }
    }

    /** By member: the label that it would serve after these pushes. */
    private static Map<String, String> labels(List<Dataset> members, Map<String, Push> pushes) {
        Map<String, String> labels = new TreeMap<>();
        members.forEach(
                member -> labels.put(name(member), States.currentVersion(member).getLabel()));
        pushes.forEach((name, push) -> labels.put(name, push.getLabel()));
        return labels;
    }

    static boolean haveOneLabel(ClusterStateOrBuilder state, String group, Map<String, Push> pushes) {
        return Set.copyOf(labels(members(state, group), pushes).values()).size() == 1;
    }

    /** Before format 5, a restore's push looked like that of any backup. */
    private static boolean mayBeOfRestore(Push push) {
        return DeleteRules.isRestore(push) || (!push.hasOfRestore() && push.hasRestoredWrites());
    }

    private static void requireWholeRestore(List<Dataset> members, Map<String, Push> pushes) {
        Set<String> restored = Maps.filterValues(pushes, Groups::mayBeOfRestore).keySet();
        if (!restored.isEmpty() && restored.size() < members.size()) {
            throw Rejections.conflict(
                    "The held pushes of " + restored
                            + " belong to an unfinished restore, or are backups from before the upgrade. Run the restore again, or discard them with `tarn abort`");
        }
    }

    private static void requireOneLabel(Map<String, String> labels) {
        if (Set.copyOf(labels.values()).size() > 1) {
            throw Rejections.conflict("A group's members must serve the same label, but they would serve "
                    + Maps.transformValues(labels, label -> "'" + label + "'") + ". Push each with that --label first");
        }
    }

    private static void release(ClusterState.Builder state, long offset, List<Dataset> members, Command command) {
        ReleaseGroup release = command.getReleaseGroup();
        List<Long> ids = release.getPushIdsList();
        Map<String, Push> pushes = find(members, ids);
        if (ids.isEmpty() || pushes.size() != ids.size()) {
            throw Rejections.invalid("Name at least one push of the group's members, and at most one of each");
        }
        if (pushes.values().stream().allMatch(push -> PushState.of(push) == PushState.ACTIVATED)) {
            return;
        }
        long current = States.currentVersion(members.get(0)).getNumber();
        if (release.hasIfVersion() && release.getIfVersion() != current) {
            throw Rejections.conflict("The group is at version " + current + ", not " + release.getIfVersion());
        }
        // These pushes may be on trial, or the command may have been sent before.
        if (!pushes.values().stream()
                .allMatch(push -> Set.copyOf(push.getTogetherList()).equals(Set.copyOf(ids))
                        || (ids.size() == 1 && push.getTogetherCount() == 0 && push.getVersion() > 0))) {
            members.forEach(Groups::requireSettled);
        }
        requireOneLabel(labels(members, pushes));
        requireWholeRestore(members, pushes);
        pushes.forEach((name, push) -> VersionRules.change(state, offset, name, dataset -> {
            if (!PushKind.of(push).makesVersion()) {
                throw Rejections.invalid("Only a user's push can be released");
            }
            if (release.getCanaryRegion().isEmpty()) {
                PushRules.release(dataset, push.getId());
            } else {
                CanaryRules.request(
                        state,
                        dataset,
                        TryPush.newBuilder()
                                .setPushId(push.getId())
                                .setRegion(release.getCanaryRegion())
                                .build());
            }
            PushRules.replace(
                    dataset,
                    PushRules.notAborted(dataset, push.getId()).toBuilder()
                            .clearTogether()
                            .addAllTogether(ids));
        }));
    }

    private static void rollBack(ClusterState.Builder state, long offset, List<Dataset> members, Command command) {
        if (command.hasRollBackTo()
                && members.stream().allMatch(member -> RollbackRules.changesNothing(member.toBuilder(), command))) {
            throw Rejections.conflict(
                    "Group " + command.getDataset() + " already reads as version " + command.getRollBackTo());
        }
        boolean beneathPatches =
                members.stream().anyMatch(member -> RollbackRules.addsPatches(member.toBuilder(), command));
        members.forEach(member -> VersionRules.change(
                state,
                offset,
                name(member),
                dataset -> RollbackRules.rollBack(state, dataset, offset, command, beneathPatches)));
        // They were released to fit rows of the other members that are no longer served.
        holdReleased(state, offset, command.getDataset());
        List<Long> targets = members(state, command.getDataset()).stream()
                .map(States::currentVersion)
                .map(version -> beneathPatches ? -version.getPreviousPush() : version.getFirstNumber())
                .distinct()
                .toList();
        if (targets.size() > 1 || targets.get(0) < members.get(0).getGroupFrom()) {
            throw Rejections.conflict(
                    "Group " + command.getDataset()
                            + " can't go back to before it was created. Push again, or delete the group and roll each dataset back");
        }
    }

    /** For the record that starts format 5. Release 0.4.0 let a plain rollback of a group's first rollout empty its members. */
    static void dropWaysBackToNothing(ClusterState.Builder state) {
        state.build().getDatasetsMap().forEach((name, before) -> {
            Dataset.Builder dataset = before.toBuilder();
            for (int index = 0; index < before.getVersionsCount(); index++) {
                Version version = before.getVersions(index);
                if (version.getGroupNumber() != 0
                        && States.pushBeneath(before, version.getPushId())
                                .filter(push -> !push.getOverStream())
                                .isPresent()
                        && RollbackRules.previous(dataset, version)
                                .filter(target -> !VersionRules.hasLayers(target))
                                .isPresent()) {
                    state.putDatasets(
                            name,
                            dataset.setVersions(index, version.toBuilder().clearPreviousPush())
                                    .build());
                }
            }
        });
    }

    /** By dataset: the pushes that are served in one record with this one, itself included. */
    public static Map<String, Push> together(ClusterStateOrBuilder state, DatasetOrBuilder dataset, Push push) {
        return push.getTogetherCount() == 0 || dataset.getGroup().isEmpty()
                ? Map.of(name(dataset), push)
                : find(members(state, dataset.getGroup()), push.getTogetherList());
    }

    private static Map<String, Push> find(List<Dataset> members, List<Long> ids) {
        Map<String, Push> pushes = new TreeMap<>();
        members.forEach(member -> member.getPushesList().stream()
                .filter(push -> ids.contains(push.getId()))
                .forEach(push -> pushes.put(name(member), push)));
        return pushes;
    }

    /** Brings the other members of a dataset's group in line with what has just happened to it. */
    static void align(ClusterState.Builder state, long offset, String changed) {
        align(state, offset, changed, Succession.RENUMBERING);
    }

    static void align(ClusterState.Builder state, long offset, String changed, Succession succession) {
        Dataset leader = state.getDatasetsOrThrow(changed);
        for (Dataset member : members(state, leader.getGroup())) {
            VersionRules.change(state, offset, name(member), dataset -> {
                alignVersions(state, offset, dataset, leader, succession);
                holdAgain(dataset, push -> isWidowed(state, dataset, push));
            });
        }
    }

    private static void alignVersions(
            ClusterState.Builder state, long offset, Dataset.Builder dataset, Dataset leader, Succession succession) {
        Version lead = States.currentVersion(leader);
        long canary = dataset.getCanary().getNumber();
        if (dataset.hasCanary() && canary == lead.getNumber()) {
            dataset.clearCanary();
        } else if (dataset.hasCanary() && canary != leader.getCanary().getNumber()) {
            CanaryRules.end(state, dataset, offset, "The trial of its group ended");
        }
        if (States.currentVersion(dataset).getNumber() < lead.getNumber()) {
            follow(state, dataset, lead, succession);
        }
        if (leader.hasCanary() && !dataset.hasCanary()) {
            PushRules.abortCheckpoint(dataset, "Its group began a trial");
            dataset.setCanary(following(state, dataset, leader.getCanary(), succession));
        }
    }

    /** Whether a push that was released with this one has been aborted. */
    private static boolean isWidowed(ClusterState.Builder state, Dataset.Builder dataset, Push push) {
        return together(state, dataset, push).values().stream()
                        .filter(States::running)
                        .count()
                < push.getTogetherCount();
    }

    static void holdReleased(ClusterState.Builder state, long offset, String group) {
        members(state, group)
                .forEach(member -> VersionRules.change(
                        state,
                        offset,
                        name(member),
                        dataset -> holdAgain(
                                dataset,
                                push -> push.getTogetherCount() > 0 && PushState.of(push) == PushState.LOADING)));
    }

    /** Has released pushes wait for a user again. */
    private static void holdAgain(Dataset.Builder dataset, Predicate<Push> chosen) {
        for (Push push : List.copyOf(dataset.getPushesList())) {
            if (States.running(push) && chosen.test(push)) {
                PushRules.replace(
                        dataset,
                        push.toBuilder().setHeld(true).clearCanaryRegion().clearTogether());
            }
        }
    }

    private static void follow(
            ClusterState.Builder state, Dataset.Builder dataset, Version lead, Succession succession) {
        dataset.addVersions(following(state, dataset, lead, succession));
        VersionRules.evict(state, dataset);
        VersionRules.dropUnneeded(dataset);
    }

    /** The dataset's current layers, in the lead's place in the group's history. */
    private static Version following(
            ClusterStateOrBuilder state, Dataset.Builder dataset, Version lead, Succession succession) {
        Version current = States.currentVersion(dataset);
        return succession
                .place(state, dataset, lead.toBuilder())
                .setFirstNumber(lead.getFirstNumber())
                .setGroupNumber(lead.getGroupNumber())
                .clearFormer()
                .clearNumbers()
                .setPushId(current.getPushId())
                .clearPatches()
                .addAllPatches(current.getPatchesList())
                .clearCut()
                .addAllCut(current.getCutList())
                .clearMinPosition()
                .addAllMinPosition(current.getMinPositionList())
                .setAsOfMs(current.getAsOfMs())
                .setLabel(current.getLabel())
                .setBaseHeartbeats(Patches.baseHeartbeats(current))
                .build();
    }

    private static String name(DatasetOrBuilder dataset) {
        return dataset.getSpec().getName();
    }
}
