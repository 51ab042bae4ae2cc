package dev.tarn.server.replication;

import dev.tarn.protocol.Limits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The definition of a read: the key's writes, replayed from the cut over its pushed row. Rows are plain maps. */
record Replay(List<Write> log, boolean ordered, long ttlMs) {
    static final String ORDER = "t";

    enum Change {
        HEARTBEAT,
        PUT,
        DELETE,
        SET,
        SET_IF_PRESENT,
        ADD,
        APPEND
    }

    /** A delete's fields are its order alone. */
    record Write(
            String key,
            Change change,
            Map<String, Object> fields,
            int keepLast,
            @Nullable Long eventMs,
            String id,
            long savedMs) {
        boolean merges() {
            return change == Change.ADD || change == Change.APPEND;
        }

        Write againAt(long timeMs) {
            return new Write(key, change, fields, keepLast, eventMs, id, timeMs);
        }
    }

    record Push(Map<String, Map<String, Object>> rows, int cut, long asOfMs) {}

    /** Fields that nothing has given are left out. */
    @Nullable
    Map<String, Object> read(Push push, String key, long position) {
        Map<String, Object> row = push.rows().get(key);
        Map<String, Object> afterExpiry = row;
        long order = row == null ? Long.MIN_VALUE : (long) row.get(ORDER);
        long orderAfterExpiry = order;
        long deletedOrder = Long.MIN_VALUE;
        long expiresAtMs = Long.MAX_VALUE;
        for (int offset = push.cut(); offset < position; offset++) {
            Write write = log.get(offset);
            if (write.change() == Change.HEARTBEAT && write.savedMs() >= expiresAtMs) {
                row = afterExpiry;
                order = orderAfterExpiry;
                expiresAtMs = Long.MAX_VALUE;
            }
            if (!write.key().equals(key) || isRepeat(offset)) {
                continue;
            }
            if (write.change() == Change.SET_IF_PRESENT && row == null) {
                continue;
            }
            if (write.merges()) {
                if (write.eventMs() != null && write.eventMs() < push.asOfMs()) {
                    continue;
                }
            } else if (ordered) {
                if ((long) write.fields().get(ORDER) < order) {
                    continue;
                }
                order = (long) write.fields().get(ORDER);
            }
            expiresAtMs = ttlMs == 0 ? Long.MAX_VALUE : write.savedMs() + ttlMs;
            if (write.change() == Change.PUT || write.change() == Change.DELETE) {
                row = write.change() == Change.PUT ? write.fields() : null;
                afterExpiry = null;
                deletedOrder = write.change() == Change.DELETE ? order : deletedOrder;
                orderAfterExpiry = deletedOrder;
            } else {
                row = updated(row == null ? new HashMap<>() : new HashMap<>(row), write);
            }
        }
        return row;
    }

    private static Map<String, Object> updated(Map<String, Object> row, Write write) {
        write.fields().forEach((name, given) -> {
            switch (write.change()) {
                case ADD -> row.merge(name, given, (had, more) -> (long) had + (long) more);
                case APPEND -> {
                    List<Object> all = new ArrayList<>((List<?>) row.getOrDefault(name, List.of()));
                    all.addAll((List<?>) given);
                    row.put(name, all.subList(Math.max(0, all.size() - write.keepLast()), all.size()));
                }
                default -> row.put(name, given);
            }
        });
        return row;
    }

    private boolean isRepeat(int offset) {
        Write write = log.get(offset);
        return !write.id().isEmpty()
                && log.subList(0, offset).stream()
                        .anyMatch(earlier -> earlier.id().equals(write.id())
                                && earlier.key().equals(write.key())
                                && write.savedMs() - earlier.savedMs() <= Limits.ID_WINDOW_MS);
    }
}
