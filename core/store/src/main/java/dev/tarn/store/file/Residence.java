package dev.tarn.store.file;

import dev.tarn.protocol.runtime.LiveSteps;
import dev.tarn.store.io.EntryCache;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Where the files of a stream store, a base's blocks or a base's index are read from. They start {@link State#MAPPED}.
 * Any thread may ask; one at a time makes the changes, which block.
 */
public final class Residence {
    private static final int SAMPLES = 16;

    public enum State {
        /** They are in the page cache, so reads go through their mappings. */
        MAPPED,
        /** They are on their way there. Until then entries are read directly. */
        LOADING,
        /** They don't fit. Entries are read directly, and writes leave the page cache as soon as they can. */
        DIRECT
    }

    private final Supplier<List<FrameFile>> files;
    private final Supplier<List<Mapping>> mappings;
    private volatile State state = State.MAPPED;
    private volatile @Nullable EntryCache cache;
    private long loadedBytes;

    /** Both lists are in the order of writing. Only the last file may still grow. */
    public Residence(Supplier<List<FrameFile>> files, Supplier<List<Mapping>> mappings) {
        this.files = files;
        this.mappings = mappings;
    }

    public State state() {
        return state;
    }

    /** What they take in memory while they are mapped. */
    public long bytes() {
        List<FrameFile> written = files.get();
        return written.isEmpty()
                ? mappings.get().stream().mapToLong(Mapping::size).sum()
                : written.stream().mapToLong(FrameFile::size).sum();
    }

    /** Whether a sample of their pages is all in memory. */
    public boolean seemsLoaded() {
        List<Mapping> all = mappings.get();
        long total = all.stream().mapToLong(Mapping::size).sum();
        long spacing = total / SAMPLES + 1;
        long next = spacing / 2;
        for (Mapping mapping : all) {
            long size = mapping.size();
            for (; next < size; next += spacing) {
                if (!mapping.isLoaded(next)) {
                    return false;
                }
            }
            next -= size;
        }
        return true;
    }

    /** Has entries read directly until {@link #load} is through. */
    public void awaitLoading(EntryCache entries) {
        cache = entries;
        state = State.LOADING;
        loadedBytes = 0;
    }

    /** Brings the next bytes into memory. Once that returns true all are there, and they are mapped. */
    public boolean load(long maxBytes) {
        long skipped = 0;
        for (Mapping mapping : mappings.get()) {
            long from = Math.max(0, loadedBytes - skipped);
            long size = mapping.size();
            if (from < size) {
                long to = Math.min(size, from + maxBytes);
                mapping.load(from, to);
                loadedBytes += to - from;
                maxBytes -= to - from;
                if (to < size) {
                    return false;
                }
            }
            skipped += size;
        }
        loadedBytes = 0;
        state = State.MAPPED;
        cache = null;
        return true;
    }

    /** Gives their memory back. Call it now and then, for the files that have been finished since. */
    public void leaveMemory(EntryCache entries) {
        cache = entries;
        if (state != State.DIRECT) {
            state = State.DIRECT;
            files.get().forEach(file -> LiveSteps.run(file.appender()::sendAll));
            mappings.get().forEach(Mapping::unload);
        }
        List<Mapping> mapped = mappings.get();
        mapped.subList(0, Math.max(0, mapped.size() - 1))
                .forEach(finished -> finished.recent().close());
        List<FrameFile> all = files.get();
        for (int i = 0; i < all.size(); i++) {
            FileAppender file = all.get(i).appender();
            if (i < all.size() - 1) {
                file.writeBehind(true);
            } else if (file.keepsTooMuch()) {
                LiveSteps.run(() -> file.writeBehind(false));
            }
        }
    }

    /** Null while they are mapped. */
    public @Nullable EntryCache cache() {
        return cache;
    }

    public boolean isCold() {
        return state != State.MAPPED;
    }
}
