package dev.tarn.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Strings;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the data files in a folder that Spark or Hive wrote. */
final class Folders {
    private static final Pattern DIGITS = Pattern.compile("[0-9]+");
    /** A date and time to the second, or the seconds or milliseconds since 1970. Ten digits may also be a date and hour. */
    private static final String TIME = "\\d{4}-?\\d\\d-?\\d\\d[T_ -]?\\d\\d(?:(?:[-_:.]|%3A)?\\d\\d){2}|\\d{13}"
            + "|(?!20\\d\\d[01]\\d[0-3]\\d[0-2])\\d{10}";
    /** A UUID, a ULID or a long run of hex, or else a time, or else a number. */
    private static final Pattern CODE_OR_NUMBER = Pattern.compile(
            "(?<!\\p{Alnum})(\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12}|[0-7][0-9A-Z]{25}|\\p{XDigit}{24,})(?!\\p{Alnum})"
                    + "|(?<time>" + TIME + ")(?!\\d)(?:\\.(?<fraction>\\d+))?|[0-9]+");

    private static final String BINARY = "parquet|avro|gz(ip)?|zstd?|bz2|xz|lz4|snappy|sz|deflate|zlib|zz";
    private static final Pattern EXTENSIONS =
            Pattern.compile("(\\.([ct]sv|txt|jsonl?|ndjson|" + BINARY + "))+$", Pattern.CASE_INSENSITIVE);
    private static final int LONGEST_NUMBER = 20;
    private static final String HIVE_NULL = "__HIVE_DEFAULT_PARTITION__";
    private static final List<String> TABLE_LOGS = List.of("_delta_log", ".hoodie", "_spark_metadata");
    private static final Pattern ICEBERG_METADATA =
            Pattern.compile("(v\\d+|\\d+-[-\\p{XDigit}]+)(\\.gz)?\\.metadata\\.json");

    /** The names that Hadoop, browsers, gsutil, rclone, WinSCP and Flink give a file until it is whole. */
    private static final Pattern UNFINISHED = Pattern.compile(
            ".*\\.(_COPYING_|crdownload|gstmp|partial|filepart|aria2|in-?progress(\\..*)?)|\\.(azDownload-|distcp\\.tmp).*");
    /** The same from rsync, the AWS command and others. Outside a folder, these are ordinary temporary files. */
    private static final Pattern TEMPORARY = Pattern.compile("[^._].*\\.(tmp|part|download)"
            + "|\\..*\\.(parquet|avro|csv|tsv|jsonl?|gz|zst)\\.\\p{Alnum}{6}"
            + "|.*\\.(parquet|avro|csv|tsv|jsonl?|gz|zst)\\.(?!\\d{8})\\p{XDigit}{8}");
    /** No such file is empty once it is whole. */
    private static final Pattern WITH_HEADER = Pattern.compile(".*\\.(" + BINARY + ")", Pattern.CASE_INSENSITIVE);

    /**
     * A data file as it was when it was found.
     *
     * @param columns what the {@code name=value} folders above it give
     * @param inFolder false if it was named by itself
     */
    record Found(Path path, Map<String, @Nullable String> columns, boolean inFolder, long bytes, FileTime modified) {
        static Found of(Path path, Map<String, @Nullable String> columns, boolean inFolder) throws IOException {
            return new Found(path, columns, inFolder, Files.size(path), Files.getLastModifiedTime(path));
        }
    }

    private final List<Found> found = new ArrayList<>();
    private final Set<Path> visited = new HashSet<>();
    private final Map<Path, JobMarkers> markersOfNamedFiles = new HashMap<>();

    /** A file, or those of a folder in the order of their paths. Refuses what is still being written or copied. */
    List<Found> list(Path root) throws IOException {
        found.clear();
        visited.clear();
        if (Files.isDirectory(root)) {
            refuseTablesAbove(root);
            collect(root, Map.of());
        } else {
            refuseUncommitted(root);
            JobMarkers.requireEnd(root);
            addFile(root, Map.of(), false);
        }
        return List.copyOf(found);
    }

    /** For parts that are named one by one, as by a shell's pattern. */
    static void requireFinished(Path folder) {
        try {
            refuseTablesAbove(folder);
            refuseTable(folder);
            new JobMarkers(folder, names(folder)).requireWhole();
        } catch (IOException e) {
            throw InputSource.unreadable(folder.toString(), e);
        }
    }

    private static void refuseTablesAbove(Path folder) throws IOException {
        for (Path above = folder.toRealPath().getParent(); above != null; above = above.getParent()) {
            refuseTable(above);
        }
    }

    private void collect(Path folder, Map<String, @Nullable String> columns) throws IOException {
        if (!visited.add(folder.toRealPath())) {
            throw new TarnException(ErrorCode.INVALID, folder + " is a link to a folder that is read already");
        }
        refuseTable(folder);
        List<String> names = names(folder);
        JobMarkers markers = new JobMarkers(folder, names);
        for (String name : names) {
            Path child = folder.resolve(name);
            boolean isFolder = Files.isDirectory(child);
            int equals = isFolder ? name.indexOf('=') : -1;
            if (!isFolder
                    && (UNFINISHED.matcher(name).matches()
                            || TEMPORARY.matcher(name).matches())) {
                throw unfinished(child);
            }
            if (name.startsWith(".") || (name.startsWith("_") && equals < 0) || name.endsWith("_$folder$")) {
                continue;
            }
            if (isFolder) {
                collect(
                        child,
                        equals > 0 ? with(columns, name.substring(0, equals), name.substring(equals + 1)) : columns);
            } else if (markers.counts(name)) {
                addFile(child, columns, true);
            }
        }
        markers.requireWhole();
    }

