package dev.tarn.store.stream;

import static com.google.common.collect.ImmutableList.toImmutableList;
import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Parser;
import dev.tarn.proto.ClockPeak;
import dev.tarn.proto.Delta;
import dev.tarn.proto.FieldChange;
import dev.tarn.proto.FieldUpdates;
import dev.tarn.proto.FieldValue;
import dev.tarn.proto.Part;
import dev.tarn.proto.Repeat;
import dev.tarn.proto.StoredWrite;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.batch.LittleEndian;
import dev.tarn.store.file.StoreErrors;
import dev.tarn.store.stream.StreamEntry.Kind;
import java.io.IOException;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** Makes and reads the values of stream entries. */
public final class StoredWrites {
    /** The kinds that are folded into deltas. */
    public static final ImmutableSet<Kind> FOLDED = Sets.immutableEnumSet(Kind.SET, Kind.UPDATE);

    /** The kinds that a write of a row becomes. */
    public static final ImmutableSet<Kind> WRITES =
            Sets.immutableEnumSet(Kind.PUT, Kind.DELETE, Kind.EXPIRING_PUT, Kind.SET, Kind.UPDATE);

    /** Pushes' ids are random, and 0 stands for a version without a push. */
    private static final long NO_PUSH = 1;

    private StoredWrites() {}

    /** A value that starts with a number, as four kinds of entry have. */
    public static ByteString numbered(long number, ByteString rest) {
        byte[] head = new byte[Long.BYTES];
        LittleEndian.putLong(head, 0, number);
        return unsafeWrap(head).concat(rest);
    }

    public static long number(StreamEntry entry) {
        return LittleEndian.getLong(entry.value(), 0);
    }

    public static ByteString afterNumber(StreamEntry entry) {
        return unsafeWrap(entry.value()).substring(Long.BYTES);
    }

    public static Part inline(ByteString bytes) {
        return Part.newBuilder().setInline(bytes).setSize(bytes.size()).build();
    }

    /** The delta of one set. {@code column} gives a field's lasting name. */
    public static Delta.Builder setting(FieldUpdates fields, UnaryOperator<String> column) {
        Delta.Builder delta = Delta.newBuilder();
        new TreeMap<>(fields.getFieldsMap())
                .forEach((name, value) -> delta.addChanges(FieldChange.newBuilder()
                        .setColumn(column.apply(name))
                        .setSet(FieldValue.newBuilder()
                                .setSchemaId(fields.getSchemaId())
                                .setName(name)
                                .setValue(inline(value)))));
        return delta;
    }

    /**
     * Adds a write that has to be folded. A later set of the same fields may take a set's place, unless this one renews
     * the key or might outrank that one.
     *
     * @param run an offset since which all updates have named this one's schema. Only a set of the same run takes its
     *     place, since the schema of a key's first update after any cut gives the defaults of the record that it starts
     */
    public static void add(StreamChunkBuilder chunk, ByteString key, StoredWrite write, boolean ordered, long run) {
        Delta delta = write.getDelta();
        if (ordered || write.getMerges() || delta.hasExpiresAtMs()) {
            chunk.add(key, delta.getOffset(), Kind.UPDATE, write.toByteString());
        } else {
            chunk.add(key, delta.getOffset(), Kind.SET, numbered(shape(write, run), write.toByteString()));
        }
    }

    private static long shape(StoredWrite set, long run) {
        if (set.getDelta().getHidesBase()) {
            // A labelled put or delete replaces that label's last one, in any run.
            return KeyHash.of(("whole " + set.getLabel()).getBytes(UTF_8));
        }
        StringBuilder shape = new StringBuilder().append(run).append(set.getIfPresent() ? '?' : ':');
        if (!set.getLabel().isEmpty()) {
            shape.append('#').append(set.getLabel().length()).append(' ').append(set.getLabel());
        }
        for (FieldChange change : set.getDelta().getChangesList()) {
            FieldValue field = change.getSet();
            shape.append(field.getSchemaId()).append(' ').append(field.getName().length());
            shape.append(' ').append(field.getName());
        }
        return KeyHash.of(shape.toString().getBytes(UTF_8));
    }

    /** Of an entry of a {@link #FOLDED} kind. */
    public static StoredWrite write(StreamEntry entry) {
        return parse(StoredWrite.parser(), entry.kind() == Kind.SET ? afterNumber(entry) : unsafeWrap(entry.value()));
    }

    /** All that an entry says of its key. It is a delta, a put or a delete. */
    public static Delta delta(StreamEntry entry) {
        Delta.Builder whole = Delta.newBuilder().setOffset(entry.offset()).setHidesBase(true);
        return switch (entry.kind()) {
            case DELTA -> parse(Delta.parser(), unsafeWrap(entry.value()));
            case DELETE -> whole.build();
            case PUT -> whole.setRow(inline(unsafeWrap(entry.value()))).build();
            case EXPIRING_PUT ->
                whole.setExpiresAtMs(number(entry))
                        .setRow(inline(afterNumber(entry)))
                        .build();
            case SET, UPDATE, ID, PART, ERASURE ->
                throw new IllegalArgumentException("Not a key's state: " + entry.kind());
        };
    }

    /** Adds a write whose id came shortly before. No later set takes its place, nor it that of an earlier one. */
    public static void addRepeat(StreamChunkBuilder chunk, ByteString key, StoredWrite.Builder write, Repeat repeat) {
        write.setRepeat(repeat).setRestoredBy(NO_PUSH);
        chunk.add(key, write.getDelta().getOffset(), Kind.UPDATE, write.build().toByteString());
    }

    public static void setClock(StoredWrite.Builder write, LogClock clock) {
        write.setClockMs(clock.latestMs());
        clock.peaks()
                .forEach(peak -> write.addClockPeaks(
                        ClockPeak.newBuilder().setEnd(peak.end()).setMs(peak.ms())));
    }

    public static LogClock clock(StoredWrite write) {
        return new LogClock(
                write.getClockMs(),
                write.getClockPeaksList().stream()
                        .map(peak -> new LogClock.Peak(peak.getEnd(), peak.getMs()))
                        .collect(toImmutableList()));
    }

    /** The message's bytes fields share the input's array. Throws CORRUPT if it is malformed. */
    public static <T> T parse(Parser<T> parser, ByteString bytes) {
        CodedInputStream in = bytes.newCodedInput();
        in.enableAliasing(true);
        try {
            return parser.parseFrom(in);
        } catch (IOException e) {
            throw StoreErrors.corrupt("A stream entry is malformed: " + e.getMessage());
        }
    }
}
