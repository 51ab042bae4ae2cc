package dev.tarn.simulation;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

    private static final long NEVER = Long.MIN_VALUE;
    private static final Map<String, Object> DEFAULTS = Map.of("order", 0L, "sum", 0L, "list", List.of());

    enum Change {
        PUT,
        DELETE,
        SET,
        ADD,
        APPEND,
        /** It counts whatever the cut is, and no later write does. */
        ERASE
    }

    /** A put, set or delete has an order among its fields. An addition has a sum, and an append a list. */
    record Write(int key, Change change, Map<String, Object> fields, String label) {
        Write(int key, Change change, Map<String, Object> fields) {
            this(key, change, fields, "");
        }
    }

    /** @param rank rises with each cut that is taken */
    record Cut(int writes, int rank) {}

    /**
     * A version after so many writes.
     *
     * @param pushed whether it comes back by a push, which takes over ordered deletes, and not by a restore
     */
    record Backup(Version of, int writes, boolean pushed) {}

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
            return !full.rows.isEmpty()
                    && full.rows.equals(other.pushes.getFirst().rows)
                    && label().equals(other.label());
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

    /** A key's fields or null, the order that a write must reach, and that of a delete which no put has replaced. */
    private record State(Map<String, Object> fields, long order, long deleted) {}

    private final boolean ordered;
    private final List<Write> writes = new ArrayList<>();
    /** By the index of a write that was sent again: that of its first copy. */
    private final Map<Integer, Integer> originals = new HashMap<>();

    private final BitSet lost = new BitSet();

    Oracle(boolean ordered) {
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
        if (writes.subList(0, upTo).contains(new Write(key, Change.ERASE, Map.of()))) {
            return null;
        }
        Map<String, Object> fields = state(version, key, upTo).fields();
        return fields != null && fields.containsKey("required") ? fields : null;
    }

    private State state(Version version, int key, int upTo) {
        State state = pushed(version, key);
        for (int next = version.owner(key).cut.writes; next < upTo; next++) {
            Write write = writes.get(next);
            if (write.key == key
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
            if (!owner.restores.pushed || saved.fields != null || saved.deleted != NEVER) {
                return saved;
            }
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
        return new State(
                switch (write.change()) {
                    case PUT -> with(DEFAULTS, given);
                    case DELETE, ERASE -> null;
                    case SET -> with(had, given);
                    case ADD -> with(had, Map.of("sum", (long) had.get("sum") + (long) given.get("sum")));
                    case APPEND -> with(had, Map.of("list", lastOf(had.get("list"), given.get("list"))));
                },
                order,
                switch (write.change()) {
                    case PUT -> NEVER;
                    case DELETE -> order;
                    case SET, ADD, APPEND, ERASE -> state.deleted();
                });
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
