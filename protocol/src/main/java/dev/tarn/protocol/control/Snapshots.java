package dev.tarn.protocol.control;

import com.google.protobuf.ByteString;
import dev.tarn.proto.ClusterState;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** The control state as it travels whole. It is mostly servers' names, over and over, so a large one is compressed. */
final class Snapshots {
    private static final int SMALL_BYTES = 16 << 10;

    /** No protobuf message starts with it. */
    private static final ByteString GZIP_MAGIC = ByteString.fromHex("1f8b");

    private Snapshots() {}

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

    static ClusterState decode(ByteString snapshot) throws IOException {
        if (!snapshot.startsWith(GZIP_MAGIC)) {
            return ClusterState.parseFrom(snapshot);
        }
        try (InputStream in = new GZIPInputStream(snapshot.newInput())) {
            return ClusterState.parseFrom(in);
        }
    }
}
