package dev.tarn.protocol.get;

import static dev.tarn.protocol.get.ReplyCodec.BASE_ENTRY;
import static dev.tarn.protocol.get.ReplyCodec.HAS_POSITION;
import static dev.tarn.protocol.get.ReplyCodec.LENGTH_SHIFT;
import static dev.tarn.protocol.get.ReplyCodec.STREAM_ENTRY;
import static dev.tarn.protocol.get.ReplyCodec.UNCHANGED;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.Crc;
import dev.tarn.protocol.batch.EntryLayout;
import dev.tarn.protocol.get.GetReply.Outcome;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Finds the values in the body of one reply, and leaves them there. {@link ReplyCodec} has the format. */
final class ReplyReader {
    private static final Outcome[] OUTCOMES = Outcome.values();

    private final byte[] body;
    private final ByteBuffer in;
    private final GetRequest request;
    private final Outcome[] outcomes;
    private final int[] starts;
    private final int[] lengths;
    private final long[] positions;
    private int nextEntry;
    private int entriesEnd;

    ReplyReader(byte[] body, int length, GetRequest request) {
        this(body, 0, length, request);
    }

    ReplyReader(byte[] body, int start, int length, GetRequest request) {
        this.body = body;
        this.request = request;
        in = ByteBuffer.wrap(body, start, length);
        int count = request.keys().length;
        outcomes = new Outcome[count];
        starts = new int[count];
        lengths = new int[count];
        positions = new long[count];
    }

    GetReply read(ArrayPool pool) {
        long currentVersion = in.getLong();
        int lagMs = in.getInt();
        int count = in.getInt();
        if (count != outcomes.length) {
            throw corrupt("The get reply has " + count + " answers for " + outcomes.length + " keys");
        }
        int entryBytes = in.getInt();
        nextEntry = in.position();
        entriesEnd = nextEntry + entryBytes;
        in.position(entriesEnd);
        for (int key = 0; key < count; key++) {
            int head = in.getInt();
            int code = head & (HAS_POSITION - 1);
            if (code == BASE_ENTRY || code == STREAM_ENTRY) {
                readEntry(key, head >>> LENGTH_SHIFT, code == STREAM_ENTRY);
                if ((head & HAS_POSITION) != 0) {
                    positions[key] = in.getLong();
                }
            } else if (code == UNCHANGED) {
                readUnchanged(key);
            } else {
                outcomes[key] = OUTCOMES[code];
                positions[key] = (head & HAS_POSITION) == 0 ? 0 : in.getLong();
                starts[key] = in.position();
                lengths[key] = outcomes[key] == Outcome.FOUND ? head >>> LENGTH_SHIFT : 0;
                in.position(starts[key] + lengths[key]);
            }
        }
        if (request.view() instanceof View.Rows && outcomes[0] == Outcome.FOUND) {
            // Its entries are checked now, while a failure can still be retried. They also hold their own positions.
            for (long position : RowsCodec.read(body, starts[0]).reply().positions()) {
                positions[0] = Math.max(positions[0], position);
            }
        }
        int streamLagMs = in.hasRemaining() ? in.getInt() : lagMs;
        ServerLoad load = (streamLagMs & ReplyCodec.HAS_LOAD) == 0
                ? ServerLoad.IDLE
                : new ServerLoad(in.getShort(), in.get() != 0, in.getInt(), in.getInt(), in.getInt());
        String label = in.hasRemaining() && in.get(in.position()) == ReplyCodec.LABEL_MARK ? readLabel() : null;
        GetReply.Trial trial = in.hasRemaining() ? readTrial() : null;
        return new GetReply(
                currentVersion,
                lagMs,
                streamLagMs & ~ReplyCodec.HAS_LOAD,
                outcomes,
                body,
                starts,
                lengths,
                positions,
                pool,
                trial,
                load,
                label);
    }

    private String readLabel() {
        byte[] text = new byte[in.getShort() & 0xFF];
        in.get(text);
        return new String(text, StandardCharsets.UTF_8);
    }

    private GetReply.Trial readTrial() {
        long version = in.getLong();
        int lagElsewhereMs = in.getInt();
        int length = in.getInt();
        String region =
                StandardCharsets.UTF_8.decode(in.slice(in.position(), length)).toString();
        return new GetReply.Trial(region, version, lagElsewhereMs);
    }

    /** An entry's checksum was made before it was stored, so it covers the whole way. */
    private void readEntry(int key, int size, boolean inStream) {
        byte[] wanted = request.keys()[key];
        int entry = nextEntry;
        int keyStart = entry + (inStream ? EntryLayout.STREAM : EntryLayout.BASE).headerBytes();
        int valueStart = keyStart + wanted.length;
        nextEntry += size;
        if (nextEntry < valueStart
                || nextEntry > entriesEnd
                || !Crc.matches(body, entry, size)
                || EntryLayout.keyLength(body, entry) != wanted.length
                || EntryLayout.valueLength(body, entry) != nextEntry - valueStart
                || !Arrays.equals(body, keyStart, valueStart, wanted, 0, wanted.length)
                || (inStream && !EntryLayout.isPut(body, entry))) {
            throw corrupt("An entry in a get reply is damaged, or is another key's");
        }
        outcomes[key] = Outcome.FOUND;
        starts[key] = valueStart;
        lengths[key] = nextEntry - valueStart;
        positions[key] = inStream ? EntryLayout.streamOffset(body, entry) + 1 : 0;
    }

    private void readUnchanged(int key) {
        if (request.held()[key] == GetRequest.NOT_HELD) {
            throw corrupt("The get reply confirms a value that was not named");
        }
        outcomes[key] = Outcome.UNCHANGED;
        positions[key] = request.held()[key];
    }

    private static TarnException corrupt(String message) {
        return new TarnException(ErrorCode.CORRUPT, message);
    }
}
