package dev.tarn.protocol.rules;

import dev.tarn.proto.ClusterStateOrBuilder;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetOrBuilder;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The rules for the schemas that failed pushes have left. They are dropped once they stand in a new schema's way. A dropped schema keeps
 * its id, but gets a text that doesn't parse, so readers of every release pass over it.
 */
public final class AbandonedSchemas {
    private AbandonedSchemas() {}

    /** The ids of those that no stored value names, and that no running push will show. */
    public static List<Integer> of(DatasetOrBuilder dataset) {
        return dataset.getUnshownSchemasList().stream()
                .filter(id -> dataset.getUnwrittenSchemasFrom() > 0 && id >= dataset.getUnwrittenSchemasFrom())
                .filter(id -> dataset.getPushesList().stream()
                        .noneMatch(push ->
                                States.running(push) && push.getSchemasList().contains(id)))
                .toList();
    }

    /** The dataset as it is once they are all dropped. */
    public static Dataset without(Dataset dataset) {
        Dataset.Builder rest = dataset.toBuilder();
        drop(rest, of(dataset));
        return rest.build();
    }

    /** Whether one history of schemas has grown out of another. */
    public static boolean continues(List<String> later, List<String> earlier) {
        return later.size() >= earlier.size()
                && IntStream.range(0, earlier.size())
                        .allMatch(index -> later.get(index).equals(earlier.get(index))
                                || later.get(index).equals(dropped(index + 1)));
    }

    /** Before format 5, a writer of release 0.2.0 could still store values under a schema that wasn't shown. */
    static void noteUnwritten(ClusterStateOrBuilder state, Dataset.Builder dataset, int id) {
        if (States.inFormat(state, 5) && dataset.getUnwrittenSchemasFrom() == 0) {
            dataset.setUnwrittenSchemasFrom(id);
        }
    }

    static void drop(Dataset.Builder dataset, List<Integer> ids) {
        if (!of(dataset).containsAll(ids)) {
            throw new TarnException(ErrorCode.UNAVAILABLE, "A push took up an earlier schema just now; try again");
        }
        ids.forEach(id -> dataset.setSchemas(id - 1, dropped(id)));
    }

    private static String dropped(int id) {
        return "{\"dropped\":" + id + "}";
    }
}
