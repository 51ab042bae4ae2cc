package dev.tarn.protocol.state;

import com.google.protobuf.ByteString;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.ControlRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.UnaryOperator;

/** Changes the snapshot and the records that travel encoded in a state update. */
public final class EncodedState {
    private EncodedState() {}

    public static ByteString mapSnapshot(ByteString snapshot, UnaryOperator<ClusterState> change) {
        try {
            return Snapshots.encode(change.apply(Snapshots.decode(snapshot)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static ByteString mapRecord(ByteString record, UnaryOperator<ControlRecord> change) {
        try {
            return change.apply(ControlRecord.parseFrom(record)).toByteString();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
