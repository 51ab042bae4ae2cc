package dev.tarn.input;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;

/** Holds a folder's files against what its job has said of them. Both kinds of summary cover subfolders too. */
final class Manifests {
    /** The footers of all parts, from Dask, Arrow or Hadoop. */
    static final String PARQUET_SUMMARY = "_metadata";

    private Manifests() {}

    static void requireAll(Path folder, Collection<Path> files) {
        try {
            requireListed(folder, files);
            requireRows(folder, files);
        } catch (IOException e) {
            throw InputSource.unreadable(folder.toString(), e);
        }
    }

    /** The committers for S3, Azure and GCS name all or some of the files, by their paths in the store. */
    private static void requireListed(Path folder, Collection<Path> files) throws IOException {
        Path marker = folder.resolve(JobMarkers.SUCCESS);
        if (!Files.isRegularFile(marker)) {
            return;
        }
        JsonNode summary;
        try {
            summary = Json.parse(Files.readAllBytes(marker));
        } catch (TarnException otherKind) {
            return;
        }
        Multiset<String> listed = HashMultiset.create();
        summary.path("filenames")
                .forEach(path -> listed.add(Folders.stem(path.asText().replaceFirst(".*/", ""))));
        Multiset<String> found = HashMultiset.create();
        files.forEach(file -> found.add(Folders.stem(file.getFileName().toString())));
        for (String missing : Multisets.difference(listed, found)) {
            throw refuse(folder + " lacks " + missing + "*, which " + JobMarkers.SUCCESS + " lists");
        }
    }

    private static void requireRows(Path folder, Collection<Path> files) throws IOException {
        Path summary = folder.resolve(PARQUET_SUMMARY);
        if (!isParquet(summary)) {
            return;
        }
        long expected = ParquetRows.count(summary);
        long rows = 0;
        for (Path file : files) {
            rows += isParquet(file) ? ParquetRows.count(file) : 0;
        }
        if (rows < expected) {
            throw refuse("%s has %,d of the %,d rows that %s lists".formatted(folder, rows, expected, PARQUET_SUMMARY));
        }
    }

    private static boolean isParquet(Path file) throws IOException {
        return Files.isRegularFile(file) && Format.ofPlain(file) == Format.PARQUET;
    }

    private static TarnException refuse(String lack) {
        return new TarnException(
                ErrorCode.INVALID,
                lack + ". Copy the whole folder, or to load it as it is, add " + Check.MISSING_SHARD.flag());
    }
}
