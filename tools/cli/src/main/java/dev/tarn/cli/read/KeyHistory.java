package dev.tarn.cli.read;

import dev.tarn.server.delta.Effect;
import dev.tarn.server.replication.ScratchReplica.Judged;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Lists a key's last few writes as a replica has judged them, and counts all of them by their effects. */
final class KeyHistory {
    static final class Entry {
        final Judged judged;
        /** A later write or an expiry can end one that was applied. */
        Effect effect;

        private Entry(Judged judged) {
            this.judged = judged;
            effect = judged.effect();
        }
    }

    private final int listed;
    private final Deque<Entry> last = new ArrayDeque<>();
    private final Map<Effect, Long> counts = new EnumMap<>(Effect.class);

    /** The last put or delete that counted. */
    private @Nullable Entry whole;

    KeyHistory(int listed) {
        this.listed = listed;
    }

    void add(Judged judged) {
        if (judged.expiredBefore()) {
            endApplied(Effect.EXPIRED);
        }
        if (judged.effect() == Effect.OTHER_PUSH) {
            return;
        }
        Entry entry = new Entry(judged);
        if (entry.effect == Effect.APPLIED
                && (judged.write().hasPut() || judged.write().hasDelete())) {
            endApplied(Effect.REPLACED);
            whole = entry;
        }
        counts.merge(entry.effect, 1L, Long::sum);
        last.add(entry);
        if (last.size() > listed) {
            last.remove();
        }
    }

    void endApplied(Effect now) {
        Long applied = counts.remove(Effect.APPLIED);
        if (applied == null) {
            return;
        }
        counts.merge(now, applied, Long::sum);
        if (whole != null && whole.effect == Effect.APPLIED) {
            whole.effect = now;
        }
        for (Entry entry : last.reversed()) {
            if (entry.effect == Effect.APPLIED) {
                entry.effect = now;
            } else if (entry.judged.effect() == Effect.APPLIED) {
                // Those before it have ended already.
                break;
            }
        }
    }

    /** Oldest first. The last put or delete is among them, however many came after it. */
    List<Entry> entries() {
        List<Entry> entries = new ArrayList<>(last);
        if (whole != null && !last.contains(whole)) {
            entries.addFirst(whole);
        }
        return entries;
    }

    Map<Effect, Long> counts() {
        return counts;
    }
}
