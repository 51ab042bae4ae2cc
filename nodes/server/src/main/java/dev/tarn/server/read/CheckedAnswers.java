package dev.tarn.server.read;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.Coding;
import dev.tarn.protocol.batch.PackedValues;
import dev.tarn.protocol.get.GetReply.Outcome;
import dev.tarn.protocol.get.ReplyCodec;
import dev.tarn.records.DatasetCodec;
import dev.tarn.server.read.PartitionReads.Held;
import dev.tarn.server.replica.DatasetView;
import dev.tarn.server.rows.RowReader;
import dev.tarn.server.rows.RowRoom;
import dev.tarn.store.base.Base;
import dev.tarn.store.lookup.DerivedValues;
import dev.tarn.store.lookup.Lookup;
import dev.tarn.store.lookup.LookupBatch;
import dev.tarn.store.lookup.LookupBatch.Result;
import dev.tarn.store.stream.LogClock;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Writes the answers that the server has to check or work out itself: all but the entries that go out as stored. */
final class CheckedAnswers {
    private static final String DAMAGED = "a read found a damaged entry";

    private final LookupBatch lookups;
    private final DerivedValues derived;
    private final DatasetView dataset;
    private final DatasetCodec codec;
    private final @Nullable ViewRead view;
    private final ByteBuf out;
    private final ReadTier lane;
    private final LaneRoom room;
    private long valueBytes;
    private long examinedBytes;
    private boolean hasAbsent;
    private long lowestPosition;

    /** @param storedBytes what the reply holds already */
    CheckedAnswers(ReadGroup group, DatasetView dataset, @Nullable ViewRead view, ByteBuf out, int storedBytes) {
        lane = group.lane;
        room = group.room;
        lookups = group.lookups;
        derived = group.derived;
        codec = dataset.codec();
        this.dataset = dataset;
        this.view = view;
        this.out = out;
        valueBytes = storedBytes;
    }

    /** @param lookup the key's number among the look-ups */
    void write(int lookup, Held held) {
        try (room) {
            writeAnswer(lookup, held);
        } catch (TarnException e) {
            // One row that doesn't fit the view fails the whole request, so its caller needs to know which.
            throw view == null || e.code() != ErrorCode.INVALID
                    ? e
                    : TarnException.remote(
                            ErrorCode.INVALID,
                            e.getMessage() + ", in the row of key "
                                    + codec.keys().toJson(lookups.key(lookup)));
        }
    }

    private void writeAnswer(int lookup, Held held) {
        lowestPosition = held.version().answersFrom();
        LogClock clock = held.state().clock();
        if ((view != null && (view.readExcerpt(lookup) || derived.recall(lookups, lookup, view.purpose(), clock)))
                || derived.recall(lookups, lookup, purposeOfMerged(held), clock)) {
            writeDerived(lookups.streamOffset() + 1, lookups.buffer(), lookups.valueStart(), lookups.valueLength());
        } else {
            read(lookup, held);
        }
    }

    private void read(int lookup, Held held) {
        room.beforeReading(lookups.locatedBytes(lookup));
        Result result = lookups.read(lookup);
        switch (result) {
            case FOUND -> writeStored(lookup, held);
            case ABSENT -> {
                if (lookups.streamOffset() < 0 && held.version().likelyPatch(lookups.hash(lookup)) != null) {
                    // The patch has another key with a like hash.
                    writeResolved(lookup, held, reader -> reader.read(lookups.key(lookup), room));
                } else {
                    writeAbsent(lookups.streamOffset() + 1);
                }
            }
            case DELTA ->
                writeResolved(
                        lookup,
                        held,
                        reader -> reader.resolve(
                                lookups.entry(lookup), held.state(), view == null ? null : view.fields(), new Merge()));
            case CORRUPT -> refuseAsDamaged(held, lookups.damagedBase(lookup));
            case CLOSED -> refuse();
        }
    }

    private void writeStored(int lookup, Held held) {
        byte[] bytes = lookups.buffer();
        int start = lookups.valueStart();
        int length = lookups.valueLength();
        long position = lookups.streamOffset() + 1;
        if (codec.updates().isUnfinished(bytes, start, length)) {
            if (view == null || view.ifUnfinished == null) {
                writeAbsent(position);
            } else {
                writeResolved(lookup, held, reader -> reader.read(lookups.key(lookup), room));
            }
        } else if (view != null && position == 0 && Coding.mayBeCompressed(bytes, start, length)) {
            // A view needs the record itself. A whole value is sent as it is stored, and the client decodes it.
            keepAndWrite(lookup, view.purpose(), position, Long.MAX_VALUE, decode(held));
        } else if (view != null && PackedValues.isPacked(bytes, start, length)) {
            keepAndWrite(lookup, view.purpose(), position, Long.MAX_VALUE, decode(held));
        } else if (lowestPosition > 0 && position == 0 && Coding.mayBeCompressed(bytes, start, length)) {
            // A client decodes only what has position 0.
            byte[] value = PackedValues.escape(decode(held));
            writeValue(position, value, 0, value.length);
        } else {
            if (view != null) {
                view.remember(lookup, ByteBuffer.wrap(bytes, start, length));
            }
            writeValue(position, bytes, start, length);
        }
    }