    private void addFile(Path file, Map<String, @Nullable String> columns, boolean inFolder) throws IOException {
        String name = file.getFileName().toString();
        Found data = Found.of(file, columns, inFolder);
        if (UNFINISHED.matcher(name).matches()
                || (data.bytes == 0 && WITH_HEADER.matcher(name).matches())) {
            throw unfinished(file);
        }
        if (!Files.isRegularFile(file)) {
            throw new TarnException(ErrorCode.INVALID, file + " is a pipe or a device, which must be named by itself");
        }
        found.add(data);
    }

    /** A shell's pattern names every file of a folder, committed or not. */
    private void refuseUncommitted(Path file) throws IOException {
        String name = file.getFileName().toString();
        Path folder = file.toAbsolutePath().getParent();
        if (folder == null || !name.contains("-tid-")) {
            return;
        }
        JobMarkers markers = markersOfNamedFiles.get(folder);
        if (markers == null) {
            markers = new JobMarkers(folder, names(folder));
            markersOfNamedFiles.put(folder, markers);
        }
        if (!markers.counts(name)) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    file + " is uncommitted or overwritten, by its _committed_ files. Name its folder");
        }
    }

    private static TarnException unfinished(Path file) {
        return new TarnException(
                ErrorCode.INVALID,
                file + " is unfinished: it is still being written or copied. Wait for that, or copy it again");
    }

    private static List<String> names(Path folder) throws IOException {
        try (Stream<Path> listing = Files.list(folder)) {
            List<String> names = listing.map(child -> child.getFileName().toString())
                    .sorted()
                    .toList();
            boolean fractions = haveFractions(names);
            return areCodes(names)
                    ? names
                    : names.stream()
                            .sorted(Comparator.comparing(name -> padded(name, fractions)))
                            .toList();
        }
    }

    /** In names of one length that differ in letters too, such as hex or ULIDs, a run of digits is no number. */
    private static boolean areCodes(List<String> names) {
        List<String> data = names.stream()
                .filter(name -> !name.startsWith(".") && !name.startsWith("_"))
                .map(Folders::stem)
                .toList();
        return data.stream().map(String::length).distinct().count() == 1
                && data.stream()
                                .map(name -> DIGITS.matcher(name).replaceAll("0"))
                                .distinct()
                                .count()
                        > 1;
    }

    /** Digits after a time's point may also count rolled files. Those stay short, or run on from 99 to 100. */
    private static boolean haveFractions(List<String> names) {
        Set<String> digits = names.stream()
                .flatMap(name -> CODE_OR_NUMBER.matcher(name).results())
                .map(number -> Strings.nullToEmpty(number.group("fraction")))
                .collect(toSet());
        return digits.stream().anyMatch(after -> after.length() > 2)
                && digits.stream()
                        .noneMatch(after -> after.matches("10+") && digits.contains("9".repeat(after.length() - 1)));
    }

    /** What stays of a name when its file is compressed or converted. */
    static String stem(String name) {
        return EXTENSIONS.matcher(name).replaceFirst("");
    }

    /** Spark and Hive don't pad the numbers in folders' names, yet hour=9 comes before hour=10. */
    private static String padded(String name, boolean fractions) {
        return CODE_OR_NUMBER.matcher(name).replaceAll(number -> {
            String time = number.group("time");
            if (time == null) {
                return widened(number);
            }
            String after = Strings.nullToEmpty(number.group("fraction"));
            return DIGITS.matcher(time).replaceAll(Folders::widened) + "."
                    + (fractions
                            ? Strings.padEnd(after, LONGEST_NUMBER, '0')
                            : Strings.padStart(after, LONGEST_NUMBER, '0'));
        });
    }

    private static String widened(MatchResult number) {
        return Strings.padStart(number.group(), LONGEST_NUMBER, '0');
    }

    private static Map<String, @Nullable String> with(
            Map<String, @Nullable String> columns, String name, String value) {
        Map<String, @Nullable String> more = new LinkedHashMap<>(columns);
        more.put(unescape(name), value.equals(HIVE_NULL) ? null : unescape(value));
        return more;
    }

    /** Only such a table's own log says which of its files count. */
    private static void refuseTable(Path folder) throws IOException {
        if (TABLE_LOGS.stream().map(folder::resolve).anyMatch(Files::isDirectory) || isIceberg(folder)) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    folder + " is a Delta, Hudi, Iceberg or Spark streaming table, whose files include deleted or"
                            + " uncommitted rows. Push it from Spark");
        }
    }

    private static boolean isIceberg(Path folder) throws IOException {
        Path metadata = folder.resolve("metadata");
        if (!Files.isDirectory(metadata) || !Files.isReadable(metadata)) {
            return false;
        }
        try (Stream<Path> files = Files.list(metadata)) {
            return files.anyMatch(file ->
                    ICEBERG_METADATA.matcher(file.getFileName().toString()).matches());
        }
    }

    /** Hive escapes with percent signs, and leaves a plus sign as it is. */
    private static String unescape(String text) {
        return URLDecoder.decode(text.replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B"), UTF_8);
    }
}
