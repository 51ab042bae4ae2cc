package dev.tarn.store.stream;

import com.google.common.primitives.Ints;
import dev.tarn.protocol.TarnException;
import dev.tarn.store.file.FrameFile;
import dev.tarn.store.file.StoreErrors;
import dev.tarn.store.file.StoreFiles;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A stream store's work in the background: it merges segments, and saves the index of those that are finished. One
 * thread at a time takes a step, and holds the table's lock only briefly.
 */
final class Compactor {
    /** With less free than this, or than a sixth of the disk if that is less, a little garbage is worth the work. */
    private static final long AMPLE_ROOM_BYTES = 1L << 30;

    private final StreamFiles files;
    private final CompactionPolicy policy;
    private final StreamTable table;
    /** Merged already, but kept for the snapshots. Guarded by the table's lock, as are those. */
    private final List<Segment> retired = new ArrayList<>();

    private final List<StreamTable> snapshots = new ArrayList<>();
    private volatile long writtenBytes;

    Compactor(StreamFiles files, CompactionPolicy policy, StreamTable table) {
        this.files = files;
        this.policy = policy;
        this.table = table;
    }

    long writtenBytes() {
        return writtenBytes;
    }

    /** The segments to merge next, or none. Call it holding the table's lock, like the six below. */
    List<Segment> choose(long trim) {
        List<Segment> trimmed = CompactionPolicy.trimmed(table.segments(), trim);
        return trimmed.isEmpty() ? policy.choose(table, this::shortOfRoom) : trimmed;
    }

    boolean hasChores() {
        return withoutHints().isPresent() || retired.stream().anyMatch(this::isUnused);
    }

    boolean keepsEntriesBelow(long offset) {
        return Stream.concat(table.segments().stream(), retired.stream())
                .anyMatch(segment -> segment.summary.firstOffset() < offset);
    }

    int snapshots() {
        return snapshots.size();
    }

    void pin(StreamTable snapshot) {
        snapshots.add(snapshot);
    }

    void unpin(StreamTable snapshot) {
        snapshots.remove(snapshot);
    }

    void close() {
        retired.forEach(Segment::close);
    }

    /** False if there was nothing to do. */
    boolean doChores() {
        boolean deleted = deleteRetired();
        Optional<Segment> finished = withoutHints();
        finished.ifPresent(segment -> {
            sync(List.of(segment));
            SegmentHints.write(
                    segment, table.hasher, Ints.saturatedCast(table.index().keys()));
        });
        return deleted || finished.isPresent();
    }

    /** Nothing more may be appended to the run. */
    void merge(List<Segment> run, long trim) {
        long from = run.getFirst().from;
        FrameFile draft = new FrameFile(files.draft(), from);
        draft.appender().resideIn(table.residence);
        Path target = files.newSegment(from);
        SegmentMerger merger = new SegmentMerger(table, draft, trim, policy.chunkBytes());
        Segment.Summary summary;
        try {
            summary = merger.merge(run);
            // Else a power loss could take the entries that replace the dropped ones.
            sync(table.segments().stream()
                    .filter(segment -> !run.contains(segment))
                    .toList());
            StoreFiles.sync(draft.path());
            draft.appender().finish();
            StoreFiles.rename(draft.path(), target);
        } catch (RuntimeException e) {
            StoreFiles.delete(draft.path());
            StoreFiles.delete(target);
            throw e;
        }
        install(run, draft.movedTo(target), summary, merger.hints());
        deleteRetired();
    }

    void sync(List<Segment> segments) {
        boolean newFiles = false;
        for (Segment segment : segments) {
            long size = segment.file.size();
            if (size > segment.syncedBytes) {
                StoreFiles.sync(segment.file.path());
                newFiles |= segment.syncedBytes == 0;
                segment.syncedBytes = size;
            }
        }
        if (newFiles) {
            StoreFiles.sync(files.directory());
        }
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // One thread compacts.
    private void install(List<Segment> run, FrameFile file, Segment.Summary summary, @Nullable HintBuffer hints) {
        Segment merged = table.callLocked(() -> table.register(run.getFirst().from, file, summary));
        merged.syncedBytes = file.size();
        merged.unsavedHints = hints;
        try {
            merged.map(file.size());
        } catch (TarnException e) {
            table.runLocked(() -> table.unregister(merged));
            merged.deleteFiles();
            throw e;
        }
        relocate(merged);
        table.runLocked(() -> {
            table.replace(run, merged);
            retired.addAll(run);
        });
        writtenBytes += file.size();
    }

    private void relocate(Segment merged) {
        try {
            merged.forEachHint(table.hasher, hints -> table.runLocked(() -> table.relocate(hints, merged)));
        } catch (TarnException e) {
            // Some keys now point to a segment that the table doesn't list.
            throw StoreErrors.corrupt("A merged segment can't be read back: " + e.getMessage());
        }
    }

    private boolean deleteRetired() {
        List<Segment> unused = new ArrayList<>();
        table.runLocked(() -> retired.removeIf(segment -> isUnused(segment) && unused.add(segment)));
        unused.forEach(Segment::close);
        unused.forEach(Segment::deleteFiles);
        return !unused.isEmpty();
    }

    /** By id, since a snapshot's index may point into a merged segment that it doesn't list yet. */
    private boolean isUnused(Segment segment) {
        return snapshots.stream().noneMatch(snapshot -> segment.equals(snapshot.segment(segment.location(0))));
    }

    private Optional<Segment> withoutHints() {
        List<Segment> segments = table.segments();
        return segments.stream()
                .limit(Math.max(0, segments.size() - 1))
                .filter(segment -> segment.hintBytes == 0 && policy.isWorthHints(segment))
                .findFirst();
    }

    private boolean shortOfRoom() {
        File disk = files.directory().toFile();
        return disk.getUsableSpace() < Math.min(AMPLE_ROOM_BYTES, disk.getTotalSpace() / 6);
    }
}
