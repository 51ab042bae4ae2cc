package dev.tarn.gateway.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import dev.tarn.gateway.connection.Inputs;
import dev.tarn.records.KeyCodec;
import java.util.Arrays;
import java.util.List;

/** A Redis key, which is DATASET:KEY. For cluster clients it may have a hash tag, as {TAG}DATASET:KEY or {DATASET}:KEY. */
public record RedisKey(String dataset, byte[] key) {
    static RedisKey parse(byte[] bytes) {
        int close = bytes.length > 0 && bytes[0] == '{' ? Bytes.indexOf(bytes, (byte) '}') : -1;
        int start = close > 1 ? close + 1 : 0;
        int colon = start;
        while (colon < bytes.length && bytes[colon] != ':') {
            colon++;
        }
        if (colon == 0 || colon == bytes.length) {
            throw Inputs.invalid("A key must be DATASET:KEY, unlike " + Inputs.quote(new String(bytes, UTF_8)));
        }
        String name = colon == start
                ? new String(bytes, 1, close - 1, UTF_8)
                : new String(bytes, start, colon - start, UTF_8);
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
