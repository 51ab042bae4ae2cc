package dev.tarn.simulation;

import com.google.common.collect.Range;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What the manual says that a dataset reads as, given only what its user did. It uses no class of the product, and knows
 * nothing of offsets, partitions, checkpoints or the control log. A cut is how many writes the user had made.
 */
final class Oracle {
    static final String SCHEMA = """
            {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "int"},
              {"name": "required", "type": "long"}, {"name": "order", "type": "long", "default": 0},
              {"name": "sum", "type": "long", "default": 0},
              {"name": "list", "type": {"type": "array", "items": "long"}, "default": []}]}""";
    static final List<String> FIELDS = List.of("required", "order", "sum", "list");
    static final int KEYS = 6;
    static final int KEEP_LAST = 3;

    static final long NO_EVENT = Long.MAX_VALUE;

    private static final long NEVER = Long.MIN_VALUE;
    private static final Map<String, Object> DEFAULTS = Map.of("order", 0L, "sum", 0L, "list", List.of());

    enum Change {
        PUT,
        DELETE,
        SET,
        ADD,
        APPEND,
        /** It counts whatever the cut is, and no later write does. */
        ERASE,
        /** No write, but a pause that is longer than the time to live. It is for all keys. */
        EXPIRE
    }

    /** A put, set or delete has an order among its fields. An addition has a sum, and an append a list. */
    record Write(int key, Change change, Map<String, Object> fields, String label, long eventMs) {
        Write(int key, Change change, Map<String, Object> fields, String label) {
            this(key, change, fields, label, NO_EVENT);
        }

        Write(int key, Change change, Map<String, Object> fields) {
            this(key, change, fields, "");
        }
    }

    /**
     * @param rank rises with each cut that is taken
     * @param eventsFromMs the as-of time, if the push gives one
     */
    record Cut(int writes, int rank, long eventsFromMs) {
        Cut(int writes, int rank) {
            this(writes, rank, NEVER);
        }
    }

    /**
     * A version after so many writes.
     *
     * @param pushed whether it comes back by a push, which takes over ordered deletes, and not by a restore
     * @param file what the user has saved. It only tells whether two backups are the same
     */
    record Backup(Version of, int writes, boolean pushed, Set<Object> file) {
        Backup(Version of, int writes, boolean pushed) {
            this(of, writes, pushed, new HashSet<>());
        }
    }

    /** A patch's row deletes its key if it has nothing but an order. */
    record Push(
            String name,
            boolean patch,
            String label,
            Cut cut,
            Map<Integer, Map<String, Object>> rows,
            Backup restores) {
        Push(String name, boolean patch, String label, Cut cut, Map<Integer, Map<String, Object>> rows) {
            this(name, patch, label, cut, rows, null);
        }

        /** Of two with the same cut, the one that began later. Its name ends with a higher number. */
        boolean isNewerThan(Push other) {
            return cut.rank != other.cut.rank ? cut.rank > other.cut.rank : number() > other.number();
        }

        private int number() {
            return Integer.parseInt(name.substring(name.indexOf(' ') + 1));
        }
    }

    /**
     * A full push and the patches on top of it. A rollback serves an earlier version again.
     *
     * @param replaced what was served before the full push
     */
    record Version(List<Push> pushes, Version replaced) {
        static final Version EMPTY =
                new Version(List.of(new Push("no push", false, "", new Cut(0, 0), Map.of())), null);

        /** A full push keeps the patches that have its label and more recent data. */
        Version after(Push next) {
            if (next.patch) {
                return new Version(
                        Stream.concat(pushes.stream(), Stream.of(next)).toList(), replaced);
            }
            Stream<Push> kept = pushes.stream()
                    .filter(push -> push.patch && push.label.equals(next.label) && push.isNewerThan(next));
            return new Version(Stream.concat(Stream.of(next), kept).toList(), this);
        }

