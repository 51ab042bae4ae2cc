package dev.tarn.input.s3;

import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Instant;

/** An object as it was listed, or a folder, whose key ends in a slash. */
record Entry(String key, long size, String eTag, Instant modified) implements BasicFileAttributes {
    static Entry folder(String prefix) {
        return new Entry(prefix, 0, "", Instant.EPOCH);
    }

    /** Some servers quote an ETag in a header, but not in a listing. */
    static boolean sameTag(String listed, String sent) {
        return listed.replace("\"", "").equals(String.valueOf(sent).replace("\"", ""));
    }

    @Override
    public boolean isDirectory() {
        return key.isEmpty() || key.endsWith("/");
    }

    @Override
    public boolean isRegularFile() {
        return !isDirectory();
    }

    @Override
    public FileTime lastModifiedTime() {
        return FileTime.from(modified);
    }

    @Override
    public FileTime lastAccessTime() {
        return lastModifiedTime();
    }

    @Override
    public FileTime creationTime() {
        return lastModifiedTime();
    }

    @Override
    public boolean isSymbolicLink() {
        return false;
    }

    @Override
    public boolean isOther() {
        return false;
    }

    @Override
    public Object fileKey() {
        return key;
    }
}
