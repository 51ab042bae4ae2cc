package dev.tarn.input.kafka;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import dev.tarn.protocol.Limits;
import dev.tarn.push.write.Change;
import dev.tarn.push.write.Change.Kind;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The writes of some messages. Each has an id, so sending them again in order does no harm, however many were saved
 * before, and whatever another writer or a push has done to their keys since.
 */
final class Batch {
    private static final long REQUEST_BYTES = Limits.REQUEST_BYTES / 4;

    private final ListMultimap<ByteBuffer, Change> byKey =
            MultimapBuilder.linkedHashKeys().arrayListValues().build();

    /** @param lastWins whether, as a put or a delete, it undoes its key's earlier writes, which then aren't sent */
    void add(Change change, boolean lastWins) {
        List<Change> ofKey = byKey.get(ByteBuffer.wrap(change.key()));
        if (lastWins && change.kind() == Kind.WHOLE) {
            ofKey.clear();
        }
        ofKey.add(change);
    }

    void clear() {
        byKey.clear();
    }

    /** Each must be saved before the next is sent. */
    List<List<Change>> requests() {
        List<List<Change>> requests = new ArrayList<>();
        long bytes = 0;
        for (Change change : byKey.values()) {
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
