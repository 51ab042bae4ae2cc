package dev.tarn.input;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Strings;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import dev.tarn.client.TarnClient;
import dev.tarn.proto.Definition;
import dev.tarn.proto.Definitions;
import dev.tarn.proto.Exported;
import dev.tarn.proto.KeptKey;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.file.DataFileReader;
import org.apache.avro.file.DataFileWriter;

/**
 * All that a dataset had, as {@code tarn export} writes it to a {@code .backup} file. That is an Avro file of bytes, with
 * the definition in its metadata. Each item is a KeptKey, and an empty one ends it. A backup in parts has several such files.
 *
 * <p>Its <em>notes</em> are the feeds' marks and the write ids, which a restore needs before its cut. They follow the rows, and the metadata
 * says where. Before release 0.6.0 they lay among the rows.
 */
public record BackupFile(String name, List<Path> paths, Definition definition) {
    public static final String ENDING = ".backup";
    public static final Schema SCHEMA = Schema.create(Schema.Type.BYTES);
    static final String KEY = "tarn.backup";
    private static final String NOTES_KEY = "tarn.notes";
    private static final int RUN_BYTES = 128 << 10;
    private static final int WHOLE_FORMAT = 1;
    /** The same for a part, which earlier releases would take for the whole. */
    private static final int PART_FORMAT = 2;
    /** Some keys have event times of their own, which release 0.4.0 would drop. */
    private static final int FORMAT = 3;

    public static boolean isNote(KeptKey item) {
        return item.hasMarks() || item.hasWriteId();
    }

    /** Has the header of a finished file, which has so many bytes, name the block at which its notes begin. */
    public static void locateNotes(Path file, int headerBytes, long position) throws IOException {
        try (RandomAccessFile out = new RandomAccessFile(file.toFile(), "rw")) {
            byte[] header = new byte[headerBytes];
            out.readFully(header);
            out.seek(Bytes.indexOf(header, notesAt(0)));
            out.write(notesAt(position));
        }
    }

    /** It has a fixed width, and a prefix that nothing else in a header has. */
    private static byte[] notesAt(long position) {
        return (NOTES_KEY + "@" + HexFormat.of().toHexDigits(position)).getBytes(US_ASCII);
    }

    public static void mark(Definition definition, Exported export, DataFileWriter<?> file) {
        file.setMeta(NOTES_KEY, notesAt(0));
        file.setMeta(
                KEY,
                Definitions.newBuilder()
                        .setFormat(
                                export.hasEventsNotedBeforeMs()
                                        ? FORMAT
                                        : export.hasPart() ? PART_FORMAT : WHOLE_FORMAT)
                        .addDatasets(definition)
                        .build()
                        .toByteArray());
    }

    /** Empty if it is another Avro file. */
    static Optional<BackupFile> of(InputFile file) {
        return of(file.path(), file.name());
    }

    private static Optional<BackupFile> of(Path path, String name) {
        Definitions saved;
        try (DataFileReader<ByteBuffer> reader = new AvroFile<>(path)) {
            byte[] mark = reader.getMeta(KEY);
            if (mark == null) {
                return Optional.empty();
            }
            saved = Definitions.parseFrom(mark);
        } catch (IOException | RuntimeException e) {
            throw InputSource.unreadable(name, e);
        }
        if (saved.getFormat() < WHOLE_FORMAT || saved.getFormat() > FORMAT || saved.getDatasetsCount() != 1) {
            throw new TarnException(
                    saved.getFormat() > FORMAT ? ErrorCode.NEWER_FORMAT : ErrorCode.INVALID,
                    name + " is a backup in format " + saved.getFormat() + "; this release reads format " + FORMAT);
        }
        return Optional.of(new BackupFile(name, List.of(path), saved.getDatasets(0)));
    }

    /** A schema may have been added or shown between two parts. The latest history reads them all. */
    static BackupFile join(List<BackupFile> parts) {
        BackupFile latest = Collections.max(
                parts,
                Comparator.<BackupFile>comparingInt(part -> part.definition.getSchemasCount())
                        .thenComparingInt(part -> -part.definition.getUnshownSchemasCount()));
        return new BackupFile(
                latest.name, parts.stream().flatMap(part -> part.paths.stream()).toList(), latest.definition);
    }

