package dev.tarn.protocol.control;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.ImmutableMap;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.ClusterStateOrBuilder;
import dev.tarn.proto.Server;
import dev.tarn.proto.ServerEntry;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The control state's servers by name. They are stored as a list, which a state shares with the next one. Protobuf would copy a
 * map twice for every heartbeat. See journal/control-results.md.
 */
public final class Servers {
    /** By the list's identity. */
    private static final LoadingCache<List<ServerEntry>, Map<String, Server>> INDEXES = CacheBuilder.newBuilder()
            .weakKeys()
            .concurrencyLevel(1)
            .maximumSize(1024)
            .build(CacheLoader.from(Servers::index));

    private Servers() {}

    /** States with the same servers nearly always give the same object, so comparing two is cheap. */
    public static Map<String, Server> of(ClusterStateOrBuilder state) {
        return INDEXES.getUnchecked(state.getServersList());
    }

    /** An unknown server has no name and no address, and is down. */
    public static Server named(ClusterStateOrBuilder state, String name) {
        return of(state).getOrDefault(name, Server.getDefaultInstance());
    }

    public static boolean has(ClusterStateOrBuilder state, String name) {
        return of(state).containsKey(name);
    }

    public static ClusterState.Builder put(ClusterState.Builder state, String name, Server server) {
        return putAll(state, Map.of(name, server));
    }

    public static ClusterState.Builder putAll(ClusterState.Builder state, Map<String, Server> servers) {
        Map<String, Server> rest = new LinkedHashMap<>(servers);
        List<ServerEntry> entries = new ArrayList<>(state.getServersList());
        entries.replaceAll(entry -> {
            Server changed = rest.remove(entry.getKey());
            return changed == null ? entry : entry(entry.getKey(), changed);
        });
        rest.forEach((name, added) -> entries.add(entry(name, added)));
        return state.clearServers().addAllServers(entries);
    }

    public static ClusterState.Builder removeIf(ClusterState.Builder state, Predicate<Server> gone) {
        List<ServerEntry> rest = state.getServersList().stream()
                .filter(entry -> !gone.test(entry.getValue()))
                .toList();
        return state.clearServers().addAllServers(rest);
    }

    private static ServerEntry entry(String name, Server server) {
        return ServerEntry.newBuilder().setKey(name).setValue(server).build();
    }

    private static Map<String, Server> index(List<ServerEntry> entries) {
        ImmutableMap.Builder<String, Server> byName = ImmutableMap.builderWithExpectedSize(entries.size());
        entries.forEach(entry -> byName.put(entry.getKey(), entry.getValue()));
        return byName.buildKeepingLast();
    }
}
