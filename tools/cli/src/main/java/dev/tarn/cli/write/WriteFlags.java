package dev.tarn.cli.write;

import dev.tarn.push.write.WriteRules;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say which writes a row stands for. */
final class WriteFlags {
    @Option(names = "--merge", description = "A row sets its own columns, and the key's others keep their values.")
    boolean merge;

    @Option(
            names = "--replace",
            description = "A row is the key's whole value, and the columns that it lacks take their defaults, or null.")
    boolean replace;

    @Option(names = "--delete", description = "A row deletes its key.")
    boolean delete;

    @Option(names = "--delete-if", paramLabel = "COL", description = "A row with true in this column deletes its key.")
    @Nullable
    String deleteIf;

    @Option(
            names = "--add",
            split = ",",
            paramLabel = "COL",
            description = "These columns hold amounts to add. The row's other columns are merged.")
    List<String> add = List.of();

    @Option(
            names = "--append",
            split = ",",
            paramLabel = "COL",
            description =
                    "These columns hold an item, or a list of items, to append. The row's other columns are merged.")
    List<String> append = List.of();

    @Option(names = "--keep-last", paramLabel = "N", description = "How many items each list of --append keeps.")
    int keepLast;

    @Option(
            names = "--at",
            paramLabel = "COL",
            description = "The event time of --add and --append, so that an event that a push has counted is left out.")
    @Nullable
    String at;

    @Option(
            names = "--id",
            paramLabel = "COL",
            description = "The row's id. A repeat of a key and id within 10 minutes changes nothing. Rows that put, set"
                    + " or delete need a dataset with --order-by.")
    @Nullable
    String id;

    @Option(
            names = "--label",
            paramLabel = "TEXT",
            description = "The writes count only in versions that are pushed with this label.")
    @Nullable
    String label;

    WriteRules rules() {
        return WriteRules.of(merge, replace, delete, add, append, keepLast, at, id, deleteIf)
                .withLabel(label);
    }
}
