package dev.tarn.input.s3;

import java.net.URI;
import java.nio.file.FileSystem;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.WatchEvent;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import org.jspecify.annotations.Nullable;

/** @param names the key as a local path would spell it, from the bucket's root. No local file is ever touched. */
record S3Path(S3FileSystem files, Path names) implements Path {
    Entry entry() throws NoSuchFileException {
        return files.listing.find(names).orElseThrow(() -> new NoSuchFileException(toString()));
    }

    private Path with(Path other) {
        return new S3Path(files, other);
    }

    private static Path namesOf(Path path) {
        return path instanceof S3Path object ? object.names : path;
    }

    @Override
    public String toString() {
        return names.isAbsolute() ? files.bucket.url(BucketTree.key(names)) : names.toString();
    }

    /** Also from another listing. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof S3Path path && toString().equals(path.toString());
    }

    @Override
    public int hashCode() {
        return names.hashCode();
    }

    @Override
    public int compareTo(Path other) {
        return toString().compareTo(other.toString());
    }

    @Override
    public FileSystem getFileSystem() {
        return files;
    }

    @Override
    public boolean isAbsolute() {
        return names.isAbsolute();
    }

    @Override
    public @Nullable Path getRoot() {
        return names.getRoot() == null ? null : with(names.getRoot());
    }

    @Override
    public @Nullable Path getFileName() {
        return names.getFileName() == null ? null : with(names.getFileName());
    }

    @Override
    public @Nullable Path getParent() {
        return names.getParent() == null ? null : with(names.getParent());
    }

    @Override
    public int getNameCount() {
        return names.getNameCount();
    }

    @Override
    public Path getName(int index) {
        return with(names.getName(index));
    }

    @Override
    public Path subpath(int from, int to) {
        return with(names.subpath(from, to));
    }

    @Override
    public boolean startsWith(Path other) {
        return other instanceof S3Path path && path.files.bucket.equals(files.bucket) && names.startsWith(path.names);
    }

    @Override
    public boolean endsWith(Path other) {
        return names.endsWith(namesOf(other));
    }

    @Override
    public Path normalize() {
        return with(names.normalize());
    }

    @Override
    public Path resolve(Path other) {
        return with(names.resolve(namesOf(other)));
    }

    @Override
    public Path relativize(Path other) {
        return with(names.relativize(namesOf(other)));
    }

    @Override
    public Path toAbsolutePath() {
        return with(Path.of("/").resolve(names));
    }

    @Override
    public Path toRealPath(LinkOption... options) {
        return toAbsolutePath();
    }

    @Override
    public URI toUri() {
        throw new UnsupportedOperationException();
    }

    @Override
    public WatchKey register(WatchService watcher, WatchEvent.Kind<?>[] events, WatchEvent.Modifier... modifiers) {
        throw new UnsupportedOperationException();
    }
}
