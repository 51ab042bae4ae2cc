package dev.tarn.input.s3;

import static java.util.Objects.requireNonNull;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * A bucket's keys as a tree of absolute paths. All under one root is listed at the start. What lies around that, such as
 * a job's markers or a table's log, is looked up when it is asked for. No answer ever changes.
 */
final class BucketTree {
    private static final String CLASH = "is both an object and a folder";

    private final Bucket bucket;
    private final Map<Path, Optional<Entry>> entries = new HashMap<>();
    /** Of the folders that have been listed. */
    private final Map<Path, Set<Path>> children = new HashMap<>();

    BucketTree(Bucket bucket, Path root) {
        this.bucket = bucket;
        entries.put(root.getRoot(), Optional.of(Entry.folder("")));
        try {
            // The right to read one object needn't come with that to list, nor the right to a prefix with that to its
            // name.
            Optional<Entry> object = root.getParent() == null
                    ? Optional.empty()
                    : orIfForbidden(root, () -> bucket.find(key(root)), Optional.empty());
            if (object.isEmpty() || object.get().size() == 0) {
                bucket.list(prefix(root), null).forEach(entry -> add(entry, root));
            } else if (orIfForbidden(root, () -> bucket.hasAny(prefix(root)), false)) {
                throw refuse(object.get(), CLASH);
            }
            entries.put(root, children.containsKey(root) ? Optional.of(Entry.folder(prefix(root))) : object);
        } catch (SdkException e) {
            throw bucket.failure(key(root), e);
        }
    }

    synchronized Optional<Entry> find(Path path) {
        if (children.containsKey(path.getParent())) {
            return entries.getOrDefault(path, Optional.empty());
        }
        return entries.computeIfAbsent(
                path,
                _ -> orIfForbidden(path, () -> bucket.hasAny(prefix(path)), false)
                        ? Optional.of(Entry.folder(prefix(path)))
                        : orIfForbidden(path, () -> bucket.find(key(path)), Optional.empty()));
    }

    synchronized List<Path> children(Path folder) {
        if (!children.containsKey(folder)) {
            children.put(folder, new HashSet<>());
            orIfForbidden(folder, () -> bucket.list(prefix(folder), "/"), List.<Entry>of()).stream()
                    .filter(BucketTree::isPlain)
                    .forEach(entry -> add(entry, folder));
        }
        return List.copyOf(requireNonNull(children.get(folder)));
    }

    private void add(Entry entry, Path top) {
        Path path = Path.of("/", entry.key());
        if (!isPlain(entry)) {
            throw refuse(entry, "has an empty name, . or .. in its path");
        }
        if (entry.isDirectory() && path.equals(top)) {
            return;
        }
        Entry known = entries.getOrDefault(path, Optional.empty()).orElse(entry);
        if (known.isDirectory() != entry.isDirectory() && known.size() + entry.size() > 0) {
            throw refuse(entry, CLASH);
        }
        // An empty object may mark a folder.
        entries.put(path, Optional.of(entry.isDirectory() ? entry : known));
        Path parent = requireNonNull(path.getParent());
        if (children.computeIfAbsent(parent, _ -> new HashSet<>()).add(path)) {
            add(Entry.folder(prefix(parent)), top);
        }
    }

    private static boolean isPlain(Entry entry) {
        return !("/" + entry.key()).matches("(?s).*(//|/\\.\\.?(/|$)).*");
    }

    private <T> T orIfForbidden(Path path, Supplier<T> call, T otherwise) {
        try {
            return call.get();
        } catch (SdkException e) {
            if (e instanceof S3Exception refusal && refusal.statusCode() == 403) {
                return otherwise;
            }
            throw bucket.failure(key(path), e);
        }
    }

    private TarnException refuse(Entry entry, String fault) {
        return new TarnException(ErrorCode.INVALID, bucket.url(entry.key()) + " " + fault + ". Rename or remove it");
    }

    static String key(Path path) {
        return path.toString().substring(1);
    }

    private static String prefix(Path folder) {
        return folder.getParent() == null ? "" : key(folder) + "/";
    }
}
