package dev.tarn.broker;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import dev.tarn.proto.DiskStamp;
import dev.tarn.protocol.Formats;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Optional;
import org.apache.kafka.common.utils.Utils;

/** Stores a {@link DiskStamp} as a format number, the message, and a CRC32C of both. */
final class StampFile {
    private static final int FORMAT = 1;

    private final Path path;

    StampFile(Path path) {
        this.path = path;
    }

    /** Empty if the file is missing or damaged. */
    Optional<DiskStamp> read() throws IOException {
        byte[] bytes = Files.notExists(path) ? new byte[0] : Files.readAllBytes(path);
        int end = bytes.length - Integer.BYTES;
        ByteBuffer content = ByteBuffer.wrap(bytes);
        if (end < Integer.BYTES || content.getInt(end) != checksum(bytes, end)) {
            return Optional.empty();
        }
        Formats.refuseNewer(path.toString(), content.getInt(), FORMAT);
        return Optional.of(DiskStamp.parseFrom(content.limit(end)));
    }

    /** Whether the stamp was written to another file than the one that now holds it. */
    boolean isCopy(DiskStamp stamp) throws IOException {
        return !stamp.getFileIdentity().equals(identity(path));
    }

    /** Atomic, and on disk when it returns. */
    void write(DiskStamp stamp) throws IOException {
        Path next = path.resolveSibling(path.getFileName() + ".next");
        Files.deleteIfExists(next);
        try (FileChannel file = FileChannel.open(next, CREATE_NEW, WRITE)) {
            FileTime created = Files.getLastModifiedTime(next);
            Utils.writeFully(
                    file,
                    encode(stamp.toBuilder().setFileIdentity(identity(next)).build()));
            // A file system without birth times reports this time instead.
            Files.setLastModifiedTime(next, created);
            file.force(true);
        }
        Utils.atomicMoveWithFallback(next, path);
    }

    private static ByteBuffer encode(DiskStamp stamp) {
        ByteBuffer content = ByteBuffer.allocate(stamp.getSerializedSize() + 2 * Integer.BYTES);
        content.putInt(FORMAT).put(stamp.toByteArray());
        return content.putInt(checksum(content.array(), content.position())).flip();
    }

    private static int checksum(byte[] bytes, int length) {
        return Hashing.crc32c().hashBytes(bytes, 0, length).asInt();
    }

    private static String identity(Path file) throws IOException {
        return Files.getAttribute(file, "unix:ino") + "@" + Files.getAttribute(file, "creationTime");
    }
}
