package dev.tarn.upgrade;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;
import org.apache.commons.compress.archivers.tar.TarArchiveOutputStream;
import org.apache.commons.compress.compressors.xz.XZCompressorInputStream;
import org.apache.commons.compress.compressors.xz.XZCompressorOutputStream;

/** A fixture's files, as one .tar.xz. */
final class Archives {
    private Archives() {}

    static void unpack(Path archive, Path dir) throws IOException {
        try (TarArchiveInputStream tar =
                new TarArchiveInputStream(new XZCompressorInputStream(Files.newInputStream(archive)))) {
            for (TarArchiveEntry entry = tar.getNextEntry(); entry != null; entry = tar.getNextEntry()) {
                if (entry.isDirectory()) {
                    Files.createDirectories(entry.resolveIn(dir));
                } else {
                    writeSparse(entry.resolveIn(dir), tar.readAllBytes());
                }
            }
        }
    }

    /** Kafka's indexes are hundreds of megabytes of zeros, which took no room on the disk that they came from. */
    private static void writeSparse(Path path, byte[] bytes) throws IOException {
        int end = bytes.length;
        while (end > 0 && bytes[end - 1] == 0) {
            end--;
        }
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.write(bytes, 0, end);
            file.setLength(bytes.length);
        }
        // Tarn refuses a key that others can read.
        Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rw-------"));
    }

    /** Entries have no owner and no time. The widest window lets the copies of a file cost almost nothing. */
    static void pack(Path dir, List<Path> paths, Path archive) throws IOException {
        try (TarArchiveOutputStream tar =
                new TarArchiveOutputStream(new XZCompressorOutputStream(Files.newOutputStream(archive), 9))) {
            tar.setLongFileMode(TarArchiveOutputStream.LONGFILE_GNU);
            for (Path path : paths) {
                boolean folder = Files.isDirectory(path);
                TarArchiveEntry entry = new TarArchiveEntry(dir.relativize(path) + (folder ? "/" : ""));
                entry.setModTime(0);
                entry.setSize(folder ? 0 : Files.size(path));
                tar.putArchiveEntry(entry);
                if (!folder) {
                    Files.copy(path, tar);
                }
                tar.closeArchiveEntry();
            }
        }
    }
}
