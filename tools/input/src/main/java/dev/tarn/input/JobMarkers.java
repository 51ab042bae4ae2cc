package dev.tarn.input;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What the marker files in one folder say about its data files: which count, and whether all are there. */
final class JobMarkers {
    static final String SUCCESS = "_SUCCESS";

    /** Where Hadoop's committers, Spark and Hive keep the output of tasks until the job ends. */
    private static final Pattern STAGING = Pattern.compile("_temporary|__magic.*|\\.spark-staging.*|\\.hive-staging.*");

    private static final String STARTED = "_started_";
    private static final String COMMITTED = "_committed_";
    private static final Pattern TRANSACTION = Pattern.compile("-tid-(\\d+)-");
    private static final Pattern PART_CHECKSUMS = Pattern.compile("\\.(part-\\d.*)\\.crc");
    private static final int CRC_HEADER_BYTES = 8;
    private static final int BYTES_PER_CRC = 512;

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
            Matcher checksums = PART_CHECKSUMS.matcher(name);
            if (checksums.matches()) {
                checkAgainstChecksums(checksums.group(1), name);
            }
        }
        markerOfAdded.forEach((name, marker) -> {
            if (!names.contains(name) && !removed.contains(name)) {
                throw refuse("lacks " + name + ", which " + marker + " lists. Copy the whole folder");
            }
        });
    }

    /** Hadoop's local file system keeps a checksum for each 512 bytes of a file, which tells its length too. */
    private void checkAgainstChecksums(String part, String checksums) throws IOException {
        String advice = ". Copy it again, or if the change is meant, delete " + checksums;
        if (!names.contains(part)) {
            // It may have been compressed or renamed since. Only a hole among the parts is a sign of loss.
            if (names.stream().noneMatch(name -> name.startsWith(part))
                    && names.stream()
                            .anyMatch(name -> name.startsWith("part-") && names.contains("." + name + ".crc"))) {
                throw refuse("lacks " + part + ", but has its checksums" + advice);
            }
            return;
        }
        long blocks = (Files.size(folder.resolve(checksums)) - CRC_HEADER_BYTES) / Integer.BYTES;
        if (Math.ceilDiv(Files.size(folder.resolve(part)), BYTES_PER_CRC) < blocks) {
            throw refuse("has only the start of " + part + ", by its checksums" + advice);
        }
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
