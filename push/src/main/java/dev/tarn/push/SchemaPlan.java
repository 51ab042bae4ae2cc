package dev.tarn.push;

import dev.tarn.client.Admin;
import dev.tarn.client.TarnClient;
import dev.tarn.client.Write;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Schemas;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.avro.Schema;

/**
 * The schemas that an input adds to a dataset. Rows are encoded under the ids that those will get, and they are
 * registered only once all rows have passed. So a bad file leaves no schema behind, which could never be taken back.
 */
public final class SchemaPlan {
    private final int registered;
    private final Dataset planned;

    /** Refuses a schema that doesn't fit the dataset, with the name that the map gives for its origin. */
    public SchemaPlan(Dataset dataset, Map<Schema, String> inputs) {
        Dataset extended = dataset;
        for (Map.Entry<Schema, String> input : inputs.entrySet()) {
            try {
                extended = extend(extended, input.getKey());
            } catch (TarnException e) {
                throw new TarnException(e.code(), input.getValue() + ": " + e.getMessage(), e);
            }
        }
        this.registered = dataset.getSchemasCount();
        this.planned = extended;
    }

    private static Dataset extend(Dataset dataset, Schema input) {
        DatasetCodec codec = DatasetCodec.of(dataset);
        Schemas schemas = codec.schemas();
        return codec.isBytes() || schemas.find(input).isPresent()
                ? dataset
                : dataset.toBuilder().addSchemas(schemas.evolve(input)).build();
    }

    /** The dataset as it will be, for {@link DatasetCodec#of}. */
    public Dataset dataset() {
        return planned;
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

    /** Call it before the push is sealed, or the writes are sent. Blocks. */
    public void register(Admin admin) {
        List<String> schemas = planned.getSchemasList();
        for (int index = registered; index < schemas.size(); index++) {
            Dataset now = TarnClient.await(admin.addSchema(planned.getSpec().getName(), schemas.get(index)));
            if (now.getSchemasList().indexOf(schemas.get(index)) != index) {
                throw new TarnException(
                        ErrorCode.CONFLICT, "The dataset got another schema while the rows were read; try again");
            }
        }
    }
}
