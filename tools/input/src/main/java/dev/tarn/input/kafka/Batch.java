package dev.tarn.input.kafka;

import dev.tarn.proto.FieldUpdates;
import dev.tarn.protocol.Limits;
import dev.tarn.push.write.Change;
import dev.tarn.push.write.Change.Kind;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The writes of some messages, arranged so that sending them again does no harm, however many were saved before.
 *
 * <p>A key's writes are combined into as few as have the same effect. A lone put, delete or set can simply be repeated.
 * Any other write gets an id, by which a repeat is known. Writes whose order matters go in successive rounds, since the
 * log may take a later write of one request and not an earlier one.
 */
final class Batch {
    private static final long REQUEST_BYTES = Limits.REQUEST_BYTES / 4;

    private final boolean ordered;
    private final Map<ByteBuffer, Writes> byKey = new LinkedHashMap<>();

    /** @param origin names the message and the part of it */
    private record Entry(Change change, String origin) {}

    /** One key's, and where the set stands that the next can be combined with. */
    private static final class Writes {
        final List<Entry> entries = new ArrayList<>();
        int lastSet = -1;
    }

    /** @param ordered whether a column decides which write wins, so that the last supersedes none */
    Batch(boolean ordered) {
        this.ordered = ordered;
    }

    void add(Change change, String origin) {
        Writes writes = byKey.computeIfAbsent(ByteBuffer.wrap(change.key()), _ -> new Writes());
        // A write with the user's own id may be a repeat, which must undo nothing.
        boolean supersedes = !ordered && change.id() == null;
        if (supersedes && change.kind() == Kind.WHOLE) {
            writes.entries.clear();
        }
        Change both = supersedes && writes.lastSet >= 0 && change.kind() == Kind.SET
                ? combine(writes.entries.get(writes.lastSet).change, change)
                : null;
        if (both != null) {
            writes.entries.set(writes.lastSet, new Entry(both, origin));
            return;
        }
        if (change.kind() != Kind.MERGE) {
            writes.lastSet = supersedes && change.kind() == Kind.SET ? writes.entries.size() : -1;
        }
        writes.entries.add(new Entry(change, origin));
    }

    void clear() {
        byKey.clear();
    }

    /** Each must be saved before the next is sent. */
    List<List<Change>> requests() {
        List<List<Change>> rounds = new ArrayList<>();
        for (Writes writes : byKey.values()) {
            int round = 0;
            Round current = new Round();
            for (Entry entry : writes.entries) {
                Change change = entry.change;
                if (!current.admits(change)) {
                    round++;
                    current = new Round();
                }
                current.add(change.kind());
                if (round == rounds.size()) {
                    rounds.add(new ArrayList<>());
                }
                boolean repeatable = writes.entries.size() == 1 && change.kind() != Kind.MERGE;
                rounds.get(round).add(repeatable || change.id() != null ? change : change.withId(entry.origin));
            }
        }
        return rounds.stream().flatMap(round -> split(round).stream()).toList();
    }

    /** The kinds of write that one key has in one round. A feed's sets and merges name different fields. */
    private final class Round {
        private final Set<Kind> kinds = EnumSet.noneOf(Kind.class);

        boolean admits(Change change) {
            Kind kind = change.kind();
            if (kind == Kind.MERGE) {
                return !kinds.contains(Kind.WHOLE);
            }
            boolean wipesMerges = kind == Kind.WHOLE && kinds.contains(Kind.MERGE);
            // These can't be combined, and a round for each would slow a hot key to a crawl.
            boolean uncombined = ordered || change.id() != null;
            return !wipesMerges && (uncombined || !(kinds.contains(Kind.WHOLE) || kinds.contains(Kind.SET)));
        }

        void add(Kind kind) {
            kinds.add(kind);
        }
    }

    /** Null unless one set can stand for both. */
    private static @Nullable Change combine(Change earlier, Change later) {
        FieldUpdates first = earlier.fields();
        FieldUpdates second = later.fields();
        if (first == null || second == null || first.getSchemaId() != second.getSchemaId()) {
            return null;
        }
        FieldUpdates both = first.toBuilder().mergeFrom(second).build();
        return both.getSerializedSize() > Limits.VALUE_BYTES ? null : Change.set(later.key(), both);
    }

    private static List<List<Change>> split(List<Change> round) {
        List<List<Change>> requests = new ArrayList<>();
        long bytes = 0;
        for (Change change : round) {
            if (requests.isEmpty()
                    || bytes >= REQUEST_BYTES
                    || requests.getLast().size() == Limits.KEYS_PER_REQUEST) {
                requests.add(new ArrayList<>());
                bytes = 0;
            }
            requests.getLast().add(change);
            bytes += change.bytes();
        }
        return requests;
    }
}
