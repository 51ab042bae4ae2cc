package dev.tarn.server.replication;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.FetchStream;
import dev.tarn.proto.Push;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.DeleteRules;
import dev.tarn.store.stream.StoredWrites;
import dev.tarn.store.stream.StreamChunk;
import dev.tarn.store.stream.StreamEntry;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Refuses an embedded reader or an export of release 0.4.0 what it would misread. It is known by the format of records that it names. */
final class OldReaders {
    private static final int FORMAT = 5;

    private OldReaders() {}

    /** Before a caller gets the rows of that push, checkpoint or rewrite. */
    static void check(int knownFormat, Dataset dataset, long pushId) {
        if (knownFormat >= FORMAT) {
            return;
        }
        long original = States.push(dataset, pushId)
                .map(Push::getRewrites)
                .filter(id -> id != 0)
                .orElse(pushId);
        Push rows = States.pushBeneath(dataset, original).orElse(Push.getDefaultInstance());
        if (rows.hasEventsNotedBeforeMs()) {
            throw refusal(dataset, "a restored backup whose keys have event times of their own");
        }
        if (rows.getRestoredDeltas() != 0 && DeleteRules.carriesDeletes(rows)) {
            throw refusal(dataset, "a pushed backup that has taken over ordered deletes");
        }
    }

    /** It knows no origins, so it is stopped before the first write that must be judged by them. */
    static @Nullable StreamChunk checked(FetchStream fetch, Dataset dataset, @Nullable StreamChunk chunk) {
        if (chunk != null
                && fetch.getRecordFormat() < FORMAT
                && (dataset.getTakesIds() || dataset.getGenerationsCount() > 0)
                && chunk.entries(Set.of(StreamEntry.Kind.UPDATE)).stream()
                        .map(entry -> StoredWrites.write(entry).getRepeat())
                        .anyMatch(repeat -> repeat.getIdOriginsCount() + repeat.getMarkOriginsCount() > 0)) {
            throw refusal(dataset, "a write that was sent again after a restore or a loss");
        }
        return chunk;
    }

    private static TarnException refusal(Dataset dataset, String what) {
        return new TarnException(
                ErrorCode.INVALID,
                "A program of release 0.4.0 would misread " + dataset.getSpec().getName() + ", which has " + what
                        + ". Upgrade it");
    }
}
