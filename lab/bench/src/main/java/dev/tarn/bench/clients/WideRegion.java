package dev.tarn.bench.clients;

import dev.tarn.protocol.KeyHash;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/** Where a region of stand-in servers has its partitions: in slices of three servers, or scattered as a controller would have them. */
final class WideRegion {
    static final int COPIES = 3;
    private static final int PARTITIONS_PER_SERVER = 5;
    private static final int SCATTERED_WAYS = 6;

    final int servers;
    /** In each way, each zone's servers in an order of its own. Those at the same place hold the same partitions. */
    private final List<List<List<Integer>>> ways = new ArrayList<>();

    WideRegion(int servers, boolean scattered) {
        this.servers = servers;
        Random random = new Random(1);
        for (int way = 0; way < (scattered ? SCATTERED_WAYS : 1); way++) {
            List<List<Integer>> zones = new ArrayList<>();
            for (int zone = 0; zone < COPIES; zone++) {
                List<Integer> members =
                        new ArrayList<>(IntStream.iterate(zone, server -> server < servers, server -> server + COPIES)
                                .boxed()
                                .toList());
                if (way > 0) {
                    Collections.shuffle(members, random);
                }
                zones.add(members);
            }
            ways.add(zones);
        }
    }

    int partitions() {
        return PARTITIONS_PER_SERVER * servers;
    }

    List<Integer> holders(int partition) {
        int each = servers / COPIES;
        return ways.get(partition / each % ways.size()).stream()
                .map(zone -> zone.get(partition % each))
                .toList();
    }

    /** A server for each key, by a plain greedy cover that breaks ties at random. */
    int[] cover(List<byte[]> keys, Random random) {
        Map<Integer, List<Integer>> keysOf = new HashMap<>();
        for (int key = 0; key < keys.size(); key++) {
            for (int server : holders(KeyHash.partition(KeyHash.of(keys.get(key)), partitions()))) {
                keysOf.computeIfAbsent(server, _ -> new ArrayList<>()).add(key);
            }
        }
        List<Integer> candidates = new ArrayList<>(keysOf.keySet());
        Collections.shuffle(candidates, random);
        int[] chosen = new int[keys.size()];
        for (int left = keys.size(); left > 0; ) {
            int best = Collections.max(
                    candidates,
                    Comparator.comparingInt(
                            server -> keysOf.getOrDefault(server, List.of()).size()));
            List<Integer> taken = List.copyOf(keysOf.getOrDefault(best, List.of()));
            taken.forEach(key -> chosen[key] = best);
            keysOf.values().forEach(open -> open.removeAll(taken));
            left -= taken.size();
        }
        return chosen;
    }
}
