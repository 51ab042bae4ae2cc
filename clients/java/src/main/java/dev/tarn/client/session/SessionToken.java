package dev.tarn.client.session;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.CRC32C;

/**
 * A session as text: base64url of a format byte, the dataset id, the version floor, a pair of varints (partitions
 * skipped, position) for each partition that has a position, and a CRC32C of all that. After the version floor,
 * format 3 has a zero and the offset of a horizon. The lowest format that will do is written.
 */
public record SessionToken(long datasetId, long versionFloor, long horizonFloor, Positions positions) {
    private static final byte PLAIN = 1;
    private static final byte WITH_HORIZON = 3;
    private static final int MAX_HEADER_BYTES = 1 + 8 + 9 + 9 + 9;
    private static final int MAX_PAIR_BYTES = 2 + 9;

    public SessionToken(long datasetId, long versionFloor, long[] positions) {
        this(datasetId, versionFloor, 0, Positions.of(positions));
    }

    public String encode() {

        byte[] bytes = new byte[MAX_HEADER_BYTES + positions.size() * MAX_PAIR_BYTES + Integer.BYTES];
        CodedOutputStream out = CodedOutputStream.newInstance(bytes);
        try {
            writeFields(out);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        int length = out.getTotalBytesWritten();
        ByteBuffer.wrap(bytes).putInt(length, checksum(bytes, length));
        return Base64.getUrlEncoder().withoutPadding().encodeToString(Arrays.copyOf(bytes, length + Integer.BYTES));
    }

    private void writeFields(CodedOutputStream out) throws IOException {
        byte format = horizonFloor != 0 ? WITH_HORIZON : PLAIN;
        out.write(format);
        out.writeFixed64NoTag(datasetId);
        out.writeInt64NoTag(versionFloor);
        if (format >= WITH_HORIZON) {
            out.writeInt64NoTag(0);
            out.writeInt64NoTag(horizonFloor);
        }
        int next = 0;
        for (int partition : positions.partitions()) {
            out.writeUInt32NoTag(partition - next);
            out.writeInt64NoTag(positions.get(partition));
            next = partition + 1;
        }
    }

    public static SessionToken parse(String token) {
        Limits.check("A session token's length", token.length(), Limits.TOKEN_CHARS);
        try {
            byte[] bytes = Base64.getUrlDecoder().decode(token);
            int length = bytes.length - Integer.BYTES;
            if (length < 1 || ByteBuffer.wrap(bytes).getInt(length) != checksum(bytes, length)) {
                throw malformed();
            }
            if (bytes[0] < PLAIN || bytes[0] > WITH_HORIZON) {
                throw new TarnException(
                        ErrorCode.INVALID,
                        "The session token has format " + bytes[0] + ", which this release doesn't know");
            }
            return readFields(CodedInputStream.newInstance(bytes, 1, length - 1), bytes[0]);
        } catch (IOException | IllegalArgumentException e) {
            throw malformed();
        }
    }

    private static SessionToken readFields(CodedInputStream in, byte format) throws IOException {
        long datasetId = in.readFixed64();
        long versionFloor = in.readInt64();
        if (format > PLAIN && in.readInt64() != 0) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    "Release 0.2.0 shortened the session token, so it no longer names its writes. Start a new session");
        }
        long horizonFloor = format >= WITH_HORIZON ? in.readInt64() : 0;
        Positions positions = new Positions();
        int next = 0;
        while (!in.isAtEnd()) {
            long skipped = in.readInt64();
            long position = in.readInt64();
            if (skipped < 0 || skipped >= Limits.PARTITIONS - next || position <= 0) {
                throw malformed();
            }
            next += (int) skipped + 1;
            positions.raise(next - 1, position);
        }
        if (versionFloor < 0
                || horizonFloor < 0
                || (datasetId == 0 && (versionFloor > 0 || horizonFloor > 0 || next > 0))) {
            throw malformed();
        }
        return new SessionToken(datasetId, versionFloor, horizonFloor, positions);
    }

    private static int checksum(byte[] bytes, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, length);
        return (int) crc.getValue();
    }

    private static TarnException malformed() {
        return new TarnException(ErrorCode.INVALID, "The session token is malformed. Pass it on exactly as it came.");
    }
}
