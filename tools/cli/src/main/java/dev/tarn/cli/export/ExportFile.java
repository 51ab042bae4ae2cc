package dev.tarn.cli.export;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.tarn.input.BackupFile;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Exported;
import dev.tarn.proto.KeptKey;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.push.ExportMark;
import dev.tarn.records.AvroRows;
import dev.tarn.records.DatasetCodec;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.zip.GZIPOutputStream;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.jspecify.annotations.Nullable;

/** A new file of rows as a push takes them, in the format that its name says. It gets that name only when it is whole. */
public final class ExportFile implements Closeable {
    private static final int BUFFER_BYTES = 256 << 10;
    private static final int ZSTD_LEVEL = 3;
    /** No ending at all is JSON Lines too. */
    private static final Pattern JSON_LINES = Pattern.compile("(.*\\.(jsonl|ndjson|json|txt)|[^.]*)(\\.gz)?");

    private final Path file;
    private final Path draft;
    private final OutputStream out;
    private final @Nullable AvroRows avroRows;
    private final DataFileWriter<Object> avro = new DataFileWriter<>(new GenericDatumWriter<>());
    private final boolean backup;
    private final Exported age;
    private final byte[] lineEnd;
    /** A backup's notes, until its rows are written. */
    private @Nullable Spool notes;

    private int headerBytes;
    private long rows;

    private record Spool(Path path, OutputStream out) {}

    /** @param age goes into a backup or an Avro file, for the push that restores it */
    public ExportFile(Path file, Dataset dataset, Exported age) throws IOException {
        DatasetCodec codec = DatasetCodec.of(dataset);
        checkName(file);
        if (Files.exists(file)) {
            throw new FileAlreadyExistsException(file.toString());
        }
        if (isAvro(file) && !codec.isBytes() && codec.schemas().currentId() == 0) {
            throw new TarnException(ErrorCode.INVALID, "The dataset has no schema yet, and so no rows");
        }
        this.file = file;
        this.age = age;
        lineEnd = ExportMark.lineEnd(age).getBytes(US_ASCII);
        backup = isBackup(file);
        avroRows = isAvro(file) ? new AvroRows(codec) : null;
        draft = newTemporary();
        OutputStream stored = Files.newOutputStream(draft);
        out = new BufferedOutputStream(
                name(file).endsWith(".gz") ? new GZIPOutputStream(stored, BUFFER_BYTES) : stored, BUFFER_BYTES);
        if (backup) {
            BackupFile.mark(States.definition(dataset), age, avro);
        }
        if (!isJson()) {
            ExportMark.write(age, avro);
            avro.setCodec(CodecFactory.zstandardCodec(ZSTD_LEVEL, true))
                    .create(avroRows == null ? BackupFile.SCHEMA : avroRows.schema(), out);
            headerBytes = Math.toIntExact(avro.sync());
        }
    }

    /** Throws if the name promises a format that can't be written. */
    public static Path checkName(Path file) {
        if (!isAvro(file)
                && !name(file).endsWith(BackupFile.ENDING)
                && !JSON_LINES.matcher(name(file)).matches()) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    "An export's name must end in .backup, .avro, .jsonl or .jsonl.gz, unlike " + file);
        }
        return file;
    }

    /** Any thread may add. The codec must know the value's schema. */
    void add(DatasetCodec codec, byte[] key, byte[] value) {
        if (backup) {
            add(KeptKey.newBuilder()
                    .setKey(unsafeWrap(key))
                    .setRow(unsafeWrap(value))
                    .build());
            return;
        }
        byte[] row = avroRows == null ? JsonLinesOutput.line(codec, key, value, lineEnd) : avroRows.encode(key, value);
        try {
            append(row);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** To a backup. A key's pieces must come from one thread. */
    synchronized void add(KeptKey key) {
        try {
            if (BackupFile.isNote(key)) {
                key.writeDelimitedTo(notes().out);
            } else {
                avro.append(ByteBuffer.wrap(key.toByteArray()));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        rows += key.getContinues() || key.hasErased() ? 0 : 1;
    }

    private Spool notes() throws IOException {
        if (notes == null) {
            Path path = newTemporary();
            notes = new Spool(path, new BufferedOutputStream(Files.newOutputStream(path), BUFFER_BYTES));
        }
        return notes;
    }

    /** Returns where they begin. */
    private long endWithNotes() throws IOException {
        long position = avro.sync();
        notes().out.flush();
        try (InputStream in = new BufferedInputStream(Files.newInputStream(notes().path), BUFFER_BYTES)) {
            for (KeptKey note = KeptKey.parseDelimitedFrom(in); note != null; note = KeptKey.parseDelimitedFrom(in)) {
                avro.append(ByteBuffer.wrap(note.toByteArray()));
            }
        }
        avro.append(ByteBuffer.allocate(0));
        return position;
    }

    /** Whether the partition's rows belong in this file. */
    boolean has(Dataset dataset, int partition) {
        return !age.hasPart()
                || part(
                                partition,
                                dataset.getSpec().getPartitions(),
                                age.getPart().getCount())
                        == age.getPart().getNumber();
    }

    /** A key stays in its part if the dataset grows between two parts. */
    static int part(int partition, int inStream, int parts) {
        int fewest = inStream;
        while (fewest < parts) {
            fewest *= 2;
        }
        return (partition % fewest) % parts + 1;
    }

    boolean isPart() {
        return age.hasPart();
    }

    boolean isBackup() {
        return backup;
    }

    boolean isAvro() {
        return avroRows != null;
    }

    /** Only that can take values of schemas that are newer than the export. */
    boolean isJson() {
        return !backup && avroRows == null;
    }

    /** A hidden file beside it, which only its owner can read. */
    Path newTemporary() throws IOException {
        return Files.createTempFile(file.toAbsolutePath().getParent(), "." + file.getFileName(), ".partial");
    }

    /** Returns the number of rows. {@code finalAge} may differ from the first one in its times and ends alone. */
    public synchronized long finish(Exported finalAge) throws IOException {
        long notesAt = backup ? endWithNotes() : 0;
        closeWriters();
        if (backup) {
            BackupFile.locateNotes(draft, headerBytes, notesAt);
        }
        if (!isJson()) {
            ExportMark.replace(age, finalAge, draft, headerBytes);
        }
        try (FileChannel written = FileChannel.open(draft, StandardOpenOption.WRITE)) {
            written.force(true);
        }
        Files.move(draft, file);
        return rows;
    }

    @Override
    public void close() throws IOException {
        try {
            closeWriters();
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    private synchronized void append(byte[] row) throws IOException {
        if (avroRows == null && rows == 0) {
            out.write(row, 0, row.length - lineEnd.length);
            out.write(ExportMark.firstLineEnd(age).getBytes(US_ASCII));
        } else if (avroRows == null) {
            out.write(row);
        } else {
            avro.appendEncoded(ByteBuffer.wrap(row));
        }
        rows++;
    }

    private synchronized void closeWriters() throws IOException {
        Spool spool = notes;
        notes = null;
        try (out) {
            avro.close();
        } finally {
            if (spool != null) {
                Files.delete(spool.path);
                spool.out.close();
            }
        }
    }

    static boolean isBackup(Path file) {
        return name(file).endsWith(BackupFile.ENDING);
    }

    static boolean isAvro(Path file) {
        return name(file).endsWith(".avro");
    }

    private static String name(Path file) {
        return String.valueOf(file.getFileName()).toLowerCase(Locale.ROOT);
    }
}
