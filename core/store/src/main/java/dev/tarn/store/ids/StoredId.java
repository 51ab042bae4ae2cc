package dev.tarn.store.ids;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.protobuf.ByteString;
import dev.tarn.proto.CarriedId;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.batch.LittleEndian;
import dev.tarn.store.stream.LogClock;
import dev.tarn.store.stream.StoredMarks;
import dev.tarn.store.stream.StoredWrites;
import dev.tarn.store.stream.StreamChunk;
import dev.tarn.store.stream.StreamChunkBuilder;
import dev.tarn.store.stream.StreamEntry;
import dev.tarn.store.stream.StreamEntry.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/**
 * A write's id as an entry of a stream store.
 *
 * @param origin set if the stream has only the id, and not its write
 */
public record StoredId(ByteString key, ByteString id, long offset, long timeMs, OptionalLong origin) {
    /** In the place of a time, as for {@link StoredMarks}. */
    private static final long CARRIED = -3;

    /** Those of a chunk. */
    public static List<StoredId> in(StreamChunk chunk) {
        List<StoredId> ids = new ArrayList<>();
        for (StreamEntry entry : chunk.entries(Set.of(Kind.ID))) {
            long number = StoredWrites.number(entry);
            if (number >= 0) {
                ids.add(new StoredId(
                        unsafeWrap(entry.key()),
                        StoredWrites.afterNumber(entry),
                        entry.offset(),
                        number,
                        OptionalLong.empty()));
            } else if (number == CARRIED) {
                long timeMs = LittleEndian.getLong(entry.value(), Long.BYTES);
                StoredWrites.parse(
                                StreamRecord.parser(), unsafeWrap(entry.value()).substring(2 * Long.BYTES))
                        .getCarriedIdsList()
                        .forEach(id -> ids.add(new StoredId(
                                id.getKey(), id.getId(), entry.offset(), timeMs, OptionalLong.of(id.getOrigin()))));
            }
        }
        return ids;
    }

    /** They share one entry, which is about as large as their record. */
    public static void addCarried(StreamChunkBuilder chunk, List<CarriedId> ids, long offset, long timeMs) {
        if (!ids.isEmpty()) {
            ByteString all =
                    StreamRecord.newBuilder().addAllCarriedIds(ids).build().toByteString();
            chunk.add(
                    ByteString.EMPTY,
                    offset,
                    Kind.ID,
                    StoredWrites.numbered(CARRIED, StoredWrites.numbered(timeMs, all)));
        }
    }

    public boolean isInWindow(LogClock clock) {
        return RecentIds.isInWindow(offset, timeMs, clock);
    }
}
