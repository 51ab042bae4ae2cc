package dev.tarn.controller.plan;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Breaks slices up. A dataset's partitions take turns among some ways, and the partitions of one way that have the same servers
 * are a block. Servers trade their places in blocks of one way and size, until no two share more than one block.
 *
 * <p>A trade keeps every server's count and every partition's zones. It lowers the sum of the squares of what pairs share beyond
 * the limit, so trading comes to an end. Where that takes copies, a server takes part in one trade at a time, and only while all
 * its partitions are sound. So blocks stay whole, and neighbours few.
 */
final class Scatterer {
    /** How many servers are considered for one place. */
    private static final int CANDIDATES = 24;

    /** The servers are in ring order. */
    private record Block(int way, List<Node> servers) {
        Block replace(Node from, Node to) {
            return of(way, servers.stream().map(node -> node.equals(from) ? to : node));
        }

        static Block of(int way, Stream<Node> servers) {
            return new Block(
                    way,
                    servers.sorted(Comparator.comparingInt(node -> node.index)).toList());
        }
    }

    private record Seat(Block block, Node node) {}

    private record Trade(Seat mine, Seat theirs) {}

    private final DraftPlacement layout;
    private final RebuildAdmission admission;
    private final int ways;
    private final int limit;
    private final boolean inColumns;
    private final Map<Block, List<Line>> blocks = new LinkedHashMap<>();
    private final SetMultimap<Node, Block> blocksOn = LinkedHashMultimap.create();
    private final Set<Node> busy = new HashSet<>();

    /** @param movable those of the layout's lines that may move: new ones, or else ones that have been placed */
    Scatterer(DraftPlacement layout, RebuildAdmission admission, int ways, List<Line> movable) {
        this.layout = layout;
        this.admission = admission;
        this.ways = ways;
        long zones = layout.targets.stream().map(node -> node.zone).distinct().count();
        inColumns = zones == 1 || zones >= 2L * layout.copies;
        limit = Math.ceilDiv(layout.lines.size() * layout.copies, layout.targets.size() * ways);
        for (Line line : movable) {
            add(line);
            if (!line.settled()
                    || line.goal.size() != layout.copies
                    || !Iterables.all(line.goal, Node::takesReplicas)) {
                busy.addAll(line.goal);
                busy.addAll(line.replicas);
            }
        }
    }

    /** Makes the trades that the budget admits. Returns whether none is left to make, now or later. */
    boolean scatter() {
        for (boolean again = true; again; ) {
            again = false;
            for (Block block : List.copyOf(blocks.keySet())) {
                again |= isDue(block) && make(trades(block, neighbours(block)).filter(this::isBegun));
            }
            for (Block block : List.copyOf(blocks.keySet())) {
                again |= isDue(block) && make(trades(block, strangers(block)));
            }
        }
        return busy.isEmpty();
    }

    private boolean isDue(Block block) {
        return isFree(block) && Iterables.any(block.servers, node -> isCrowded(new Seat(block, node)));
    }

    private boolean isFree(Block block) {
        return blocks.containsKey(block) && !Iterables.any(block.servers, busy::contains);
    }

    private boolean isCrowded(Seat seat) {
        return Iterables.any(
                seat.block.servers, mate -> !mate.equals(seat.node) && layout.shared(mate, seat.node) > limit);
    }

    /** The budget admits a trade bit by bit. Meanwhile both blocks exist in both forms. */
    private boolean isBegun(Trade trade) {
        return blocks.containsKey(trade.mine.block.replace(trade.mine.node, trade.theirs.node))
                && blocks.containsKey(trade.theirs.block.replace(trade.theirs.node, trade.mine.node));
    }

    private List<Node> neighbours(Block block) {
        return block.servers.stream()
                .flatMap(node -> blocksOn.get(node).stream())
                .filter(other -> other.way == block.way)
                .flatMap(other -> other.servers.stream())
                .filter(node -> !block.servers.contains(node))
                .distinct()
                .toList();
    }

    private List<Node> strangers(Block block) {
        List<Node> ring = layout.targets;
        int start = new SplittableRandom(lines(block).getFirst().partition).nextInt(ring.size());
        List<Node> found = new ArrayList<>();
        for (int i = 0; i < Math.min(ring.size(), CANDIDATES * layout.copies); i++) {
            found.add(ring.get((start + i) % ring.size()));
        }
        return found;
    }

