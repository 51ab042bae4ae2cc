package dev.tarn.protocol.get;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One server's part of a batch-get.
 *
 * @param minPositions per key, the stream position that its replica must have reached; 0 when the session saw nothing
 * @param waitMs how long the server may wait for its replicas to reach the version and those positions
 * @param view what to return in place of whole values
 * @param asStored whether entries may come as they are stored, unchecked. Reading the reply then checks them, and fails
 *     with CORRUPT if one is not right; ask again {@link #checkedByServer}, which lets the server find and repair it
 * @param timeoutMs after this long nobody waits for the reply
 * @param schemas the newest schema that the caller shows. The server must know it, for the view to mean the same
 * @param abroad whether the caller is in another region than the server, whose canary is then not current for it
 * @param held per key, the position of a whole value of this version that the caller has, or {@link #NOT_HELD}. A
 *     server may confirm that value, unsent. Empty if the caller holds nothing
 * @param priority the {@link Priority} that all parts of the read share
 * @param traced whether the reply is to have a whole {@link ServerLoad}. It needs a priority
 */
public record GetRequest(
        long datasetId,
        long version,
        byte[][] keys,
        long[] minPositions,
        int waitMs,
        @Nullable View view,
        boolean asStored,
        int timeoutMs,
        int schemas,
        boolean abroad,
        long[] held,
        int priority,
        boolean traced) {

    public static final int NO_TIMEOUT = Integer.MAX_VALUE;

    /** The wait of a writer's question whether a replica has its write. */
    public static final int HANDOVER_WAIT_MS = 500;

    public static final long NOT_HELD = -1;

    @SuppressWarnings("MutablePublicArray")
    public static final long[] NONE_HELD = {};

    /** A get of no keys from no dataset. It takes the same path as a real one, and any answer shows life. */
    public static final GetRequest PROBE = new GetRequest(0, 0, new byte[0][], new long[0], 0, null);

    /** A request without a priority. */
    public GetRequest(
            long datasetId,
            long version,
            byte[][] keys,
            long[] minPositions,
            int waitMs,
            @Nullable View view,
            boolean asStored,
            int timeoutMs,
            int schemas,
            boolean abroad,
            long[] held) {
        this(
                datasetId,
                version,
                keys,
                minPositions,
                waitMs,
                view,
                asStored,
                timeoutMs,
                schemas,
                abroad,
                held,
                Priority.NONE,
                false);
    }

    /** A request whose entries the server checks. */
    public GetRequest(
            long datasetId, long version, byte[][] keys, long[] minPositions, int waitMs, @Nullable View view) {
        this(datasetId, version, keys, minPositions, waitMs, view, false, NO_TIMEOUT, 0, false, NONE_HELD);
    }

    /** The keys that such a question tries in turn, until one is of its partition. */
    public static byte[] handoverKey(int attempt) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(~attempt).array();
    }

    /** Whether it is among the first 16 million of those. */
    public static boolean isHandoverKey(byte[] bytes, int offset, int length) {
        return length == Integer.BYTES && bytes[offset] == -1;
    }

    /** The same request, for entries as they are stored. */
    public GetRequest checkedByCaller() {
        return new GetRequest(
                datasetId,
                version,
                keys,
                minPositions,
                waitMs,
                view,
                true,
                timeoutMs,
                schemas,
                abroad,
                held,
                priority,
                traced);
    }

    public GetRequest checkedByServer() {
        return new GetRequest(
                datasetId,
                version,
                keys,
                minPositions,
                waitMs,
                view,
                false,
                timeoutMs,
                schemas,
                abroad,
                held,
                priority,
                traced);
    }
}
