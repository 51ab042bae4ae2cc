package dev.tarn.verify.check;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.tarn.verify.history.Promise.ONE_VERSION;
import static dev.tarn.verify.history.Promise.SAVED;

import dev.tarn.client.WriteResult.Outcome;
import dev.tarn.verify.history.Answer;
import dev.tarn.verify.history.Cell;
import dev.tarn.verify.history.Event.PushBegun;
import dev.tarn.verify.history.Event.Read;
import dev.tarn.verify.history.Event.Write;
import dev.tarn.verify.history.History;
import dev.tarn.verify.history.Keys;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Every recorder's writes by key, and the checks that need no read: of their offsets, and of the cuts among them. */
final class Writes {
    private static final KeyWrites NONE = new KeyWrites(null);

    private record Place(int partition, long offset) {}

    private final Map<Long, KeyWrites> byKey = new HashMap<>();
    private final Map<Place, Write> byPlace = new LinkedHashMap<>();
    private final List<Write> saved = new ArrayList<>();
    private final Versions versions;
    private final Findings findings;

    Writes(List<History> histories, Versions versions, Findings findings) {
        this.versions = versions;
        this.findings = findings;
        histories.forEach(this::add);
    }

    KeyWrites of(long key) {
        return byKey.getOrDefault(key, NONE);
    }

    List<Write> saved() {
        return saved;
    }

    @SuppressWarnings("ReferenceEquality")
    private void add(History history) {
        Map<Long, Write> outcomes = new LinkedHashMap<>();
        history.events(Write.class).forEach(write -> outcomes.put(write.id(), write));
        int firstSaved = saved.size();
        for (Write write : outcomes.values()) {
            KeyWrites writes = byKey.computeIfAbsent(write.key(), key -> new KeyWrites(history));
            checkArgument(writes.writer == history, "Two recorders wrote key %s", write.key());
            if (write.outcome() == Outcome.SAVED) {
                checkOffset(write, writes);
                saved.add(write);
            }
            writes.add(write);
        }
        history.events(PushBegun.class).forEach(push -> checkCut(push, saved.subList(firstSaved, saved.size())));
        for (Read read : history.events(Read.class)) {
            for (Answer answer : read.answers()) {
                KeyWrites writes = of(answer.key());
                for (Cell cell : Cell.values()) {
                    if (writes.writer == history) {
                        writes.noteSeen(answer.stamp(cell), read.endMs());
                    }
                }
            }
        }
    }

    /** A log that loses its tail gives the same offsets out again, and that shows even if a later push hides the loss. */
    private void checkOffset(Write write, KeyWrites earlier) {
        Write rival = byPlace.put(new Place(partition(write), write.offset()), write);
        findings.check(SAVED, rival == null, () -> "Two writes were saved at one offset: " + rival + " and " + write);
        Write overtaken = earlier.savedFrom(write.offset() + 1);
        findings.check(
                SAVED,
                overtaken == null || (overtaken.endMs() >= write.startMs() && overtaken.client() != write.client()),
                () -> write + " was saved ahead of the earlier " + overtaken);
    }

    private void checkCut(PushBegun push, List<Write> onSameClock) {
        List<Long> cut = versions.cutOf(push.pushId());
        if (cut == null) {
            return;
        }
        for (Write write : onSameClock) {
            boolean below = write.offset() < cut.get(partition(write));
            findings.check(
                    ONE_VERSION,
                    below ? write.startMs() <= push.endMs() : write.endMs() >= push.startMs(),
                    () -> "The cut " + cut + " of " + push + " has this on the wrong side: " + write);
        }
    }

    private int partition(Write write) {
        return Keys.partition(write.key(), versions.partitions());
    }
}
