package dev.tarn.server.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tarn.proto.BaseCursor;
import dev.tarn.proto.KeyPrint;
import dev.tarn.protocol.KeyHash;
import dev.tarn.store.base.Base;
import dev.tarn.store.base.BaseScan;
import dev.tarn.store.stream.StreamChunk;
import dev.tarn.store.stream.StreamStore;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Takes the keys of one step of {@link ChangedKeys}, and bounds what that step reads. */
public abstract class Proposals {
    /** A step that finds few wanted keys ends after so many reads. */
    private static final int MOST_READS = 8;

    private final int readBytes;
    private final Set<ByteBuffer> seen = new HashSet<>();
    private int reads;
    private long bytesRead;

    /** @param readBytes about how much of a file is read at once */
    protected Proposals(int readBytes) {
        this.readBytes = readBytes;
    }

    /** Gets each key once in a step. */
    protected abstract void take(byte[] key);

    /**
     * The print is a key's or a prefix's. False if the consumer can't be told which rows are gone.
     *
     * @param offset the lowest at which the consumer may have missed this erasure
     */
    protected abstract boolean addErasure(KeyPrint print, long offset);

    /** For an erasure that the consumer has been through before, or that is older than its rows. */
    protected void addRepeatedErasure(KeyPrint print) {}

    protected abstract boolean isFull();

    /** Of the files that the keys came from. */
    public final long bytesRead() {
        return bytesRead;
    }

    final void addKey(byte[] key) {
        if (seen.add(ByteBuffer.wrap(key))) {
            take(key);
        }
    }

    final boolean hasRoom() {
        return reads < MOST_READS && !isFull();
    }

    /** The offset must lie below the stream's position. */
    final StreamChunk read(StreamStore stream, long from) {
        StreamChunk chunk = requireNonNull(stream.readChunk(from, readBytes));
        reads++;
        bytesRead += chunk.size();
        return chunk;
    }

    /** Hands over a base's keys and stored values while there is room, and moves the cursor. True once it has reached the end. */
    final boolean walk(Base base, BaseCursor.Builder cursor, BiConsumer<byte[], byte[]> action) {
        if (cursor.getFiles() != files(base)) {
            cursor.clear().setFiles(files(base));
        }
        BaseScan scan = new BaseScan(base, cursor.getOffset());
        while (hasRoom()) {
            int[] passed = {0};
            boolean any = scan.step(readBytes, (key, stored) -> {
                bytesRead += key.length + stored.length;
                if (passed[0]++ == cursor.getKeys() && !isFull()) {
                    action.accept(key, stored);
                    cursor.setKeys(passed[0]);
                }
            });
            if (!any) {
                return true;
            }
            reads++;
            if (passed[0] <= cursor.getKeys()) {
                cursor.setOffset(scan.offset()).setKeys(cursor.getKeys() - passed[0]);
            }
        }
        return false;
    }

    /** The same on all replicas that have a base from the same batch log, since its folder is named for that. */
    static long files(@Nullable Base base) {
        return base == null
                ? 0
                : KeyHash.of(String.valueOf(base.directory().getFileName()).getBytes(UTF_8));
    }
}
