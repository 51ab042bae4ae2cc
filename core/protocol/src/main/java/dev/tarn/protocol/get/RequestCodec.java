package dev.tarn.protocol.get;

import com.google.common.base.Preconditions;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.OldPrograms;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The wire form of a {@link GetRequest}, big-endian:
 *
 * <pre>
 * request = dataset:8 version:8 waitMs:4 flags:1 count:4 viewLength:4 view key* timeoutMs:4 schemas:4 [rank] held*
 * key     = length:2 [minPosition:8] bytes     the length's top bit says whether a position follows
 * rank    = zero:2 flags:4 priority:2          the flags' top bit is set, and the lowest asks for a trace
 * held    = key:2 position:6                   the key by its index
 * </pre>
 *
 * The request's lowest flag is {@link GetRequest#asStored}, and the next is {@link View.Fields#hiddenToo}.
 *
 * <p>The top bit of {@code schemas} is {@link GetRequest#abroad}. The next is ignored.
 *
 * <p>An instance reads requests one after another, without allocating for their keys.
 */
public final class RequestCodec {
    private static final int HEADER_BYTES = 29;
    private static final int HAS_POSITION = 0x8000;
    private static final int ABROAD = Integer.MIN_VALUE;
    private static final int UNUSED = 1 << 30;
    private static final int HELD_POSITION_BITS = 48;
    private static final long RANK = 1L << (HELD_POSITION_BITS - 1);
    private static final long TRACED = 1L << Short.SIZE;
    private static final int RETAINED_BYTES = 1 << 20;
    private static final int AS_STORED = 1;
    private static final int HIDDEN_TOO = 2;
    private static final byte FIELDS = 0;
    private static final byte SCORE = 1;
    private static final byte ROWS = 2;

    /** Stands in a list's request where a score has the length of its field. */
    private static final int NO_SCORE = -1;

    private ByteBuffer body = ByteBuffer.allocate(0);
    private byte[] keyBytes = body.array();
    private int[] keyOffsets = new int[0];
    private int[] keyLengths = new int[0];
    private long[] minPositions = new long[0];
    private long[] heldPositions = new long[0];
    private long datasetId;
    private long version;
    private int waitMs;
    private boolean asStored;
    private int count;
    private int timeoutMs;
    private int schemas;
    private long rank;
    private @Nullable View view;

    public static void write(GetRequest request, ByteBuf out) {
        byte[][] keys = request.keys();
        ByteBuf view = request.view() == null ? Unpooled.EMPTY_BUFFER : encode(request.view());
        long[] held = request.held();
        int maxBytes = HEADER_BYTES + view.readableBytes() + 2 * Integer.BYTES + (1 + held.length) * Long.BYTES;
        for (byte[] key : keys) {
            maxBytes += Short.BYTES + Long.BYTES + key.length;
        }
        // Put together on the heap, since each write to a pooled buffer has checks that cost more than a key.
        ByteBuffer bytes = ByteBuffer.allocate(maxBytes);
        bytes.putLong(request.datasetId()).putLong(request.version()).putInt(request.waitMs());
        boolean hiddenToo = request.view() instanceof View.Fields fields && fields.hiddenToo();
        bytes.put((byte) ((request.asStored() ? AS_STORED : 0) | (hiddenToo ? HIDDEN_TOO : 0)));
        bytes.putInt(keys.length).putInt(view.readableBytes());
        if (view.isReadable()) {
            bytes.put(view.nioBuffer());
        }
        for (int i = 0; i < keys.length; i++) {
            long minPosition = request.minPositions()[i];
            if (minPosition == 0) {
                bytes.putShort((short) keys[i].length);
            } else {
                bytes.putShort((short) (keys[i].length | HAS_POSITION)).putLong(minPosition);
            }
            bytes.put(keys[i]);
        }
        bytes.putInt(request.timeoutMs()).putInt(request.schemas() | (request.abroad() ? ABROAD : 0));
        if (request.priority() != Priority.NONE && keys.length > 0) {
            bytes.putLong(RANK | (request.traced() ? TRACED : 0) | request.priority());
        }
        for (int i = 0; i < held.length; i++) {
            if (held[i] != GetRequest.NOT_HELD) {
                bytes.putLong((long) i << HELD_POSITION_BITS | held[i]);
            }
        }
        out.writeBytes(bytes.array(), 0, bytes.position());
    }

    /** Without reading the rest. A request that is too short to say gives 0, which is no dataset's id. */
    public static long datasetIdOf(ByteBuf in) {
        return in.readableBytes() < Long.BYTES ? 0 : in.getLong(in.readerIndex());
    }

    /** Likewise. */
    public static boolean hasView(ByteBuf in) {
        return in.readableBytes() >= HEADER_BYTES && in.getInt(in.readerIndex() + HEADER_BYTES - Integer.BYTES) != 0;
    }

    /** Reads a request, whose parts the other methods then give. Leaves the buffer's indexes as they are. */
    public void read(ByteBuf in) {
        int length = in.readableBytes();
        if (length > body.capacity() || body.capacity() > RETAINED_BYTES) {
            body = ByteBuffer.allocate(length);
        }
        in.getBytes(in.readerIndex(), body.array(), 0, length);
        body.clear().limit(length);
        keyBytes = body.array();
        try {
            readHeader(in);
            readKeys();
            if (!body.hasRemaining()) {
                throw OldPrograms.refusal();
            }
            timeoutMs = body.getInt();
            schemas = body.getInt();
            rank = 0;
            while (body.hasRemaining()) {
                long held = body.getLong();
                if ((held & RANK) != 0) {
                    rank = held;
                } else {
                    heldPositions[(int) (held >>> HELD_POSITION_BITS)] = held & (RANK - 1);
                }
            }
        } catch (TarnException e) {
            throw e;
        } catch (RuntimeException e) {
            throw new TarnException(ErrorCode.INVALID, "The get request is malformed", e);
        }
    }

    private void readHeader(ByteBuf in) {
        datasetId = body.getLong();
        version = body.getLong();
        waitMs = body.getInt();
        byte flags = body.get();
        asStored = (flags & AS_STORED) != 0;
        int keys = body.getInt();
        Limits.check("The number of keys", Integer.toUnsignedLong(keys), Limits.KEYS_PER_REQUEST);
        count = keys;
        int viewLength = body.getInt();
        view = viewLength == 0 ? null : decodeView(in.slice().slice(HEADER_BYTES, viewLength), flags);
        body.position(HEADER_BYTES + viewLength);
    }

    private void makeRoomForKeys() {
        if (count > keyOffsets.length) {
            keyOffsets = new int[count];
            keyLengths = new int[count];
            minPositions = new long[count];
            heldPositions = new long[count];
        }
    }

    private void readKeys() {
        makeRoomForKeys();
        for (int i = 0; i < count; i++) {
            int header = Short.toUnsignedInt(body.getShort());
            minPositions[i] = (header & HAS_POSITION) == 0 ? 0 : body.getLong();
            heldPositions[i] = -1;
            keyLengths[i] = header & ~HAS_POSITION;
            keyOffsets[i] = body.position();
            Limits.check("A key's size in bytes", keyLengths[i], Limits.KEY_BYTES);
            body.position(keyOffsets[i] + keyLengths[i]);
        }
    }

    /** Puts the keys that may begin with a list's prefix in its place. Each needs the position that the prefix did. */
    public void replacePrefix(ListedKeys keys) {
        long minPosition = minPositions[0];
        count = keys.count();
        makeRoomForKeys();
        keyBytes = keys.bytes();
        for (int key = 0; key < count; key++) {
            keyOffsets[key] = keys.offset(key);
            keyLengths[key] = keys.length(key);
        }
        Arrays.fill(minPositions, 0, count, minPosition);
        Arrays.fill(heldPositions, 0, count, GetRequest.NOT_HELD);
    }

    /** The request's bytes, to read again later. */
    public ByteBuf copy() {
        return Unpooled.copiedBuffer(body.array(), 0, body.limit());
    }

    public long datasetId() {
        return datasetId;
    }

    public long version() {
        return version;
    }

    public int waitMs() {
        return waitMs;
    }

    public int timeoutMs() {
        return timeoutMs;
    }

    public int priority() {
        return rank == 0 ? Priority.NONE : Math.min((char) rank, Priority.CLOSED - 1);
    }

    public boolean traced() {
        return (rank & TRACED) != 0;
    }

    public int schemas() {
        return schemas & ~(ABROAD | UNUSED);
    }

    public boolean abroad() {
        return (schemas & ABROAD) != 0;
    }

    public boolean asStored() {
        return asStored;
    }

    public @Nullable View view() {
        return view;
    }

    public int count() {
        return count;
    }

    /** Holds every key, each at its {@link #keyOffset}. */
    public byte[] keyBytes() {
        return keyBytes;
    }

    public int keyOffset(int key) {
        return keyOffsets[key];
    }

    public int keyLength(int key) {
        return keyLengths[key];
    }

    public long minPosition(int key) {
        return minPositions[key];
    }

    /** As in {@link GetRequest#held}. */
    public long heldPosition(int key) {
        return heldPositions[key];
    }

    private static ByteBuf encode(View view) {
        ByteBuf out = Unpooled.buffer();
        if (view instanceof View.Fields fields) {
            out.writeByte(FIELDS);
            fields.names().forEach(name -> writeText(name, out));
        } else if (view instanceof View.Score score) {
            out.writeByte(SCORE).writeBoolean(score.metric() == View.Metric.COSINE);
            writeText(score.field(), out);
            for (float component : score.query()) {
                out.writeFloat(component);
            }
        } else if (view instanceof View.Rows rows) {
            out.writeByte(ROWS)
                    .writeBoolean(rows.descending())
                    .writeInt(NO_SCORE)
                    .writeInt(rows.limit());
            out.writeBoolean(rows.orderBy() != null);
            if (rows.orderBy() != null) {
                writeText(rows.orderBy(), out);
            }
            if (rows.each() != null) {
                out.writeBytes(encode(rows.each()));
            }
        }
        return out;
    }

    private static View decodeView(ByteBuf in, byte flags) {
        if (in.getByte(in.readerIndex()) != ROWS) {
            return decodeViewOfRow(in, flags);
        }
        boolean descending = in.skipBytes(1).readBoolean();
        int limit = in.skipBytes(Integer.BYTES).readInt();
        String orderBy = in.readBoolean() ? readText(in) : null;
        return new View.Rows(in.isReadable() ? decodeViewOfRow(in, (byte) 0) : null, orderBy, descending, limit);
    }

    private static View decodeViewOfRow(ByteBuf in, byte flags) {
        byte kind = in.readByte();
        Preconditions.checkArgument(kind == FIELDS || kind == SCORE, "An unknown view");
        if (kind == FIELDS) {
            List<String> names = new ArrayList<>();
            while (in.isReadable()) {
                names.add(readText(in));
            }
            return new View.Fields(names, (flags & HIDDEN_TOO) != 0);
        }
        View.Metric metric = in.readBoolean() ? View.Metric.COSINE : View.Metric.DOT;
        String field = readText(in);
        float[] query = new float[in.readableBytes() / Float.BYTES];
        in.nioBuffer().asFloatBuffer().get(query);
        return new View.Score(field, metric, query);
    }

    private static void writeText(String text, ByteBuf out) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        out.writeInt(bytes.length).writeBytes(bytes);
    }

    private static String readText(ByteBuf in) {
        return in.readSlice(in.readInt()).toString(StandardCharsets.UTF_8);
    }
}
