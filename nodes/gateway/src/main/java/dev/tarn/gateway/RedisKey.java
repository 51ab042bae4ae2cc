package dev.tarn.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import dev.tarn.records.KeyCodec;
import java.util.Arrays;
import java.util.List;

/** A Redis key, which is DATASET:KEY. As {DATASET}:KEY, all keys of a dataset have one slot, so no cluster client splits a call.
 * As {TAG}DATASET:KEY, so do the keys of several datasets. */
record RedisKey(String dataset, byte[] key) {
    static RedisKey parse(byte[] bytes) {
        int colon = Bytes.indexOf(bytes, (byte) ':');
        if (colon <= 0) {
            throw Inputs.invalid("A key must be DATASET:KEY, unlike " + Inputs.quote(new String(bytes, UTF_8)));
        }
        String name = new String(bytes, 0, colon, UTF_8);
        int close = bytes[0] == '{' ? name.indexOf('}') : -1;
        if (close > 1) {
            name = close == name.length() - 1 ? name.substring(1, close) : name.substring(close + 1);
        }
        return new RedisKey(name, Arrays.copyOfRange(bytes, colon + 1, bytes.length));
    }

    static List<RedisKey> parseAll(List<byte[]> keys) {
        return keys.stream().map(RedisKey::parse).toList();
    }

    /** For commands that can't span datasets. */
    static String oneDataset(List<RedisKey> keys) {
        String dataset = keys.getFirst().dataset();
        if (!keys.stream().allMatch(key -> key.dataset().equals(dataset))) {
            throw Inputs.invalid("All keys of this command must be of one dataset");
        }
        return dataset;
    }

    byte[] encode(KeyCodec codec) {
        return codec.fromText(key);
    }
}
