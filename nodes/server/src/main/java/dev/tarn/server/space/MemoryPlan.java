package dev.tarn.server.space;

import dev.tarn.store.file.Residence;
import dev.tarn.store.file.Residence.State;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * Which of a server's files are mapped, and which are read directly. Bases' indexes get memory first, then whole
 * datasets from the smallest on, then the bases of their running pushes, and last those of earlier versions that reads name. Other earlier versions are left to the kernel.
 *
 * @param pageCacheBytes of the mapped files, and of the indexes that don't fit, of which the kernel keeps what it can
 * @param uncachedBytes of the current versions that don't fit, which the cache is for
 */
record MemoryPlan(List<Residence> mapped, List<Residence> direct, long pageCacheBytes, long uncachedBytes) {
    /** Files that have left memory come back only with this much to spare, so that they don't go to and fro. */
    private static final double RETURN_MARGIN = 1.25;

    /** The hottest rows of a large dataset are worth more than the coldest of small ones, so those leave it this share. */
    private static final int LEAST_CACHE_DIVISOR = 4;

    /** One dataset's files on this server. The other indexes are those of versions that are not current. */
    record Files(
            List<Residence> indexes,
            List<Residence> otherIndexes,
            List<Residence> current,
            List<Residence> coming,
            List<Residence> inUse,
            List<Residence> earlier) {
        Files() {
            this(
                    new ArrayList<>(),
                    new ArrayList<>(),
                    new ArrayList<>(),
                    new ArrayList<>(),
                    new ArrayList<>(),
                    new ArrayList<>());
        }
    }

    /** @param sharedBytes for the files and a cache together, if one is needed */
    static MemoryPlan of(Collection<Files> datasets, long roomBytes, long sharedBytes) {
        MemoryPlan plan = pack(datasets, roomBytes, _ -> roomBytes);
        return plan.uncachedBytes == 0
                ? plan
                : pack(
                        datasets,
                        roomBytes,
                        indexBytes -> sharedBytes
                                - Math.min(plan.uncachedBytes, (sharedBytes - indexBytes) / LEAST_CACHE_DIVISOR));
    }

    /** @param roomWithValues gives, for the indexes' size, the most that all may take if values are among them */
    private static MemoryPlan pack(Collection<Files> datasets, long roomBytes, LongUnaryOperator roomWithValues) {
        record Sized(Files files, long bytes) {}
        List<Files> smallestFirst = datasets.stream()
                .map(files -> new Sized(files, bytes(files.current())))
                .sorted(Comparator.comparingLong(Sized::bytes))
                .map(Sized::files)
                .toList();
        Packing packing = new Packing(roomBytes);
        smallestFirst.stream()
                .flatMap(files -> files.indexes().stream())
                .forEach(index -> packing.place(List.of(index)));
        smallestFirst.stream()
                .flatMap(files -> files.otherIndexes().stream())
                .forEach(index -> packing.place(List.of(index)));
        packing.usedBytes += bytes(packing.direct);
        packing.roomBytes = Math.min(roomBytes, roomWithValues.applyAsLong(packing.usedBytes));
        List<Files> fitting = new ArrayList<>();
        long uncachedBytes = 0;
        for (Files files : smallestFirst) {
            if (packing.place(files.current())) {
                fitting.add(files);
            } else {
                uncachedBytes += bytes(files.current());
                packing.direct.addAll(files.coming());
                packing.direct.addAll(files.inUse());
                packing.direct.addAll(files.earlier());
            }
        }
        fitting.forEach(files -> packing.place(files.coming()));
        fitting.forEach(files -> packing.place(files.inUse()));
        return new MemoryPlan(packing.mapped, packing.direct, packing.usedBytes, uncachedBytes);
    }

    private static long bytes(List<Residence> files) {
        return files.stream().mapToLong(Residence::bytes).sum();
    }

    private static final class Packing {
        final List<Residence> mapped = new ArrayList<>();
        final List<Residence> direct = new ArrayList<>();
        long roomBytes;
        long usedBytes;

        Packing(long roomBytes) {
            this.roomBytes = roomBytes;
        }

        /** All or none. */
        boolean place(List<Residence> files) {
            long bytes = bytes(files);
            boolean hasLeft = files.stream().anyMatch(file -> file.state() == State.DIRECT);
            boolean fits =
                    (double) bytes * (hasLeft ? RETURN_MARGIN : 1) <= (double) Math.max(0, roomBytes - usedBytes);
            (fits ? mapped : direct).addAll(files);
            usedBytes += fits ? bytes : 0;
            return fits;
        }
    }
}
