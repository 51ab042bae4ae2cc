package dev.tarn.gateway.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Bytes;
import dev.tarn.gateway.connection.Inputs;
import dev.tarn.protocol.TarnException;
import java.net.InetAddress;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Recognizes the parts of a call that Lettuce's cluster client has split by hash slot without telling its caller. They could
 * read different versions, or be saved though the call fails. That client asks for the cluster's layout on a connection of
 * its own, so all of Lettuce's connections from the same address and user count as a cluster client's. Thread-safe.
 */
public final class SplitCalls {
    private static final int CLIENTS_KEPT = 50_000;
    private static final int SLOTS = 1 << 14;
    private static final int CRC_POLYNOMIAL = 0x1021;
    private static final Set<String> SPLIT = Set.of("MGET", "MSET", "DEL", "UNLINK", "EXISTS", "TOUCH");
    /** The parts of a call with two tags would each look whole, so only one tag can be taken. */
    private static final String TAG = "{tarn}";

    private static final int TAGS_SLOT = slot(TAG.getBytes(UTF_8));

    record Client(InetAddress address, String user) {}

    private final Set<Client> clusterClients = Collections.newSetFromMap(CacheBuilder.newBuilder()
            .maximumSize(CLIENTS_KEPT)
            .<Client, Boolean>build()
            .asMap());

    /** Jedis refuses such a call itself, and so does redis-py for MGET and MSET. */
    static boolean areMadeBy(String library) {
        return library.startsWith("Lettuce");
    }

    static TarnException refusal(RedisCommand command) {
        return Inputs.invalid(
                "Lettuce's cluster client splits " + command.name() + " by hash slot, so that it could mix versions or"
                        + " be saved in part. Write all keys as " + TAG + "DATASET:KEY, which names the same rows");
    }

    void askedForLayout(Client client) {
        clusterClients.add(client);
    }

    boolean mayBePart(RedisCommand command, Client client) {
        int step = command.name().equals("MSET") ? 2 : 1;
        if (!SPLIT.contains(command.name()) || command.size() == 0 || !clusterClients.contains(client)) {
            return false;
        }
        List<byte[]> words = command.arguments();
        int slot = slot(words.getFirst());
        return slot != TAGS_SLOT
                && IntStream.range(0, words.size() / step).allMatch(i -> slot(words.get(i * step)) == slot);
    }

    /** The CRC-16 (XMODEM) of what is in the key's first braces, or else of all of it. */
    private static int slot(byte[] key) {
        int open = Bytes.indexOf(key, (byte) '{');
        byte[] rest = Arrays.copyOfRange(key, open + 1, key.length);
        int length = Bytes.indexOf(rest, (byte) '}');
        int crc = 0;
        for (byte next : open >= 0 && length > 0 ? Arrays.copyOf(rest, length) : key) {
            crc ^= (next & 0xff) << 8;
            for (int bit = 0; bit < Byte.SIZE; bit++) {
                crc = (crc & 0x8000) == 0 ? crc << 1 : (crc << 1) ^ CRC_POLYNOMIAL;
            }
        }
        return crc & (SLOTS - 1);
    }
}
