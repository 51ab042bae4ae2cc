package dev.tarn.cli;

import dev.tarn.input.write.WriteRules;
import dev.tarn.input.write.WriteRules.Mode;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import picocli.CommandLine.Option;

/** The options that say which writes a row stands for. */
final class WriteFlags {
    @Option(names = "--merge", description = "A row sets its own columns, and the key's others keep their values.")
    boolean merge;

    @Option(
            names = "--replace",
            description = "A row is the key's whole value, and the columns that it lacks take their defaults, or null.")
    boolean replace;

    WriteRules rules() {
        if (merge && replace) {
            throw new TarnException(ErrorCode.INVALID, "Give either --merge or --replace");
        }
        return new WriteRules(merge ? Mode.MERGE : replace ? Mode.REPLACE : Mode.WHOLE);
    }
}
