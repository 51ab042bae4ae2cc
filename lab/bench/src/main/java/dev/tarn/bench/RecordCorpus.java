package dev.tarn.bench;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.records.DatasetCodec;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;

/** Records of a number, some text and an embedding. The embedding follows from the key alone, so scores can be checked. */
public final class RecordCorpus {
    private static final String KEY_COLUMN = "id";
    private static final String SCHEMA = """
            {"type": "record", "name": "Member", "fields": [
              {"name": "id", "type": "string"},
              {"name": "tag", "type": "long"},
              {"name": "text", "type": "string"},
              {"name": "embedding", "type": {"type": "array", "items": "float"}}]}""";
    private static final int STARTS = 1 << 17;

    private final DatasetCodec codec = DatasetCodec.of(Dataset.newBuilder()
            .setSpec(DatasetSpec.newBuilder().addKeyColumns(KEY_COLUMN))
            .addSchemas(SCHEMA)
            .build());
    private final int dimensions;
    private final int textBytes;
    private final float[] floats;
    private final String letters;

    public RecordCorpus(int valueBytes, int dimensions, long seed) {
        this.dimensions = dimensions;
        textBytes = valueBytes - dimensions * Float.BYTES;
        SplittableRandom random = new SplittableRandom(seed);
        floats = new float[STARTS + dimensions];
        for (int i = 0; i < floats.length; i++) {
            floats[i] = (float) random.nextGaussian();
        }
        letters = new String(random.ints(STARTS + textBytes, 'a', 'z' + 1).toArray(), 0, STARTS + textBytes);
    }

    /** Creates the target's dataset, and pushes so many records. */
    public void load(TarnTarget target, int keys, boolean compress) {
        load(target, keys, 0, compress);
    }

    /** The same with so many partitions, or 0 for the default. */
    public void load(TarnTarget target, int keys, int partitions, boolean compress) {
        target.create(DatasetSpec.newBuilder().addKeyColumns(KEY_COLUMN).setPartitions(partitions), SCHEMA);
        target.push(keys, number -> value(number, 1), compress);
    }

    public DatasetCodec codec() {
        return codec;
    }

    public byte[] value(long number, long tag) {
        int start = Math.floorMod(number + tag, STARTS);
        String text = letters.substring(start, start + textBytes);
        return codec.values().fromJava(Map.of("tag", tag, "text", text, "embedding", embedding(number)));
    }

    public float[] embedding(long number) {
        int start = Math.floorMod(number, STARTS);
        return Arrays.copyOfRange(floats, start, start + dimensions);
    }
}
