package dev.tarn.input.s3;

import dev.hardwood.InputFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;

/** Makes paths of objects in S3, so that the readers and checks of local files serve for them too. */
public final class S3Files implements AutoCloseable {
    /** A path keeps only one of a URL's slashes. Hadoop calls the scheme s3a. */
    private static final Pattern URL = Pattern.compile("(?s)s3a?:/([^/]+)(.*)");

    private static final int REQUESTS_AT_ONCE = 16;

    private record Source(Bucket bucket, Blocks blocks) {}

    private final Map<String, Source> sources = new HashMap<>();

    /** Lists what an S3 URL names, and returns it as it is now. Any other path comes back as it is. */
    public Path resolve(Path given) {
        Matcher url = URL.matcher(given.toString());
        if (!url.matches()) {
            return given;
        }
        Source source = sources.computeIfAbsent(url.group(1), name -> {
            Bucket bucket = new Bucket(name);
            return new Source(bucket, new Blocks(bucket));
        });
        Path root = Path.of("/", url.group(2));
        return new S3Path(new S3FileSystem(source.bucket, new BucketTree(source.bucket, root), source.blocks), root);
    }

    public static boolean isRemote(Path path) {
        return path instanceof S3Path;
    }

    /** In order. A look at an object is mostly waiting, so several are taken at once. */
    public static <T, R> List<R> lookAtEach(List<T> files, Function<T, Path> path, Function<T, R> look) {
        return files.stream().map(path).anyMatch(S3Files::isRemote)
                ? files.stream()
                        .gather(Gatherers.mapConcurrent(REQUESTS_AT_ONCE, look))
                        .toList()
                : files.stream().map(look).toList();
    }

    /** For the Parquet library, which maps a local file. */
    public static InputFile parquet(Path path) throws IOException {
        return path instanceof S3Path object ? new Ranges(object.files().bucket, object.entry()) : InputFile.of(path);
    }

    @Override
    public void close() {
        sources.values().forEach(source -> source.bucket.close());
    }

    private record Ranges(Bucket bucket, Entry object) implements InputFile {
        @Override
        public ByteBuffer readRange(long offset, int length) {
            return bucket.read(object, Objects.checkFromIndexSize(offset, length, object.size()), length);
        }

        @Override
        public long length() {
            return object.size();
        }

        @Override
        public String name() {
            return bucket.url(object.key());
        }

        @Override
        public void open() {}

        @Override
        public void close() {}
    }
}
