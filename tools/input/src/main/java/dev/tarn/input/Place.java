package dev.tarn.input;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import org.apache.avro.AvroRuntimeException;

/**
 * Where a row stands in the input.
 *
 * @param unit "line" in a text file, otherwise "row"
 * @param number counted from 1
 */
public record Place(String file, String unit, long number) implements Comparable<Place> {
    static Place line(String file, long number) {
        return new Place(file, "line", number);
    }

    static Place row(String file, long number) {
        return new Place(file, "row", number);
    }

    public TarnException refuse(String cause) {
        return new TarnException(ErrorCode.INVALID, this + ": " + cause);
    }

    /** Adds this place to a failure that the row caused. Any other failure is returned as it is. */
    public RuntimeException blame(RuntimeException failure) {
        if (failure instanceof TarnException known
                && (known.code() == ErrorCode.INVALID || known.code() == ErrorCode.TOO_LARGE)) {
            return new TarnException(known.code(), this + ": " + known.getMessage(), known);
        }
        return failure instanceof AvroRuntimeException ? refuse(String.valueOf(failure.getMessage())) : failure;
    }

    @Override
    public int compareTo(Place other) {
        return file.equals(other.file) ? Long.compare(number, other.number) : file.compareTo(other.file);
    }

    @Override
    public String toString() {
        return file + ", " + unit + " " + number;
    }
}