        boolean hasFullPushOf(Version other) {
            Push full = pushes.getFirst();
            Push others = other.pushes.getFirst();
            boolean sameRows = (full.restores != null && others.restores != null)
                    ? full.restores.file.equals(others.restores.file)
                    : !full.rows.isEmpty() && full.rows.equals(others.rows);
            return sameRows && label().equals(other.label());
        }

        /** Whether it stays beside a repeat, as it does if that is a restore or has dropped patches. */
        boolean outlives(Version repeat) {
            return repeat.pushes.getFirst().restores != null || repeat.pushes.size() < pushes.size();
        }

        Version withPatchesOf(Version other) {
            return new Version(
                    Stream.concat(pushes.stream(), other.pushes.stream().skip(1))
                            .distinct()
                            .toList(),
                    replaced);
        }

        boolean takes(Push next) {
            return next.patch
                    ? next.label.equals(label()) && next.cut.writes >= pushes.getLast().cut.writes
                    : next.cut.writes >= pushes.getFirst().cut.writes;
        }

        boolean discards(int write) {
            Push full = pushes.getFirst();
            if (full.restores == null) {
                return replaced != null && replaced.discards(write);
            }
            return write < full.restores.writes ? full.restores.of.discards(write) : write < full.cut.writes;
        }

        Push owner(int key) {
            return pushes.stream()
                    .reduce((older, newer) -> newer.rows.containsKey(key) ? newer : older)
                    .orElseThrow();
        }

        long eventsFromMs(int key) {
            Push owner = owner(key);
            return owner.restores == null ? owner.cut.eventsFromMs : owner.restores.of.eventsFromMs(key);
        }

        String label() {
            return pushes.getFirst().label;
        }

        @Override
        public String toString() {
            return pushes.stream()
                            .map(push -> push.name + " from write " + push.cut.writes)
                            .toList() + " " + label();
        }
    }

    /**
     * A key's fields or null, the order that a write must reach, and that of a delete which no lasting put has replaced.
     *
     * @param beneath what is left once the streamed writes have expired, or null if there are none
     */
    private record State(Map<String, Object> fields, long order, long deleted, State beneath) {
        State(Map<String, Object> fields, long order, long deleted) {
            this(fields, order, deleted, null);
        }

        State expired() {
            return beneath == null ? this : beneath;
        }
    }

    private final boolean ordered;
    private final List<Write> writes = new ArrayList<>();
    /** By the index of a write that was sent again: that of its first copy. */
    private final Map<Integer, Integer> originals = new HashMap<>();

    private final BitSet lost = new BitSet();

    private final boolean expires;
    /** The lost writes that a checkpoint may still hold. */
    private Range<Integer> doubtful = Range.closedOpen(0, 0);

    Oracle(boolean ordered) {
        this(ordered, false);
    }

    Oracle(boolean ordered, boolean expires) {
        this.expires = expires;
        this.ordered = ordered;
    }

    boolean ordered() {
        return ordered;
    }

    /** Each write is added once, however often it is sent. */
    void add(Write write) {
        writes.add(write);
    }

    /** The write is sent again with its id. Returns its first copy. */
    int addCopy(int index) {
        originals.put(writes.size(), original(index));
        writes.add(writes.get(index));
        return original(index);
    }

    /** The log has lost the writes from this one on. */
    void lose(int from) {
        lost.set(from, writes.size());
    }

    /** The same, but a checkpoint may hold them up to any one. */
    void loseUnlessCheckpointed(int from) {
        lose(from);
        doubtful = Range.closedOpen(from, writes.size());
    }

    private int original(int index) {
        return originals.getOrDefault(index, index);
    }

    private boolean counts(Version version, int index) {
        return !lost.get(index)
                && IntStream.range(original(index), index)
                        .noneMatch(earlier -> original(earlier) == original(index)
                                && !lost.get(earlier)
                                && !version.discards(earlier));
    }

    List<Write> writes() {
        return writes;
    }

    /** What the key reads as in a version after so many writes, or null if it is absent. */
    Map<String, Object> read(Version version, int key, int upTo) {
        Map<String, Object> fields = row(version, key, upTo);
        return fields != null && fields.containsKey("required") ? fields : null;
    }

