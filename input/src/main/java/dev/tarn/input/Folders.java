package dev.tarn.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the data files in a folder that Spark or Hive wrote. */
final class Folders {
    private static final String HIVE_NULL = "__HIVE_DEFAULT_PARTITION__";
    private static final List<String> TABLE_LOGS = List.of("_delta_log", ".hoodie", "_spark_metadata");
    private static final Pattern ICEBERG_METADATA =
            Pattern.compile("(v\\d+|\\d+-[-\\p{XDigit}]+)(\\.gz)?\\.metadata\\.json");

    /** A data file, and the columns that the {@code name=value} folders above it give. */
    record Found(Path path, Map<String, @Nullable String> columns) {}

    private Folders() {}

    /** In the order of their paths. */
    static List<Found> list(Path root) throws IOException {
        List<Found> found = new ArrayList<>();
        if (Files.isDirectory(root)) {
            for (Path above = root.toRealPath().getParent(); above != null; above = above.getParent()) {
                refuseTable(above);
            }
        }
        collect(root, Map.of(), found);
        return found;
    }

    private static void collect(Path path, Map<String, @Nullable String> columns, List<Found> found)
            throws IOException {
        if (!Files.isDirectory(path)) {
            found.add(new Found(path, columns));
            return;
        }
        if (Files.isDirectory(path.resolve("_temporary")) && !Files.exists(path.resolve("_SUCCESS"))) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    path + " has _temporary and no _SUCCESS: the job that writes it has not finished");
        }
        refuseTable(path);
        List<Path> children;
        try (Stream<Path> listing = Files.list(path)) {
            children = listing.sorted().toList();
        }
        for (Path child : children) {
            String name = child.getFileName().toString();
            int equals = Files.isDirectory(child) ? name.indexOf('=') : -1;
            if (name.startsWith(".") || (name.startsWith("_") && equals < 0) || name.endsWith("_$folder$")) {
                continue;
            }
            Map<String, @Nullable String> below = new LinkedHashMap<>(columns);
            if (equals > 0) {
                String value = name.substring(equals + 1);
                below.put(unescape(name.substring(0, equals)), value.equals(HIVE_NULL) ? null : unescape(value));
            }
            collect(child, below, found);
        }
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
