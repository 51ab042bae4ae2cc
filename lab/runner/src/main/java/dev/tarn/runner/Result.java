package dev.tarn.runner;

import java.util.Locale;

/**
 * How one test ended. A test JVM hands these to the runner as the lines of a file.
 *
 * @param detail the failure's stack trace, or the reason for a skip
 */
record Result(Status status, double seconds, String test, String detail) {
    enum Status {
        PASSED,
        FAILED,
        SKIPPED
    }

    /** The file's last line, if its JVM ran all its tests. */
    static final String END = "END";

    static Result parse(String line) {
        String[] fields = line.split("\t", -1);
        return new Result(
                Status.valueOf(fields[0]), Double.parseDouble(fields[1]), decode(fields[2]), decode(fields[3]));
    }

    String line() {
        return String.format(Locale.ROOT, "%s\t%.1f\t%s\t%s", status, seconds, encode(test), encode(detail));
    }

    private static String encode(String text) {
        return text.replace("\\", "\\\\")
                .replace("\n", "\\n")
                .replace("\r", "\\r")
                .replace("\t", "\\t");
    }

    private static String decode(String field) {
        return field.translateEscapes();
    }
}
