package dev.tarn.input;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.Json;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import org.apache.commons.io.file.PathUtils;

/** What the marker files in one folder say about its data files: which count, and whether all are there. */
final class JobMarkers {
    static final String SUCCESS = "_SUCCESS";

    /** Where Hadoop's committers, Spark and Hive keep the output of tasks until the job ends. */
    private static final Pattern STAGING = Pattern.compile("_temporary|__magic.*|\\.spark-staging.*|\\.hive-staging.*");

    private static final String STARTED = "_started_";
    private static final String COMMITTED = "_committed_";
    private static final Pattern TRANSACTION = Pattern.compile("-tid-(\\d+)-");
    private static final Pattern PART_CHECKSUMS = Pattern.compile("\\.((?:part-)?\\d.*)\\.crc");
    private static final int BYTES_PER_CRC = 512;
    private static final byte[] CRC_HEADER =
            Bytes.concat(new byte[] {'c', 'r', 'c', 0}, Ints.toByteArray(BYTES_PER_CRC));

    private final Path folder;
    private final Set<String> names;
    private final Map<String, String> markerOfAdded = new HashMap<>();
    private final Set<String> removed = new HashSet<>();

    /** @param names of all that is in the folder */
    JobMarkers(Path folder, List<String> names) throws IOException {
        this.folder = folder;
        this.names = Set.copyOf(names);
        for (String name : names) {
            if (name.startsWith(COMMITTED)) {
                readCommit(name);
            }
        }
    }

    /** Whether a commit names all the files of this one's job, so that their numbers needn't. */
    static boolean isListed(Path file) {
        Matcher transaction = TRANSACTION.matcher(file.getFileName().toString());
        return transaction.find() && Files.exists(file.resolveSibling(COMMITTED + transaction.group(1)));
    }

    /** Databricks leaves the files of failed tasks and of overwritten jobs in place, and lists those that count. */
    boolean counts(String name) {
        Matcher transaction = TRANSACTION.matcher(name);
        if (removed.contains(name)) {
            return false;
        }
        if (markerOfAdded.containsKey(name) || !transaction.find()) {
            return true;
        }
        String id = transaction.group(1);
        if (names.contains(STARTED + id) && !names.contains(COMMITTED + id)) {
            throw refuse("has " + STARTED + id + " and no " + COMMITTED + id + ": the job that writes " + name
                    + " has not finished. If it failed, delete its uncommitted files");
        }
        return !names.contains(COMMITTED + id);
    }

    /** Refuses the folder if its job still runs, or a file that its markers name is missing. */
    void requireWhole() throws IOException {
        for (String name : names) {
            if (STAGING.matcher(name).matches() && !names.contains(SUCCESS)) {
                throw refuse("has " + name + " and no " + SUCCESS + ": the job that writes it has not finished");
            }
            if (name.equals("_temporary") && !PathUtils.isEmpty(folder.resolve(name))) {
                // A job that appends leaves the last one's marker in place, and may add its files task by task.
                throw refuse("has " + name + ": a job that writes it has not finished, and its " + SUCCESS
                        + " may be an earlier job's. If no job runs, and none has failed halfway, delete " + name);
            }
            Matcher checksums = PART_CHECKSUMS.matcher(name);
            if (checksums.matches()) {
                checkAgainstChecksums(checksums.group(1));
            }
        }
        markerOfAdded.forEach((name, marker) -> {
            if (!names.contains(name) && !removed.contains(name)) {
                throw refuse("lacks " + name + ", which " + marker + " lists. Copy the whole folder");
            }
        });
    }

    private void checkAgainstChecksums(String part) throws IOException {
        if (names.contains(part)) {
            requireEnd(folder.resolve(part));
        } else if (names.stream().noneMatch(name -> name.startsWith(part))
                && names.stream().anyMatch(name -> names.contains(checksumsOf(name)) && !name.startsWith("_"))) {
            // It may have been compressed or renamed since. Only a hole among the parts is a sign of loss.
            throw refuse("lacks " + part + ", but has its checksums" + advice(part));
        }
    }

