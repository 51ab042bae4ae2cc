package dev.tarn.protocol.state;

import com.google.common.math.IntMath;
import com.google.protobuf.ByteString;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.ControlRecord;
import dev.tarn.proto.OffsetRecord;
import dev.tarn.proto.SnapshotPart;
import dev.tarn.proto.StateUpdate;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.ControlFold;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** The control state as it travels whole. It is mostly servers' names, over and over, so a large one is compressed. */
public final class Snapshots {
    private static final int PART_BYTES = 1 << 20;
    private static final int SMALL_BYTES = 16 << 10;

    /** No protobuf message starts with it. */
    private static final ByteString GZIP_MAGIC = ByteString.fromHex("1f8b");

    private Snapshots() {}

    /** The records that hold the state in the control log, to be appended each after the one before is saved. */
    public static List<ControlRecord> records(ClusterState state) {
        if (!States.upgraded(state)) {
            return List.of(ControlFold.NO_CHANGE.toBuilder().setSnapshot(state).build());
        }
        return parts(state, false);
    }

    /** The same for a state that the log has lost, and is to go on from. */
    public static List<ControlRecord> resumption(ClusterState lost) {
        return parts(lost, true);
    }

    private static List<ControlRecord> parts(ClusterState state, boolean resumes) {
        ByteString whole = encode(state);
        SnapshotPart.Builder part = SnapshotPart.newBuilder()
                .setResumes(resumes)
                .setNextOffset(state.getNextOffset())
                .setChecksum(KeyHash.of(whole.toByteArray()))
                .setCount(IntMath.divide(whole.size(), PART_BYTES, RoundingMode.CEILING));
        List<ControlRecord> records = new ArrayList<>();
        for (int from = 0; from < whole.size(); from += PART_BYTES) {
            part.setIndex(records.size()).setBytes(whole.substring(from, Math.min(whole.size(), from + PART_BYTES)));
            records.add(ControlRecord.newBuilder()
                    .setFormat(resumes ? ControlFold.resumingFormat(state) : States.format(state))
                    .setSnapshotPart(part)
                    .build());
        }
        return records;
    }

    /** If the record ends a snapshot, that state's next offset. */
    public static OptionalLong endedBy(ControlRecord record) {
        SnapshotPart part = record.getSnapshotPart();
        if (record.hasSnapshotPart() && !part.getResumes() && part.getIndex() == part.getCount() - 1) {
            return OptionalLong.of(part.getNextOffset());
        }
        return record.hasSnapshot() ? OptionalLong.of(record.getSnapshot().getNextOffset()) : OptionalLong.empty();
    }

    /** The state that {@code last} ends, if all of its parts are among the records. */
    public static Optional<ClusterState> assemble(Collection<ControlRecord> records, ControlRecord last) {
        if (last.hasSnapshot()) {
            return Optional.of(last.getSnapshot());
        }
        long checksum = last.getSnapshotPart().getChecksum();
        Map<Integer, ByteString> parts = new TreeMap<>();
        records.stream()
                .filter(ControlRecord::hasSnapshotPart)
                .map(ControlRecord::getSnapshotPart)
                .filter(part -> part.getChecksum() == checksum)
                .forEach(part -> parts.put(part.getIndex(), part.getBytes()));
        ByteString whole = ByteString.copyFrom(parts.values());
        try {
            return KeyHash.of(whole.toByteArray()) == checksum ? Optional.of(decode(whole)) : Optional.empty();
        } catch (IOException malformed) {
            return Optional.empty();
        }
    }

    static ByteString encode(ClusterState state) {
        if (state.getSerializedSize() < SMALL_BYTES) {
            return state.toByteString();
        }
        ByteString.Output bytes = ByteString.newOutput();
        try (OutputStream out = new GZIPOutputStream(bytes)) {
            state.writeTo(out);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteString();
    }

    /** The state that a caller without one has after this answer. */
    public static ClusterState stateAfter(StateUpdate update) {
        try {
            ClusterState state = decode(update.getSnapshot());
            for (OffsetRecord record : update.getRecordsList()) {
                state = ControlFold.apply(state, record.getOffset(), ControlRecord.parseFrom(record.getRecord()))
                        .state();
            }
            return state;
        } catch (IOException e) {
            throw new TarnException(ErrorCode.CORRUPT, "The control state arrived malformed", e);
        }
    }

    public static ClusterState decode(ByteString snapshot) throws IOException {
        if (!snapshot.startsWith(GZIP_MAGIC)) {
            return ClusterState.parseFrom(snapshot);
        }
        try (InputStream in = new GZIPInputStream(snapshot.newInput())) {
            return ClusterState.parseFrom(in);
        }
    }
}
