package dev.tarn.gateway.connection;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the input that one connection has read, and has no memory to decode. It may have read that only to see whether a
 * {@linkplain HiddenClose close} is behind it. It is in a temporary file, which has no name once it is open. For the connection's event loop.
 */
public final class Spill {
    public static final long GATEWAY_BYTES = 2L << 30;

    private static final Logger LOG = LoggerFactory.getLogger(Spill.class);
    private static final long CONNECTION_BYTES = GATEWAY_BYTES / 4;

    private final AtomicLong gatewayBytes;
    /** What the file failed to take. It comes after all that the file has. */
    private final Deque<ByteBuf> unwritten = new ArrayDeque<>(0);

    private @Nullable FileChannel file;
    private long writtenBytes;
    private long takenBytes;

    /** @param gatewayBytes the size of all connections' files */
    Spill(AtomicLong gatewayBytes) {
        this.gatewayBytes = gatewayBytes;
    }

    boolean isEmpty() {
        return file == null && unwritten.isEmpty();
    }

    boolean hasRoom() {
        return unwritten.isEmpty() && writtenBytes < CONNECTION_BYTES && gatewayBytes.get() < GATEWAY_BYTES;
    }

    /** Takes the buffer over, also without room. */
    void add(ByteBuf bytes) {
        try {
            while (unwritten.isEmpty() && bytes.isReadable()) {
                if (file == null) {
                    file = FileChannel.open(Files.createTempFile("tarn-pipeline", null), READ, WRITE, DELETE_ON_CLOSE);
                }
                int count = bytes.readBytes(file, writtenBytes, bytes.readableBytes());
                writtenBytes += count;
                gatewayBytes.addAndGet(count);
            }
        } catch (IOException e) {
            LOG.warn(
                    "Can't keep a pipeline in a temporary file, so some of its writes may be refused: {}",
                    e.toString());
        }
        if (bytes.isReadable()) {
            unwritten.add(bytes);
        } else {
            bytes.release();
        }
    }

    /** The oldest bytes. It must not be empty. */
    ByteBuf take(ByteBufAllocator buffers, int mostBytes) throws IOException {
        if (file == null) {
            return unwritten.element().readableBytes() > mostBytes
                    ? unwritten.element().readRetainedSlice(mostBytes)
                    : unwritten.remove();
        }
        int count = (int) Math.min(writtenBytes - takenBytes, mostBytes);
        ByteBuf bytes = buffers.ioBuffer(count);
        try {
            takenBytes += bytes.writeBytes(file, takenBytes, count);
        } catch (IOException e) {
            bytes.release();
            throw e;
        }
        if (takenBytes == writtenBytes) {
            closeFile();
        }
        return bytes;
    }

    void clear() {
        closeFile();
        unwritten.forEach(ByteBuf::release);
        unwritten.clear();
    }

    private void closeFile() {
        try (FileChannel _ = file) {
            file = null;
            gatewayBytes.addAndGet(-writtenBytes);
            writtenBytes = 0;
            takenBytes = 0;
        } catch (IOException e) {
            LOG.warn("Can't close a pipeline's temporary file", e);
        }
    }
}
