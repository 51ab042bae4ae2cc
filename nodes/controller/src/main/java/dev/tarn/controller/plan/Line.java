package dev.tarn.controller.plan;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.tarn.controller.plan.Readiness.Standing;
import dev.tarn.proto.Placement;
import dev.tarn.proto.Version;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.Rewrites;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One partition's placement while it is being planned. */
final class Line {
    final DraftPlacement layout;
    final int partition;
    final Placement before;
    final List<Node> replicas = new ArrayList<>();
    final List<Node> joining = new ArrayList<>();

    /** Where its replicas will be once all planned moves are done, those that wait for a budget included. */
    final List<Node> goal = new ArrayList<>();

    @Nullable
    Node leaving;

    private final Readiness readiness;
    private final List<Node> asked = new ArrayList<>(States.FEWEST_REPLICAS);
    private final List<Standing> standings = new ArrayList<>(States.FEWEST_REPLICAS);

    Line(DraftPlacement layout, int partition, Placement before, Map<String, Node> nodes, Readiness readiness) {
        this.layout = layout;
        this.partition = partition;
        this.before = before;
        this.readiness = readiness;
        resolve(before.getReplicasList(), nodes, replicas);
        resolve(before.getJoiningList(), nodes, joining);
        leaving = nodes.get(before.getLeaving());
    }

    /** A removed server is left out. */
    private static void resolve(List<String> names, Map<String, Node> nodes, List<Node> found) {
        for (String name : names) {
            Node node = nodes.get(name);
            if (node != null) {
                found.add(node);
            }
        }
    }

    /** It has never been placed, so there is nothing to copy. */
    boolean isNew() {
        return before.getReplicasCount() == 0 && before.getJoiningCount() == 0;
    }

    boolean serving(Node node) {
        return is(node, Standing.SERVING);
    }

    boolean is(Node node, Standing standing) {
        return node.up() && standing(node) == standing;
    }

    /** A plan asks about each replica a dozen times, and looking up its report is most of what a plan costs. */
    private Standing standing(Node node) {
        int at = asked.indexOf(node);
        if (at >= 0) {
            return standings.get(at);
        }
        asked.add(node);
        standings.add(readiness.standing(node.name(), layout.dataset.getId(), partition));
        return standings.getLast();
    }

    private boolean keeps(Node node) {
        return node.keepsReplicas() && !is(node, Standing.STUCK);
    }

    int servingCount() {
        return (int) replicas.stream().filter(this::serving).count();
    }

    /** Whether a move for the sake of balance may start. */
    boolean settled() {
        return isNew() || (joining.isEmpty() && goal.equals(replicas) && servingCount() == replicas.size());
    }

    /** Promotes finished rebuilds, drops the replicas that they replace, and cancels those no longer wanted. */
    void finishRebuilds() {
        boolean mayDrop = followsLog();
        joining.removeIf(node -> mayDrop && !keeps(node));
        List<Node> finished = joining.stream().filter(this::rebuilt).toList();
        joining.removeAll(finished);
        replicas.addAll(finished);
        while (mayDrop && replicas.size() > layout.copies && !replicas.stream().allMatch(this::stays)) {
            replicas.remove(Collections.min(replicas.reversed(), Comparator.comparingInt(this::worth)));
        }
        if (joining.isEmpty() || !replicas.contains(leaving)) {
            leaving = null;
        }
        for (Node node : replicas) {
            if (stays(node)) {
                layout.add(this, node);
            }
        }
        while (mayDrop && !joining.isEmpty() && goal.size() + joining.size() > layout.copies) {
            joining.removeLast();
        }
        joining.stream().filter(this::fillsAPlace).forEach(node -> layout.add(this, node));
    }

    /** A failed joiner that can't be dropped yet gets a successor. Stuck ones keep their files, so only a few do. */
    private boolean fillsAPlace(Node joiner) {
        return keeps(joiner) || (joiner.keepsReplicas() && joining.size() > layout.copies);
    }

    private boolean stays(Node node) {
        return keeps(node) && !node.equals(leaving);
    }

    /** Drops sound replicas that are more than the dataset asks for. Those that serve are the last to go. */
    void dropSurplus() {
        while (goal.size() > layout.copies && followsLog()) {
            Node surplus = Collections.max(
                    goal.reversed(),
                    Comparator.comparing((Node node) -> !rebuilt(node))
                            .thenComparing(node -> !serving(node))
                            .thenComparingInt(node -> zoneMates(node, node))
                            .thenComparing(layout::compareLoad));
            layout.remove(this, surplus);
            replicas.remove(surplus);
        }
    }

    /** None does while the log holds its stream back, when any member may have the only copy of lost records. */
    private boolean followsLog() {
        return Iterables.any(Iterables.concat(replicas, joining), node -> serving(node) && fresh(node));
    }

    private boolean rebuilt(Node node) {
        return hasCopied(node) && fresh(node);
    }

    private boolean fresh(Node node) {
        return readiness.fresh(node.name(), layout.dataset.getId(), partition);
    }

    /** It needs the previous base too, or a rollback would not be instant. */
    boolean hasCopied(Node node) {
        return serving(node)
                && layout.dataset.getVersionsList().stream()
                        .map(Version::getPushId)
                        .map(push -> Rewrites.storedId(layout.dataset, push))
                        .allMatch(push ->
                                push == 0 || readiness.holds(node.name(), layout.dataset.getId(), partition, push));
    }

    private int worth(Node node) {
        if (!keeps(node)) {
            return node.up() ? 1 : 0;
        }
        return node.equals(leaving) ? 2 : 3;
    }

    /** How many members of the goal, other than {@code except}, share the node's zone. */
    int zoneMates(Node node, @Nullable Node except) {
        int mates = 0;
        for (int i = 0; i < goal.size(); i++) {
            Node member = goal.get(i);
            if (member.zone == node.zone && !member.equals(except)) {
                mates++;
            }
        }
        return mates;
    }

    Placement after() {
        return Placement.newBuilder()
                .addAllReplicas(Lists.transform(replicas, Node::name))
                .addAllJoining(Lists.transform(joining, Node::name))
                .setLeaving(leaving == null ? "" : leaving.name())
                .build();
    }
}
