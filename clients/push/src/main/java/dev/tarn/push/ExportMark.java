package dev.tarn.push;

import com.google.common.base.Strings;
import com.google.common.primitives.Bytes;
import dev.tarn.client.Internal;
import dev.tarn.proto.Exported;
import dev.tarn.proto.SavedWrites;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.file.DataFileWriter;

/** What a file of {@code tarn export} says of its rows' age. Avro has metadata, and JSON Lines can say only what they are. */
@Internal
public final class ExportMark {
    /** Ends each line of JSON. Its readers pass over white space, and its other writers leave none like this. */
    private static final String LINE_END = "\t \n";

    /** Of a batch alone, whose events go by its as-of time like those of any job's rows. */
    private static final String BATCH_LINE_END = "\t" + LINE_END;

    /** Of a dataset that takes event times. */
    private static final String EVENTS_LINE_END = " " + LINE_END;

    /** A first line's id, as a tab or a space for each bit, and then the line's end twice. */
    private static final Pattern NAMING_END = Pattern.compile("([ \\t]{64})([ \\t]{2,3})\\2");

    private static final String KEY = "tarn.exported";

    private ExportMark() {}

    public static String lineEnd(Exported exported) {
        return !exported.hasWrites() ? BATCH_LINE_END : exported.getTakesEventTimes() ? EVENTS_LINE_END : LINE_END;
    }

    /** It names a dataset that has erasures. Release 0.4.0 takes it for a batch's end if it is one, and otherwise refuses to push the file. */
    public static String firstLineEnd(Exported exported) {
        String end = lineEnd(exported);
        String id = Strings.padStart(Long.toBinaryString(exported.getDatasetId()), Long.SIZE, '0');
        return exported.getHasErasures() ? id.replace('0', ' ').replace('1', '\t') + end.replace("\n", "") + end : end;
    }

    public static void write(Exported exported, DataFileWriter<?> file) {
        file.setMeta(KEY, text(exported));
    }

    /** In a file whose header has so many bytes. Only times and ends may differ, as their width is fixed. */
    public static void replace(Exported old, Exported next, Path file, int headerBytes) throws IOException {
        try (RandomAccessFile out = new RandomAccessFile(file.toFile(), "rw")) {
            byte[] header = new byte[headerBytes];
            out.readFully(header);
            out.seek(Bytes.indexOf(header, text(old)));
            out.write(text(next));
        }
    }

    /** Some readers, such as fastavro, open no file whose metadata isn't UTF-8. */
    private static byte[] text(Exported exported) {
        return Base64.getEncoder().encode(exported.toByteArray());
    }

    /** A quick test of whether a line, without its line break, may end in a mark, or in one that names a dataset. */
    public static boolean mayEnd(byte[] line, boolean naming) {
        int blanks = naming ? 4 : 2;
        return line.length >= blanks
                && line[line.length - 1] == ' '
                && line[line.length - 2] == '\t'
                && Character.isWhitespace(line[line.length - blanks]);
    }

    /** Reads the first line. */
    public static Optional<Exported> inJsonLines(InputStream text) throws IOException {
        StringBuilder blanks = new StringBuilder();
        for (int next = text.read(); next >= 0 && next != '\n' && next != '\r'; next = text.read()) {
            if ((next != ' ' && next != '\t') || blanks.length() > 2 * Long.SIZE) {
                blanks.setLength(0);
            } else {
                blanks.append((char) next);
            }
        }
        Matcher naming = NAMING_END.matcher(blanks);
        if (!naming.matches()) {
            return ofLineEnd(blanks + "\n");
        }
        long id = Long.parseUnsignedLong(naming.group(1).replace(' ', '0').replace('\t', '1'), 2);
        return ofLineEnd(naming.group(2) + "\n")
                .map(kind ->
                        kind.toBuilder().setLinesOf(id).setHasErasures(true).build());
    }

    private static Optional<Exported> ofLineEnd(String end) {
        Exported version = Exported.newBuilder()
                .setWrites(SavedWrites.getDefaultInstance())
                .build();
        return Stream.of(
                        Exported.getDefaultInstance(),
                        version.toBuilder().setTakesEventTimes(true).build(),
                        version)
                .filter(kind -> end.endsWith(lineEnd(kind)))
                .findFirst();
    }

    public static Optional<Exported> inAvro(DataFileStream<?> file) throws IOException {
        byte[] mark = file.getMeta(KEY);
        return mark == null
                ? Optional.empty()
                : Optional.of(Exported.parseFrom(Base64.getDecoder().decode(mark)));
    }
}
