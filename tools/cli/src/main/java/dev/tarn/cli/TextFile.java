package dev.tarn.cli;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A small file that a user wrote, such as a schema. */
public final class TextFile {
    private TextFile() {}

    /** Drops a byte order mark. */
    public static String read(Path file) throws IOException {
        try {
            return Files.readString(file).replaceFirst("^\uFEFF", "");
        } catch (CharacterCodingException e) {
            throw new TarnException(ErrorCode.INVALID, file + " is not UTF-8 text", e);
        }
    }
}
