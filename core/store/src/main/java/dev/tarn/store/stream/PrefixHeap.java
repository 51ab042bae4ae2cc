package dev.tarn.store.stream;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/**
 * The heap that all of a process's {@link StreamedPrefixes} share. When it is full, the dataset that has the most gives up its largest
 * directory, whichever dataset grew last. Thread-safe.
 */
final class PrefixHeap {
    static final PrefixHeap OF_PROCESS = new PrefixHeap(Runtime.getRuntime().maxMemory() / 6);

    private final long limitBytes;
    private final AtomicLong takenBytes = new AtomicLong();

    /** Those that have been dropped stay until they are closed. */
    private final Set<StreamedPrefixes> directories = ConcurrentHashMap.newKeySet();

    /** A directory's size at one moment, since it may change during a comparison. */
    private record Size(StreamedPrefixes directory, long bytes) {}

    PrefixHeap(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    void add(StreamedPrefixes directory) {
        directories.add(directory);
    }

    void remove(StreamedPrefixes directory) {
        directories.remove(directory);
    }

    long takenBytes() {
        return takenBytes.get();
    }

    /** It may pass the limit, so {@link #makeRoom} must follow. */
    void take(long bytes) {
        takenBytes.addAndGet(bytes);
    }

    /** Drops directories until the rest fit. The caller must hold no directory's lock. */
    void makeRoom() {
        if (takenBytes.get() > limitBytes) {
            dropLargest();
        }
    }

    private synchronized void dropLargest() {
        while (takenBytes.get() > limitBytes) {
            Map<Long, List<Size>> byDataset = directories.stream()
                    .filter(directory -> !directory.isDropped())
                    .map(directory -> new Size(directory, directory.sizeBytes()))
                    .collect(Collectors.groupingBy(size -> size.directory().datasetId()));
            if (byDataset.isEmpty()) {
                return;
            }
            byDataset.values().stream()
                    .max(Comparator.comparingLong(
                            sizes -> sizes.stream().mapToLong(Size::bytes).sum()))
                    .flatMap(sizes -> sizes.stream().max(Comparator.comparingLong(Size::bytes)))
                    .ifPresent(largest -> largest.directory().drop());
        }
    }

    /** Whether all that the dataset has had to drop would fit now, with some to spare. Less would only make its directories drop each other. */
    boolean hasRoomForDropped(long datasetId) {
        long droppedBytes = directories.stream()
                .filter(directory -> directory.datasetId() == datasetId && directory.isDropped())
                .mapToLong(StreamedPrefixes::sizeBytes)
                .sum();
        long spareBytes = Math.clamp((limitBytes - droppedBytes) / 2, 0, droppedBytes / 8);
        return takenBytes.get() + droppedBytes + spareBytes <= limitBytes;
    }
}
