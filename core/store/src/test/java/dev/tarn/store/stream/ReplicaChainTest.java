package dev.tarn.store.stream;

import static dev.tarn.store.Fixtures.ABSENT;
import static dev.tarn.store.Fixtures.key;
import static dev.tarn.store.Fixtures.read;
import static dev.tarn.store.Fixtures.truncate;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.store.Fixtures;
import dev.tarn.store.file.StoreFiles;
import dev.tarn.store.stream.StreamEntry.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Replicas feed each other through compaction, trims and crashes, and are compared with the log that they follow. */
class ReplicaChainTest {
    private static final int REPLICAS = 3;
    private static final int KEYS = 40;

    @TempDir
    Path dir;
    /** By offset; null for a heartbeat. */
    private final List<StreamEntry> log = new ArrayList<>();

    private final StreamStore[] stores = new StreamStore[REPLICAS];
    private Random random;
    private long trim;

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 20));
    }

    @AfterEach
    void close() {
        Arrays.stream(stores).forEach(StreamStore::close);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyReplicaShowsTheLogAtItsPosition(int seed) throws IOException {
        random = new Random(seed);
        IntStream.range(0, REPLICAS).forEach(this::open);
        for (int step = 0; step < 600; step++) {
            int replica = random.nextInt(REPLICAS);
            act(replica);
            check(stores[replica]);
        }
        readLog(stores[0], log.size());
        for (StreamStore store : stores) {
            while (store.state().position() < log.size()) {
                pull(store, stores[0]);
            }
            assertThat(store.state().complete()).isTrue();
            check(store);
        }
    }

    private void act(int replica) throws IOException {
        StreamStore store = stores[replica];
        int dice = random.nextInt(100);
        if (dice < 20) {
            write();
        } else if (dice < 40) {
            readLog(stores[random.nextInt(10) == 0 ? replica : 0], random.nextInt(40));
        } else if (dice < 72) {
            pull(store, stores[random.nextInt(REPLICAS)]);
        } else if (dice < 90) {
            store.compact();
        } else if (dice < 92) {
            trim += random.nextLong((log.size() - trim) / 2 + 1);
            store.trim(trim);
        } else if (dice < 95) {
            crashWhileCompacting(replica);
        } else if (dice < 99) {
            loseUnsyncedWrites(replica);
        } else {
            store.delete();
            open(replica);
        }
    }

    private void write() {
        for (int count = random.nextInt(20); count > 0; count--) {
            Kind kind = List.of(Kind.PUT, Kind.DELETE, Kind.DELTA).get(random.nextInt(3));
            String value = kind == Kind.DELETE ? "" : log.size() + "v".repeat(random.nextInt(80));
            byte[] key = key(random.nextInt(1 + random.nextInt(KEYS)));
            log.add(random.nextInt(8) == 0 ? null : new StreamEntry(key, log.size(), kind, value.getBytes(UTF_8)));
        }
    }

    private void readLog(StreamStore store, int records) {
        int from = (int) store.state().position();
        int to = Math.min(log.size(), from + records);
        if (to > from) {
            StreamChunkBuilder builder = new StreamChunkBuilder(from);
            log.subList(from, to).stream().filter(entry -> entry != null).forEach(builder::add);
            assertThat(store.apply(builder.finish(to, epochBefore(to), LogClock.at(to * 10L))))
                    .isTrue();
        }
    }

    private void pull(StreamStore target, StreamStore source) {
        StreamChunk chunk = source.readChunk(target.state().position(), random.nextInt(1500));
        assertThat(chunk == null)
                .isEqualTo(target.state().position() >= source.state().position());
        if (chunk != null) {
            assertThat(target.apply(StreamChunk.parse(chunk.encoded()))).isTrue();
        }
    }

    /** The merged file is there, but any of those that it replaces may be too, and a half-written draft. */
    private void crashWhileCompacting(int replica) throws IOException {
        Map<Path, byte[]> before = new HashMap<>();
        List<Path> files = StoreFiles.openDirectory(directory(replica));
        for (Path file : files) {
            before.put(file, Files.readAllBytes(file));
        }
        stores[replica].compact();
        stores[replica].close();
        for (Path file : files) {
            if (random.nextBoolean()) {
                Files.write(file, before.get(file));
            }
        }
        Files.write(directory(replica).resolve("compaction.tmp"), new byte[10]);
        long position = stores[replica].state().position();
        open(replica);
        assertThat(stores[replica].state().position()).isEqualTo(position);
    }

    private void loseUnsyncedWrites(int replica) throws IOException {
        stores[replica].close();
        List<Path> files = StoreFiles.openDirectory(directory(replica));
        if (!files.isEmpty()) {
            Path file = files.get(files.size() - 1 - random.nextInt(Math.min(3, files.size())));
            truncate(file, random.nextLong(Files.size(file)));
        }
        open(replica);
    }

    private void check(StreamStore store) {
        StreamState state = store.state();
        assertThat(state.trim()).isLessThanOrEqualTo(Math.min(trim, state.position()));
        if (state.position() > state.trim()) {
            assertThat(state.epoch()).isEqualTo(epochBefore(state.position()));
            assertThat(state.clock().latestMs()).isEqualTo(state.position() * 10);
        }
        if (state.complete()) {
            long cut = random.nextLong(state.trim(), state.position() + 1);
            Map<String, StreamEntry> expected = lastEntries(cut, state.position());
            assertThat(read(store, null, cut, KEYS))
                    .isEqualTo(IntStream.range(0, KEYS)
                            .mapToObj(i -> answerFor(expected.get("key-" + i)))
                            .toList());
            assertThat(Fixtures.lastEntries(store).stream()
                            .map(StreamEntry::offset)
                            .toList())
                    .isEqualTo(lastEntries(state.trim(), state.position()).values().stream()
                            .map(StreamEntry::offset)
                            .sorted()
                            .toList());
        }
    }

    private Map<String, StreamEntry> lastEntries(long from, long to) {
        Map<String, StreamEntry> last = new HashMap<>();
        for (StreamEntry entry : log.subList((int) from, (int) to)) {
            if (entry != null) {
                last.put(new String(entry.key(), UTF_8), entry);
            }
        }
        return last;
    }

    private static String answerFor(StreamEntry entry) {
        if (entry == null || entry.kind() == Kind.DELETE) {
            return ABSENT;
        }
        return (entry.kind() == Kind.DELTA ? "delta " : "") + new String(entry.value(), UTF_8);
    }

    private static int epochBefore(long position) {
        return (int) (position - 1) / 7;
    }

    private void open(int replica) {
        stores[replica] = StreamStore.open(directory(replica), 200 + random.nextInt(2000));
    }

    private Path directory(int replica) {
        return dir.resolve("replica-" + replica);
    }
}
