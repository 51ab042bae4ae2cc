package dev.tarn.push.write;

import dev.tarn.proto.Dataset;
import dev.tarn.protocol.Check;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Names;
import dev.tarn.records.Row;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Notices a misspelt {@code --delete-if}. Rows may leave the flag out, so they would be written instead of deleted. The
 * name is right once the dataset or a row has it. Until then, any other column that reads as true may be the real flag.
 * Thread-safe.
 */
public final class FlagCheck {
    private final @Nullable String column;
    /** The columns that have another task. */
    private final Set<String> taken = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

    private final Set<String> notBoolean = ConcurrentHashMap.newKeySet();
    private final Set<String> wereTrue = ConcurrentHashMap.newKeySet();
    private volatile boolean known;

    /** @param confirmed whether the user vouches for the name */
    public FlagCheck(Dataset dataset, WriteRules rules, boolean confirmed) {
        column = rules.deleteIf();
        DatasetCodec codec = DatasetCodec.of(dataset);
        known = column == null
                || confirmed
                || (codec.schemas().currentId() > 0
                        && Names.find(codec.schemas().newestRow(), column) != null);
        Stream.of(dataset.getSpec().getKeyColumnsList(), rules.add(), rules.append())
                .forEach(taken::addAll);
        Stream.of(dataset.getSpec().getOrderBy(), rules.at(), rules.id())
                .flatMap(Stream::ofNullable)
                .forEach(taken::add);
    }

    /** Throws unless each input has the flag, if there is one. The map gives each input's name. */
    public static void requireDeclared(@Nullable String column, Map<Schema, String> inputs) {
        inputs.forEach((columns, name) -> {
            if (column != null && Names.find(columns, column) == null) {
                throw new OptionNeeded(name + " has no column '" + column + "' for --delete-if");
            }
        });
    }

    public boolean isKnown() {
        return known;
    }

    public void note(Row row) {
        if (known) {
            return;
        }
        row.columns().forEach((name, cell) -> {
            if (name.equalsIgnoreCase(column)) {
                known = true;
            } else if (!taken.contains(name)) {
                Boolean flag = Cells.flag(cell);
                if (flag == null) {
                    notBoolean.add(name);
                } else if (flag) {
                    wereTrue.add(name);
                }
            }
        });
    }

    /** Whether one of the rows so far may be meant as a delete, and would be written. */
    public boolean isInDoubt() {
        return !known && !notBoolean.containsAll(wereTrue);
    }

    public void requireNoDoubt() {
        if (isInDoubt()) {
            Set<String> others = new TreeSet<>(wereTrue);
            others.removeAll(notBoolean);
            throw new OptionNeeded("neither the dataset nor any row so far has the column '" + column
                    + "' of --delete-if, while rows are true in " + others + ". If the name is right, add "
                    + Check.DELETE_FLAG.flag());
        }
    }
}
