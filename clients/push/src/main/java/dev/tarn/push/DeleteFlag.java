package dev.tarn.push;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.PushedDeletes;
import dev.tarn.protocol.rules.PushSchemas;
import dev.tarn.push.write.FlagCheck;
import dev.tarn.push.write.RowWrites;
import dev.tarn.push.write.WriteRules;
import dev.tarn.records.Row;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;

/** Has the rows of a patch that are true in some column delete their keys. The column is no field unless the dataset has it. Thread-safe. */
public final class DeleteFlag {
    private final RowWrites writes;
    private final FlagCheck check;
    private volatile boolean sawRow;

    /** Throws unless each of the inputs that declare their columns has this one. The map gives each input's name. */
    public DeleteFlag(Dataset dataset, String column, Map<Schema, String> declared) {
        FlagCheck.requireDeclared(column, declared);
        if (dataset.getSpec().getKeyColumnsCount() > 0 && PushSchemas.newestShown(dataset) == 0) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    "Dataset " + dataset.getSpec().getName() + " has no schema yet, and so no row to delete");
        }
        WriteRules rules = new WriteRules(WriteRules.Mode.REPLACE, List.of(), List.of(), 0, null, null, column);
        writes = new RowWrites(dataset, rules);
        check = new FlagCheck(dataset, rules, false);
    }

    /** The inputs' schemas, each with its name, without the column. */
    public Map<Schema, String> hideIn(Map<Schema, String> inputs) {
        Map<Schema, String> rest = new LinkedHashMap<>();
        inputs.forEach((schema, name) -> rest.putIfAbsent(writes.withoutApart(schema), name));
        return rest;
    }

    /** For JSON, which shows its columns only once all rows are read. */
    public void requireSeen() {
        if (sawRow && !check.isKnown()) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    "No row has the column of --delete-if. If the patch deletes nothing, add "
                            + Check.DELETE_FLAG.flag());
        }
    }

    /** What {@link TaskWriter#put} takes for the row, be that a delete. */
    public byte[] value(Row row) {
        StreamRecord write = writes.of(row).get(0).write().record();
        check.note(row);
        if (write.hasPut() && !sawRow) {
            sawRow = true;
        }
        return write.hasPut()
                ? write.getPut().toByteArray()
                : PushedDeletes.value(
                        write.getKey().toByteArray(), write.hasOrder() ? write.getOrder() : PushedDeletes.NO_ORDER);
    }
}
