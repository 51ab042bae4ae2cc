package dev.tarn.store.io;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.tarn.store.io.EntryCache.Place;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * A part of an {@link EntryCache} under one lock. Caffeine chooses what stays. Each entry is a chain of small pages, so
 * that no mix of sizes can fragment the memory.
 */
final class CacheShard {
    private static final int PAGE_BYTES = 2048;

    /** So many of the pages are kept free, and no entry may take more. */
    private static final int SPARE_DIVISOR = 16;

    private static final int MAX_ENTRY_PAGES = 1024;

    /**
     * Once it is full, it takes one in so many of the keys that it lacks. Most of them would be evicted unread, at the
     * cost of a copy each, and a popular one soon comes again.
     */
    private static final int ADMITTED_ONE_IN = 4;

    private record Entry(Place place, int firstPage) {}

    @SuppressWarnings("MustBeClosedChecker") // It is closed with the shard.
    private final Arena arena = Arena.ofShared();

    private final MemorySegment memory;

    /** For each page, the next in its entry or in the list of free ones. */
    private final MemorySegment links;

    private final Cache<Long, Entry> entries;
    private final int sparePages;
    private int firstFree;
    private int freePages;
    private int offers;
    private boolean closed;

    CacheShard(long bytes, long maxEntries) {
        freePages = (int) Math.min(Integer.MAX_VALUE, bytes / PAGE_BYTES);
        memory = NativeMemory.allocateZeroed((long) freePages * PAGE_BYTES, arena);
        links = arena.allocate(JAVA_INT, freePages);
        for (int page = 0; page < freePages; page++) {
            link(page, page + 1);
        }
        sparePages = Math.min(MAX_ENTRY_PAGES, freePages / SPARE_DIVISOR);
        int leastWeight = (int) Math.ceilDiv(freePages, maxEntries);
        entries = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(freePages - sparePages)
                .<Long, Entry>weigher((_, entry) -> Math.max(leastWeight, pages(entry.place())))
                .removalListener((_, entry, _) -> free(requireNonNull(entry)))
                .build();
    }

    long bytes() {
        return memory.byteSize();
    }

    synchronized boolean get(long keyHash, Place place, MemorySegment target, long position) {
        Entry entry = closed ? null : entries.getIfPresent(keyHash);
        if (entry == null || !entry.place().equals(place)) {
            return false;
        }
        copy(entry, target, position, false);
        return true;
    }

    synchronized void put(long keyHash, Place place, MemorySegment source, long position) {
        int pages = pages(place);
        if (closed || pages > Math.min(sparePages, freePages) || !admits(keyHash)) {
            return;
        }
        Entry entry = new Entry(place, firstFree);
        firstFree = next(lastPage(entry));
        freePages -= pages;
        copy(entry, source, position, true);
        entries.put(keyHash, entry);
    }

    synchronized void close() {
        closed = true;
        arena.close();
    }

    private boolean admits(long keyHash) {
        return freePages > 2 * sparePages
                || ++offers % ADMITTED_ONE_IN == 0
                || entries.asMap().containsKey(keyHash);
    }

    /** Caffeine calls it during a get or a put, and so under the lock. */
    private void free(Entry entry) {
        link(lastPage(entry), firstFree);
        firstFree = entry.firstPage();
        freePages += pages(entry.place());
    }

    /** Copies each run of adjacent pages at once. */
    private void copy(Entry entry, MemorySegment outside, long position, boolean inward) {
        int size = entry.place().size();
        int page = entry.firstPage();
        for (int done = 0; done < size; page = next(page)) {
            long start = (long) page * PAGE_BYTES;
            int length = PAGE_BYTES;
            for (; done + length < size && next(page) == page + 1; page++) {
                length += PAGE_BYTES;
            }
            length = Math.min(length, size - done);
            if (inward) {
                MemorySegment.copy(outside, position + done, memory, start, length);
            } else {
                MemorySegment.copy(memory, start, outside, position + done, length);
            }
            done += length;
        }
    }

    private int lastPage(Entry entry) {
        int page = entry.firstPage();
        for (int left = pages(entry.place()); left > 1; left--) {
            page = next(page);
        }
        return page;
    }

    private int next(int page) {
        return links.getAtIndex(JAVA_INT, page);
    }

    private void link(int page, int next) {
        links.setAtIndex(JAVA_INT, page, next);
    }

    private static int pages(Place place) {
        return Math.ceilDiv(place.size(), PAGE_BYTES);
    }
}
