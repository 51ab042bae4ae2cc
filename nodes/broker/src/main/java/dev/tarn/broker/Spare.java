package dev.tarn.broker;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.common.utils.Utils;
import org.slf4j.LoggerFactory;

/** A file that holds the space which a node needs to start and to run, in case another program fills the node's disk. */
record Spare(Path dir) {
    private static final int MOST_BYTES = 16 << 20;
    private static final int LEAST_TO_START_BYTES = 1 << 20;

    /** Call it before the node's first write. Kafka maps its indexes, and on a full disk would crash as it filled them. */
    void awaitRoomToStart() throws IOException {
        giveUpIfFull();
        FileStore disk = Files.getFileStore(dir);
        if (disk.getUsableSpace() < LEAST_TO_START_BYTES) {
            LoggerFactory.getLogger(Spare.class)
                    .error(
                            "The disk of {} is full, so the node waits. Free {} MiB or grow the disk. Delete nothing in that folder",
                            dir,
                            MOST_BYTES >> 20);
        }
        while (disk.getUsableSpace() < LEAST_TO_START_BYTES) {
            Uninterruptibles.sleepUninterruptibly(Guard.POLL);
        }
    }

    /** Also if the file has just been given up. */
    boolean diskIsNearlyFull() {
        try {
            FileStore disk = Files.getFileStore(dir);
            return disk.getUsableSpace() < LEAST_TO_START_BYTES + 2L * bytes(disk);
        } catch (IOException broken) {
            return false;
        }
    }

    /** Returns whether that has freed any space. */
    boolean giveUpIfFull() throws IOException {
        FileStore disk = Files.getFileStore(dir);
        if (disk.getUsableSpace() >= Math.max(LEAST_TO_START_BYTES, bytes(disk)) || !Files.deleteIfExists(file())) {
            return false;
        }
        // Some file systems count the space as free only once that is synced.
        Utils.flushDir(dir);
        LoggerFactory.getLogger(Spare.class).warn("The disk of {} is full, so its spare file is given up", dir);
        return true;
    }

    /** Makes the file if it is missing and there is room to spare. */
    void keep() throws IOException {
        FileStore disk = Files.getFileStore(dir);
        int bytes = bytes(disk);
        if (file().toFile().length() < bytes && disk.getUsableSpace() >= 4L * bytes) {
            // A file system that compresses would keep no space for zeros.
            byte[] filler = new byte[bytes];
            ThreadLocalRandom.current().nextBytes(filler);
            Utils.flushFileIfExists(Files.write(file(), filler));
        }
    }

    private static int bytes(FileStore disk) throws IOException {
        return (int) Math.min(MOST_BYTES, disk.getTotalSpace() / 16);
    }

    private Path file() {
        return dir.resolve("spare");
    }
}
