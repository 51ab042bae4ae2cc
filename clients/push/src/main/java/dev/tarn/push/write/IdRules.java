package dev.tarn.push.write;

import dev.tarn.proto.Dataset;
import dev.tarn.push.write.Change.Kind;
import java.util.List;

/**
 * Refuses rows' own ids where they could leave a key stale or absent.
 *
 * <p>Replicas forget an id after ten minutes. In a replay from further back, a key's old put or delete would count
 * again, and the recent write that replaced it be taken for a repeat. Only an order column makes the old one lose.
 *
 * @param ordered whether the dataset has an order column
 */
public record IdRules(WriteRules rules, boolean ordered) {
    private static final String CAUSE = ". If rows were sent again, an old one could count anew while a later one is"
            + " ignored as a repeat, and the key would be stale or absent. ";

    public static IdRules of(Dataset dataset, WriteRules rules) {
        return new IdRules(rules, !dataset.getSpec().getOrderBy().isEmpty());
    }

    /** Throws if the options alone show it. */
    public void requireSafe() {
        if (rules.id() != null && !ordered && (!rules.merges() || rules.deleteIf() != null)) {
            throw new OptionNeeded(
                    "--id is refused for rows that put, set or delete, unless the dataset was created"
                            + " with --order-by" + CAUSE
                            + "Leave out --id and its column: the last row of a key then wins. With `tarn write`, --feed allows it too");
        }
    }

    /** Throws if the writes of one row show it. */
    public void requireSafe(List<Change> row) {
        if (rules.id() == null || row.isEmpty()) {
            return;
        }
        requireSafe();
        Change first = row.get(0);
        if (first.id() == null) {
            throw new OptionNeeded("--id is refused for a topic with tombstones, which have neither an id nor an order"
                    + CAUSE + "Leave out --id, or send deletes as rows for --delete-if to a dataset with --order-by");
        }
        if (first.kind() == Kind.SET && !ordered) {
            throw new OptionNeeded("--id is refused for a row that also sets a field, unless the dataset was created"
                    + " with --order-by" + CAUSE
                    + "Leave out --id, or the fields other than those of --add and --append");
        }
        if (rules.deleteIf() != null && (first.kind() == Kind.ADD || first.kind() == Kind.APPEND)) {
            throw new OptionNeeded("with --id and --delete-if, a row that adds or appends needs the order column too"
                    + CAUSE + "Give each row that column, or leave out --id");
        }
    }
}
