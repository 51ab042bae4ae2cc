package dev.tarn.cli.load;

import dev.tarn.input.InputOptions;
import dev.tarn.input.InputOptions.Quotes;
import dev.tarn.input.Warnings;
import dev.tarn.protocol.Confirmed;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that settle what the files leave open. */
public final class CsvFlags {
    @Option(
            names = "--null",
            paramLabel = "TEXT",
            description = "A cell of CSV that stands for null, besides the empty one. Repeat it for more. Default: \\N,"
                    + " and refuse words such as NULL and NA. With '' those are text.")
    public @Nullable List<String> nulls;

    @Option(
            names = "--quotes",
            paramLabel = "standard|none",
            description =
                    "Whether quotes in CSV enclose cells, or are plain text. Default: standard, but refuse a quote"
                            + " that seems to take in other rows.")
    @Nullable
    Quotes quotes;

    @Option(
            names = "--null-items",
            description =
                    "Let the lists of floats or doubles that are new to the dataset hold nulls, at a byte for each item.")
    boolean nullItems;

    public InputOptions options(Confirmed confirmed, Consumer<String> notes) {
        return new InputOptions(
                quotes,
                nulls,
                nullItems,
                confirmed,
                new Warnings(warning -> notes.accept("Warning: " + warning + ".")));
    }
}
