package dev.tarn.input;

import dev.tarn.input.s3.S3Files;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.Confirmed;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds what is missing from series of numbered files. */
final class Shards {
    /** Beam, TensorFlow and Hugging Face name the total. */
    private static final Pattern WITH_TOTAL = Pattern.compile("(|.*\\D)(\\d{1,12})[-_]of[-_](\\d{1,12})(\\D.*|)");
    /** Hadoop, Spark, Dask and BigQuery count from 0. */
    private static final Pattern COUNTED = Pattern.compile(
            "(part[-.](?:[mr]-)?(?!\\d{7}|\\p{XDigit}{8}-\\p{XDigit}{4}-)|.*\\D(?=0\\d{11}(?:\\.|$)))(\\d{1,12})(\\D.*|)");

    /** Their names have numbers of five digits or more, or Dask's dot. People count from 1 too. */
    private static final Pattern FROM_ZERO = Pattern.compile("part\\..*|\\D*\\d{5}.*|.*\\d{12}.*");

    /** @param total 0 if the names don't say */
    private record Series(@Nullable Path folder, String prefix, long total) {}

    private Shards() {}

    /** Refuses a series that lacks a file, or a file's end. */
    static void requireAll(List<Folders.Found> files, Confirmed confirmed) {
        requireNoHole(files, confirmed);
        requireEnds(files, confirmed);
    }

    static boolean isNumbered(Path file) {
        String name = file.getFileName().toString();
        return WITH_TOTAL.matcher(name).matches() || COUNTED.matcher(name).matches();
    }

    /** Its name has its number, but not how many there are. */
    static boolean isOpenEnded(Path file) {
        return isNumbered(file)
                && !WITH_TOTAL.matcher(file.getFileName().toString()).matches();
    }

    private static void requireNoHole(List<Folders.Found> files, Confirmed confirmed) {
        Map<Series, NavigableSet<Long>> found = new LinkedHashMap<>();
        Set<Series> fromZero = new HashSet<>();
        for (Folders.Found file : files) {
            Path folder = file.path().getParent();
            String name = file.path().getFileName().toString();
            Matcher numbered = WITH_TOTAL.matcher(name);
            long total = numbered.matches() ? Long.parseLong(numbered.group(3)) : 0;
            if (total == 0) {
                numbered = COUNTED.matcher(name);
                // A name=value folder has files only from the tasks that had such rows, unless it is a job's whole
                // output.
                if (!numbered.matches()
                        || !file.inFolder()
                        || (isPartition(folder) && !Files.exists(file.path().resolveSibling(JobMarkers.SUCCESS)))
                        || JobMarkers.isListed(file.path())) {
                    continue;
                }
            }
            Series series = new Series(folder, numbered.group(1), total);
            found.computeIfAbsent(series, _ -> new TreeSet<>()).add(Long.parseLong(numbered.group(2)));
            if (total == 0 && FROM_ZERO.matcher(name).matches()) {
                fromZero.add(series);
            }
        }
        found.forEach((series, numbers) -> check(series, numbers, fromZero.contains(series), confirmed));
    }

    /** A row that is cut within its last cell is still valid CSV. But one job ends all its parts alike, and Hadoop's end each line. */
    static void requireEnds(List<Folders.Found> files, Confirmed confirmed) {
        Map<Boolean, Path> byEnding = new HashMap<>();
        List<Optional<Boolean>> endings = S3Files.lookAtEach(files, Folders.Found::path, Shards::endsItsLine);
        for (int i = 0; i < files.size(); i++) {
            Path path = files.get(i).path();
            endings.get(i).ifPresent(ending -> byEnding.putIfAbsent(ending, path));
        }
        Path open = byEnding.get(false);
        if (open != null
                && !confirmed.has(Check.CUT_SHARD)
                && (byEnding.size() > 1 || Files.exists(open.resolveSibling(JobMarkers.SUCCESS)))) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    open + " ends within a line, unlike " + (byEnding.size() > 1 ? byEnding.get(true) : "a job's parts")
                            + ", so it seems cut short. Copy it again, or to load it as it is, add "
                            + Check.CUT_SHARD.flag());
        }
    }

    /** Empty unless it is a numbered file of CSV. */
    private static Optional<Boolean> endsItsLine(Folders.Found file) {
        try {
            return isNumbered(file.path()) && Format.ofPlain(file.path()) == Format.CSV
                    ? Optional.of(endsWithLineBreak(file))
                    : Optional.empty();
        } catch (IOException e) {
            throw InputSource.unreadable(file.path().toString(), e);
        }
    }

    static boolean endsWithLineBreak(Folders.Found file) throws IOException {
        try (InputStream content = Files.newInputStream(file.path())) {
            content.skipNBytes(Math.max(0, file.bytes() - 2));
            int before = content.read();
            int last = content.read();
            // The second is UTF-16's.
            return last == '\n' || last == '\r' || (before == '\n' && last == 0);
        }
    }

    static boolean isPartition(@Nullable Path folder) {
        return folder != null && String.valueOf(folder.getFileName()).contains("=");
    }

    private static void check(Series series, NavigableSet<Long> numbers, boolean hasZero, Confirmed confirmed) {
        boolean fromZero = hasZero || numbers.first() == 0 || (series.total > 0 && numbers.last() < series.total);
        long first = fromZero ? 0 : series.total > 0 ? 1 : numbers.first();
        long expected = series.total > 0 ? series.total : numbers.last() - first + 1;
        if (numbers.size() >= expected) {
            return;
        }
        long missing = first;
        while (numbers.contains(missing)) {
            missing++;
        }
        Path folder = series.folder == null ? Path.of("") : series.folder;
        String hole = "%s* has %d of %d shards: number %d is missing"
                .formatted(folder.resolve(series.prefix), numbers.size(), expected, missing);
        boolean mayBeSkipped = series.total == 0 && Files.exists(folder.resolve(JobMarkers.SUCCESS));
        Check check = mayBeSkipped ? Check.SKIPPED_PART : Check.MISSING_SHARD;
        if (!confirmed.has(check)) {
            String advice = mayBeSkipped
                    ? ". Spark writes no file for an empty part. If that is why, add "
                    : ". To load without it, add ";
            throw new TarnException(ErrorCode.INVALID, hole + advice + check.flag());
        }
    }
}
