package dev.tarn.push;

import dev.tarn.client.Admin;
import dev.tarn.client.TarnClient;
import dev.tarn.client.Write;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.PushSchemas;
import dev.tarn.push.write.WriteRules;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Schemas;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.avro.Schema;

/**
 * The schemas that an input adds to a dataset. Rows are encoded under the ids that those will get, and they are
 * registered only once all rows have passed. So a bad file leaves no schema behind, which could never be taken back.
 */
public final class SchemaPlan {
    private Dataset planned;
    private final Dataset before;
    private final List<String> added = new ArrayList<>();
    private final Map<Schema, String> inputs;

    /** Refuses a schema that doesn't fit the dataset, with the name that the map gives for its origin. */
    public SchemaPlan(Dataset dataset, Map<Schema, String> inputs) {
        this(dataset, inputs, false);
    }

    /** For streamed writes. Only rules that make a field of each column add any. */
    public static SchemaPlan forWrites(Dataset dataset, WriteRules rules, Supplier<Map<Schema, String>> inputs) {
        return new SchemaPlan(
                dataset, rules.hasOnlyFields() ? inputs.get() : Map.of(), rules.mode() == WriteRules.Mode.MERGE);
    }

    private SchemaPlan(Dataset dataset, Map<Schema, String> inputs, boolean updates) {
        this.before = dataset;
        this.planned = dataset;
        this.inputs = inputs;
        forEachInput(input -> planned = extend(planned, input, updates));
    }

    private Dataset extend(Dataset dataset, Schema input, boolean updates) {
        DatasetCodec codec = DatasetCodec.of(dataset);
        Schemas schemas = codec.schemas();
        if (codec.isBytes()
                || (updates ? schemas.hasColumns(input) : schemas.find(input).isPresent())) {
            return dataset;
        }
        String text = updates ? schemas.evolveForUpdates(input) : schemas.evolve(input);
        added.add(text);
        // A push that has failed, or still runs, may have brought it already.
        int id = dataset.getSchemasList().indexOf(text) + 1;
        return id == 0
                ? dataset.toBuilder().addSchemas(text).build()
                : dataset.toBuilder()
                        .clearUnshownSchemas()
                        .addAllUnshownSchemas(dataset.getUnshownSchemasList().stream()
                                .filter(other -> other != id)
                                .toList())
                        .build();
    }

    /** The dataset as it will be, for {@link DatasetCodec#of}. */
    public Dataset dataset() {
        return planned;
    }

    /**
     * Refuses an input with a column that the dataset's schema has dropped, since reads would never show it. Text has no
     * schema of its own, so encode its rows with {@link DatasetCodec#newestOnly}.
     */
    public void requireShown() {
        forEachInput(DatasetCodec.of(before).schemas()::requireShown);
    }

    private void forEachInput(Consumer<Schema> action) {
        inputs.forEach((input, origin) -> {
            try {
                action.accept(input);
            } catch (TarnException e) {
                throw new TarnException(e.code(), origin + ": " + e.getMessage(), e);
            }
        });
    }

    /** For {@code RawDataset.writeAsync}: writes that were encoded for this dataset, and fit no other of its name. */
    public Function<Dataset, List<Write>> guard(List<Write> writes) {
        return now -> {
            if (now.getId() != planned.getId()) {
                throw new TarnException(ErrorCode.NOT_FOUND, "The dataset was deleted, and a new one has its name");
            }
            return writes;
        };
    }

    /** Call it before the writes are sent. Blocks. */
    public void register(Admin admin) {
        register(admin, 0);
    }

    /** Call it before the push is sealed. Reads show the schemas only if the push gets through. Blocks. */
    public void register(Admin admin, PushJob job) {
        register(admin, job.target().pushId());
    }

    private void register(Admin admin, long pushId) {
        List<String> schemas = planned.getSchemasList();
        int shown = PushSchemas.newestShown(before);
        for (String schema : added) {
            int index = schemas.indexOf(schema);
            Command add = Command.newBuilder()
                    .setDataset(planned.getSpec().getName())
                    .setDatasetId(planned.getId())
                    .setAddSchema(schema)
                    .setSchemaOfPush(pushId)
                    .setExtendsSchemas(index)
                    .setExtendsShown(shown)
                    .build();
            Dataset now = States.requireDataset(TarnClient.await(admin.submit(add)), add.getDataset(), planned.getId());
            if (now.getSchemasList().indexOf(schema) != index) {
                throw new TarnException(
                        ErrorCode.CONFLICT, "The dataset got another schema while the rows were read; try again");
            }
            if (!now.getUnshownSchemasList().contains(index + 1)) {
                shown = index + 1;
            }
        }
    }
}