    /** The same, but a row that lacks a required field shows. */
    Map<String, Object> row(Version version, int key, int upTo) {
        return writes.subList(0, upTo).contains(new Write(key, Change.ERASE, Map.of()))
                ? null
                : state(version, key, upTo).fields();
    }

    boolean mayRead(Version version, int key, int upTo, Predicate<Map<String, Object>> fits) {
        boolean explained = fits.test(read(version, key, upTo));
        for (int held = doubtful.lowerEndpoint(); !explained && doubtful.contains(held); held++) {
            lost.clear(held);
            explained = fits.test(read(version, key, upTo));
        }
        lost.set(doubtful.lowerEndpoint(), doubtful.upperEndpoint());
        return explained;
    }

    private State state(Version version, int key, int upTo) {
        State state = pushed(version, key);
        for (int next = version.owner(key).cut.writes; next < upTo; next++) {
            Write write = writes.get(next);
            if (write.change == Change.EXPIRE) {
                state = state.expired();
            } else if (write.key == key
                    && write.eventMs >= version.eventsFromMs(key)
                    && counts(version, next)
                    && (write.label.isEmpty() || write.label.equals(version.label()))) {
                state = apply(state, write);
            }
        }
        return state;
    }

    /** An ordered delete is remembered until a push has the key. */
    private State pushed(Version version, int key) {
        Push owner = version.owner(key);
        if (owner.restores != null) {
            State saved = state(owner.restores.of, key, owner.restores.writes);
            if (owner.restores.pushed && saved.fields == null) {
                long deleted = Math.max(saved.deleted, state(version.replaced, key, owner.cut.writes).deleted);
                return new State(null, deleted, deleted);
            }
            return writes.subList(owner.restores.writes, owner.cut.writes).stream()
                            .anyMatch(write -> write.change == Change.EXPIRE)
                    ? saved.expired()
                    : saved;
        }
        Map<String, Object> row = owner.rows.get(key);
        if (row != null) {
            long order = (long) row.get("order");
            return row.size() == 1 ? new State(null, order, order) : new State(with(DEFAULTS, row), order, NEVER);
        }
        long deleted = version.replaced == null ? NEVER : state(version.replaced, key, owner.cut.writes).deleted;
        return new State(null, deleted, deleted);
    }

    private State apply(State state, Write write) {
        long order = (long) write.fields().getOrDefault("order", state.order());
        if (ordered && order < state.order()) {
            return state;
        }
        Map<String, Object> had = state.fields() == null ? DEFAULTS : state.fields();
        Map<String, Object> given = write.fields();
        long deleted = switch (write.change()) {
            case PUT -> expires ? state.deleted() : NEVER;
            case DELETE -> order;
            case SET, ADD, APPEND, ERASE, EXPIRE -> state.deleted();
        };
        boolean hidesPush = write.change() == Change.PUT || write.change() == Change.DELETE;
        return new State(
                switch (write.change()) {
                    case PUT -> with(DEFAULTS, given);
                    case DELETE, ERASE, EXPIRE -> null;
                    case SET -> with(had, given);
                    case ADD -> with(had, Map.of("sum", (long) had.get("sum") + (long) given.get("sum")));
                    case APPEND -> with(had, Map.of("list", lastOf(had.get("list"), given.get("list"))));
                },
                order,
                deleted,
                hidesPush ? new State(null, deleted, deleted) : state.expired());
    }

    private static List<?> lastOf(Object older, Object newer) {
        List<?> all = Stream.concat(((List<?>) older).stream(), ((List<?>) newer).stream())
                .toList();
        return all.subList(Math.max(0, all.size() - KEEP_LAST), all.size());
    }

    private static Map<String, Object> with(Map<String, Object> fields, Map<String, Object> changed) {
        Map<String, Object> all = new HashMap<>(fields);
        all.putAll(changed);
        return all;
    }
}