    /** The value that has just been read. */
    private byte[] decode(Held held) {
        room.beforeCopying(lookups.valueLength());
        return held.version().layers().beneath().decode(lookups.value(), room);
    }

    private void writeResolved(int lookup, Held held, Function<RowReader, RowReader.Resolved> resolving) {
        examine(lookups.valueLength());
        room.beforeCopying(lookups.valueLength());
        RowReader reader =
                new RowReader(held.version().layers(), codec, lane.coldPages, view == null ? null : view.ifUnfinished);
        RowReader.Resolved resolved;
        try {
            resolved = resolving.apply(reader);
        } catch (Lookup.Cold _) {
            throw new Postponed(ReadTier.WAITING);
        } catch (Lookup.Failed failure) {
            if (failure.code() == ErrorCode.CORRUPT) {
                refuseAsDamaged(held, failure.damagedBase());
            } else {
                refuse();
            }
            return;
        }
        byte[] stored = resolved.stored();
        if (stored == null) {
            writeAbsent(resolved.position());
            return;
        }
        if (view != null && codec.updates().isUnfinished(stored, 0, stored.length)) {
            // It isn't kept, since other views of these fields would find it.
            writeFound(resolved.position(), stored, 0, stored.length);
            return;
        }
        if (view != null) {
            room.beforeCopying(PackedValues.unpackedBytes(stored));
        }
        byte[] value = view == null ? stored : PackedValues.unpack(stored);
        keepAndWrite(lookup, purposeOfMerged(held), resolved.position(), resolved.lastsUntilMs(), value);
    }

    /** A merged row also depends on the layers beneath its delta, and on the schemas. */
    private long purposeOfMerged(Held held) {
        return Hashing.komihash5_0()
                .hashLongLongLongToLong(
                        held.version().id(), dataset.dataset().getSchemasCount(), view == null ? 0 : view.purpose());
    }

    /** For a value that took many times longer to work out than to copy. */
    private void keepAndWrite(int lookup, long purpose, long position, long untilMs, byte[] value) {
        byte[] kept = view == null ? value : view.excerptOf(value);
        derived.keep(lookups, lookup, purpose, position - 1, untilMs, kept);
        examine(value.length - kept.length);
        writeDerived(position, kept, 0, kept.length);
    }

    private void writeDerived(long position, byte[] bytes, int start, int length) {
        examine(length);
        if (view == null) {
            writeFound(position, bytes, start, length);
        } else {
            byte[] viewed = view.ofExcerpt(bytes, start, length);
            writeFound(position, viewed, 0, viewed.length);
        }
    }

    /** Counts a row's streamed parts as examined, since its answer may hold none of them. */
    private final class Merge implements RowRoom {
        private boolean counted;

        @Override
        public void beforeCopying(int bytes) {
            room.beforeCopying(bytes);
        }

        @Override
        public void beforeMerging(long bytes) {
            room.beforeMerging(bytes);
            examine(counted ? 0 : bytes);
            counted = true;
        }
    }

    private void writeValue(long position, byte[] bytes, int start, int length) {
        examine(length);
        if (view == null) {
            writeFound(position, bytes, start, length);
        } else {
            byte[] viewed = view.of(ByteBuffer.wrap(bytes, start, length));
            writeFound(position, viewed, 0, viewed.length);
        }
    }

    /** A small answer can take much work, so the size of the reply is no bound on it. */
    private void examine(long bytes) {
        examinedBytes += bytes;
        Limits.check(
                "The size in bytes of the records that a batch-get examines", examinedBytes, Limits.EXAMINED_BYTES);
        if (examinedBytes > lane.maxBytes) {
            throw new Postponed(ReadTier.LARGE);
        }
    }

    private void writeFound(long position, byte[] bytes, int start, int length) {
        valueBytes += length;
        Limits.check("The size in bytes of a batch-get's values", valueBytes, Limits.REQUEST_BYTES);
        ReplyCodec.writeAnswerHead(out, Outcome.FOUND, Math.max(position, lowestPosition), length);
        out.writeBytes(bytes, start, length);
    }

    boolean hasAbsent() {
        return hasAbsent;
    }

    private void writeAbsent(long position) {
        hasAbsent = true;
        ReplyCodec.writeAnswerHead(out, Outcome.ABSENT, Math.max(position, lowestPosition), 0);
    }

    private void refuseAsDamaged(Held held, @Nullable Base base) {
        held.replica().reportDamage(base, DAMAGED);
        refuse();
    }

    private void refuse() {
        ReplyCodec.writeAnswerHead(out, Outcome.NOT_SERVING, 0, 0);
    }
}
