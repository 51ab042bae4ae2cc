package dev.tarn.server.count;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.protobuf.ByteString;
import dev.tarn.store.stream.StoredWrites;
import dev.tarn.store.stream.StreamChunk;
import dev.tarn.store.stream.StreamEntry;
import dev.tarn.store.stream.StreamState;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** The keys that writers watch in one stream store. The loop opens and closes them, and the stream's thread gives them their entries. */
public final class WatchedKeys {
    /** Around a swap a key can be watched in two versions. */
    private final Map<ByteString, List<WatchedKey>> byKey = new ConcurrentHashMap<>();

    private long position;

    public WatchedKeys(long position) {
        this.position = position;
    }

    /** Call it once the chunk is stored and folded, and before it is shown. */
    public void add(StreamChunk chunk) {
        boolean continues = chunk.from() == position;
        position = chunk.to();
        if (byKey.isEmpty()) {
            return;
        }
        StreamState end = chunk.end();
        if (!continues || Math.max(end.completeAt(), end.trim()) > chunk.from()) {
            // A trim or a peer's compaction has left writes out.
            byKey.values().forEach(versions -> versions.forEach(WatchedKey::drop));
            return;
        }
        for (StreamEntry entry : chunk.entries(StoredWrites.WRITES, key -> byKey.containsKey(unsafeWrap(key)))) {
            byKey.getOrDefault(unsafeWrap(entry.key()), List.of()).forEach(watched -> watched.add(entry, end.clock()));
        }
    }

    WatchedKey open(ByteString key, long version, long from, AtomicLong serversRoom) {
        List<WatchedKey> versions = byKey.getOrDefault(key, List.of());
        WatchedKey watched = versions.stream()
                .filter(other -> other.version == version && !other.isDropped())
                .findAny()
                .orElseGet(() -> {
                    WatchedKey fresh = new WatchedKey(key, version, serversRoom);
                    byKey.put(
                            key,
                            Stream.concat(versions.stream(), Stream.of(fresh)).toList());
                    return fresh;
                });
        watched.addWatch(from);
        return watched;
    }

    void close(WatchedKey watched, long from) {
        if (watched.removeWatch(from)) {
            watched.drop();
            byKey.computeIfPresent(
                    watched.key,
                    (_, versions) -> versions.size() == 1
                            ? null
                            : versions.stream()
                                    .filter(other -> !other.equals(watched))
                                    .toList());
        }
    }
}