    /** In the files' order, until the action returns false. */
    public void readWhile(Predicate<KeptKey> action) {
        for (Path path : paths) {
            if (!read(path, false, action)) {
                return;
            }
        }
    }

    /** Reads no rows, unless the file doesn't say where its notes are. Throws if it is cut short. */
    public void readNotes(Consumer<KeptKey> action) {
        for (Path path : paths) {
            read(path, true, item -> {
                if (isNote(item)) {
                    action.accept(item);
                }
                return true;
            });
        }
    }

    /** Whether {@link #readNotes} needs no rows. */
    public boolean locatesNotes() {
        for (Path path : paths) {
            try (DataFileReader<ByteBuffer> reader = new AvroFile<>(path)) {
                if (!skipToNotes(reader)) {
                    return false;
                }
            } catch (IOException | AvroRuntimeException e) {
                throw InputSource.unreadable(name, e);
            }
        }
        return true;
    }

    /** Gives runs of whole keys, in no order and on so many threads at once. */
    public void readInParallel(int threads, Consumer<List<KeptKey>> action) {
        int runsPerPart = Math.max(1, 2 * threads / paths.size());
        try (ExecutorService workers = Executors.newFixedThreadPool(threads)) {
            paths.stream()
                    .gather(Gatherers.mapConcurrent(threads, path -> readRuns(path, workers, runsPerPart, action)))
                    .flatMap(Queue::stream)
                    .forEach(TarnClient::await);
        }
    }

    /** Returns the runs that may still be at work. */
    private Queue<CompletableFuture<Void>> readRuns(
            Path path, Executor workers, int atOnce, Consumer<List<KeptKey>> action) {
        Queue<CompletableFuture<Void>> running = new ArrayDeque<>();
        List<KeptKey> next = new ArrayList<>();
        long[] bytes = {0};
        Runnable start = () -> {
            List<KeptKey> run = List.copyOf(next);
            running.add(CompletableFuture.runAsync(() -> action.accept(run), workers));
            // Many very large rows at once could fill the heap.
            int allowed = bytes[0] > 4 * RUN_BYTES ? 0 : atOnce;
            while (running.size() > allowed) {
                TarnClient.await(running.remove());
            }
            next.clear();
            bytes[0] = 0;
        };
        WholeKeys keys =
                new WholeKeys(of(path, path.toString()).orElseThrow().definition.getSpec(), pieces -> {
                    for (KeptKey piece : pieces) {
                        next.add(piece);
                        bytes[0] += piece.getSerializedSize();
                    }
                    if (bytes[0] >= RUN_BYTES) {
                        start.run();
                    }
                });
        read(path, false, piece -> {
            keys.add(piece);
            return true;
        });
        keys.finish();
        start.run();
        return running;
    }

    private boolean read(Path path, boolean fromNotes, Predicate<KeptKey> action) {
        String name = paths.size() == 1 ? this.name : path.toString();
        try (DataFileReader<ByteBuffer> reader = new AvroFile<>(path)) {
            if (fromNotes) {
                skipToNotes(reader);
            }
            for (ByteBuffer item : reader) {
                if (!item.hasRemaining()) {
                    requireEnd(reader, path, name);
                    return true;
                }
                if (!action.test(KeptKey.parseFrom(item))) {
                    return false;
                }
            }
        } catch (IOException | AvroRuntimeException e) {
            throw InputSource.unreadable(name, e);
        }
        throw new TarnException(ErrorCode.INVALID, name + " is cut short");
    }

    /** It stays at the start unless a block begins there. A tool that writes the blocks anew may have kept the metadata. */
    private static boolean skipToNotes(DataFileReader<?> reader) throws IOException {
        long start = reader.previousSync();
        String place = Strings.nullToEmpty(reader.getMetaString(NOTES_KEY));
        Long position = Longs.tryParse(place.substring(place.indexOf('@') + 1), 16);
        if (position != null && position > start) {
            reader.sync(position - DataFileConstants.SYNC_SIZE);
            if (reader.previousSync() != position) {
                reader.seek(start);
            }
        }
        return position != null && reader.previousSync() == position;
    }

    private static void requireEnd(DataFileReader<?> reader, Path path, String name) throws IOException {
        if (reader.hasNext() || reader.previousSync() != Files.size(path)) {
            throw new TarnException(ErrorCode.INVALID, name + " goes on after the backup's end");
        }
    }
}