    private Stream<Trade> trades(Block block, List<Node> candidates) {
        List<Trade> trades = new ArrayList<>();
        for (Node node : block.servers) {
            Seat mine = new Seat(block, node);
            for (Node other : isCrowded(mine) ? candidates : List.<Node>of()) {
                for (Block theirs :
                        keepsColumns(node, other) && fits(other, mine) ? blocksOn.get(other) : Set.<Block>of()) {
                    if (theirs.way == block.way
                            && isFree(theirs)
                            && lines(theirs).size() == lines(block).size()
                            && fits(node, new Seat(theirs, other))) {
                        trades.add(new Trade(mine, new Seat(theirs, other)));
                    }
                }
            }
        }
        return trades.stream();
    }

    /**
     * Slices are cut from the ring, so every third server is in a column that holds each partition once. While that lasts, a
     * batch-get needs no more messages than a column has servers. Three zones are such columns by themselves, and with
     * a few more, too few trades would suit both zones and columns.
     */
    private boolean keepsColumns(Node one, Node other) {
        return !inColumns || one.index % layout.copies == other.index % layout.copies;
    }

    /** Whether a server can take the seat without crowding a zone or a machine. */
    private static boolean fits(Node node, Seat seat) {
        int zoneMates = 0;
        int machineMates = 0;
        for (Node mate : seat.block.servers) {
            if (!mate.equals(seat.node)) {
                zoneMates += count(mate.zone == node.zone) - count(mate.zone == seat.node.zone);
                machineMates += count(mate.machine().equals(node.machine()))
                        - count(mate.machine().equals(seat.node.machine()));
            }
        }
        return zoneMates <= 0 && machineMates <= 0 && !seat.block.servers.contains(node);
    }

    private static int count(boolean holds) {
        return holds ? 1 : 0;
    }

    private long gain(Trade trade) {
        return gain(trade.mine, trade.theirs) + gain(trade.theirs, trade.mine);
    }

    private long gain(Seat seat, Seat other) {
        int size = lines(seat.block).size();
        long gain = 0;
        for (Node mate : seat.block.servers) {
            // A server that is in both blocks goes on sharing as much with both traders.
            if (!mate.equals(seat.node) && !other.block.servers.contains(mate)) {
                int left = layout.shared(mate, seat.node);
                int joined = layout.shared(mate, other.node);
                gain += crowding(left) - crowding(left - size) + crowding(joined) - crowding(joined + size);
            }
        }
        return gain;
    }

    private long crowding(int shared) {
        long excess = Math.max(0, shared - limit);
        return excess * excess;
    }

    /** Makes the best of the trades, as far as it is admitted. Returns whether there was one that helps. */
    private boolean make(Stream<Trade> trades) {
        Optional<Trade> best = trades.max(Comparator.comparingLong(this::gain)).filter(trade -> gain(trade) > 0);
        best.ifPresent(trade -> make(trade.mine, trade.theirs));
        return best.isPresent();
    }

    private void make(Seat one, Seat other) {
        List<Line> mine = remove(one.block);
        List<Line> theirs = remove(other.block);
        for (int i = 0; i < mine.size(); i++) {
            if (admission.admitsTrade(mine.get(i), other.node, theirs.get(i), one.node)) {
                admission.trade(mine.get(i), one.node, other.node);
                admission.trade(theirs.get(i), other.node, one.node);
            }
        }
        if (mine.getFirst().isNew()) {
            Iterables.concat(mine, theirs).forEach(this::add);
        } else {
            busy.addAll(one.block.servers);
            busy.addAll(other.block.servers);
        }
    }

    private void add(Line line) {
        Block block = Block.of(line.partition % ways, line.goal.stream());
        blocks.computeIfAbsent(block, _ -> new ArrayList<>()).add(line);
        block.servers.forEach(node -> blocksOn.put(node, block));
    }

    private List<Line> remove(Block block) {
        List<Line> lines = lines(block);
        blocks.remove(block);
        block.servers.forEach(node -> blocksOn.remove(node, block));
        return lines;
    }

    private List<Line> lines(Block block) {
        return blocks.getOrDefault(block, List.of());
    }
}
