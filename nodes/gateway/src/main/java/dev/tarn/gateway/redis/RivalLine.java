package dev.tarn.gateway.redis;

import dev.tarn.gateway.redis.RivalWrite.Kind;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The rival writes of one key, in order. Those between two of the run's own are joined, since a busy key has very many. */
public final class RivalLine {
    private static final int MOST_BETWEEN_OWN = 32;

    public final Deque<RivalWrite> writes = new ArrayDeque<>(0);

    private final Set<Long> own = new HashSet<>();
    private int sinceOwn;

    public void expectOwn(long position) {
        own.add(position);
    }

    public void add(RivalWrite next) {
        if (own.remove(next.position())) {
            sinceOwn = 0;
        } else if (own.isEmpty() || (sinceOwn > 0 && joinsLast(next))) {
            return;
        } else if (next.certain() && (next.kind() == Kind.PUT || next.kind() == Kind.DELETE)) {
            replaceSinceOwn(next);
        } else if (sinceOwn == MOST_BETWEEN_OWN) {
            replaceSinceOwn(new RivalWrite(next.position(), Kind.UNREADABLE, Map.of(), false));
        } else {
            writes.add(next);
            sinceOwn++;
        }
    }

    private boolean joinsLast(RivalWrite next) {
        RivalWrite last = writes.getLast();
        if (last.kind() == next.kind()
                && last.certain() == next.certain()
                && last.fields().equals(next.fields())) {
            return true;
        }
        boolean joins = last.certain()
                && next.certain()
                && switch (next.kind()) {
                    case UPDATE -> last.kind() == Kind.UPDATE;
                    case UPDATE_IF_PRESENT -> last.kind() == Kind.UPDATE || last.kind() == Kind.UPDATE_IF_PRESENT;
                    default -> false;
                };
        if (joins && !last.fields().entrySet().containsAll(next.fields().entrySet())) {
            Map<String, Boolean> fields = new HashMap<>(last.fields());
            fields.putAll(next.fields());
            writes.removeLast();
            writes.add(new RivalWrite(last.position(), last.kind(), fields, true));
        }
        return joins;
    }

    private void replaceSinceOwn(RivalWrite whole) {
        for (; sinceOwn > 0; sinceOwn--) {
            writes.removeLast();
        }
        writes.add(whole);
        sinceOwn = 1;
    }
}