    /** Hadoop's local file system keeps a checksum for each 512 bytes of a file, and the last one tells its end. */
    static void requireEnd(Path part) throws IOException {
        long expected = checksummedBlocks(part);
        long blocks = Math.ceilDiv(Files.size(part), BYTES_PER_CRC);
        if (blocks < expected
                || (blocks > 0
                        && blocks == expected
                        && firstWrongByte(part, blocks - 1).isPresent())) {
            throw refusePart(part, "has only the start of %s");
        }
    }

    /** It reads the whole file, so it is no part of listing one. A file that has grown was written anew without Hadoop. */
    static void requireIntact(Path part) {
        try {
            long expected = checksummedBlocks(part);
            if (expected > 0 && expected == Math.ceilDiv(Files.size(part), BYTES_PER_CRC)) {
                firstWrongByte(part, 0).ifPresent(at -> {
                    throw refusePart(part, "has wrong bytes in %s, in the block from byte " + at);
                });
            }
        } catch (IOException e) {
            throw InputSource.unreadable(part.toString(), e);
        }
    }

    static long checksummedBlocks(Path part) throws IOException {
        String name = checksumsOf(part.getFileName().toString());
        Path checksums = part.resolveSibling(name);
        return PART_CHECKSUMS.matcher(name).matches() && Files.isRegularFile(checksums)
                ? (Files.size(checksums) - CRC_HEADER.length) / Integer.BYTES
                : 0;
    }

    /** Where the first block begins, from this one on, that differs from its checksum. */
    private static OptionalLong firstWrongByte(Path part, long fromBlock) throws IOException {
        Path checksums = part.resolveSibling(checksumsOf(part.getFileName().toString()));
        try (DataInputStream sums = new DataInputStream(new BufferedInputStream(Files.newInputStream(checksums)));
                InputStream data = new BufferedInputStream(Files.newInputStream(part), 1 << 16)) {
            if (!Arrays.equals(sums.readNBytes(CRC_HEADER.length), CRC_HEADER)) {
                return OptionalLong.empty();
            }
            long at = fromBlock * BYTES_PER_CRC;
            sums.skipNBytes(fromBlock * Integer.BYTES);
            data.skipNBytes(at);
            byte[] block = new byte[BYTES_PER_CRC];
            CRC32 crc = new CRC32();
            for (int read; (read = data.readNBytes(block, 0, block.length)) > 0; at += read) {
                crc.reset();
                crc.update(block, 0, read);
                if ((int) crc.getValue() != sums.readInt()) {
                    return OptionalLong.of(at);
                }
            }
            return OptionalLong.empty();
        }
    }

    private static TarnException refusePart(Path part, String cause) {
        String name = part.getFileName().toString();
        return new TarnException(
                ErrorCode.INVALID,
                part.toAbsolutePath().getParent() + " " + cause.formatted(name) + ", by its checksums" + advice(name));
    }

    private static String checksumsOf(String part) {
        return "." + part + ".crc";
    }

    private static String advice(String part) {
        return ". Copy it again, or if the change is meant, delete " + checksumsOf(part);
    }

    private void readCommit(String marker) throws IOException {
        JsonNode commit;
        try {
            commit = Json.parse(Files.readAllBytes(folder.resolve(marker)));
        } catch (TarnException e) {
            throw refuse(
                    "has a " + marker + " that can't be read, so its committed files aren't known: " + e.getMessage());
        }
        commit.path("added").forEach(name -> markerOfAdded.put(name.asText(), marker));
        commit.path("removed").forEach(name -> removed.add(name.asText()));
    }

    private TarnException refuse(String cause) {
        return new TarnException(ErrorCode.INVALID, folder + " " + cause);
    }
}
