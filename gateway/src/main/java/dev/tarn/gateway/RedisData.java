package dev.tarn.gateway;

import com.google.common.collect.Lists;
import dev.tarn.client.ReadResult;
import dev.tarn.client.Session;
import dev.tarn.client.Write;
import dev.tarn.gateway.RedisRead.Found;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.get.View;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Json;
import dev.tarn.records.KeyCodec;
import dev.tarn.records.ValueReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Carries out the reads and writes of one Redis connection, in its sessions. */
final class RedisData {
    static final Set<String> WRITES = Set.of("SET", "DEL", "UNLINK", "HSET", "HMSET");

    private final Datasets datasets;
    private final RedisSessions sessions;

    RedisData(Datasets datasets) {
        this.datasets = datasets;
        sessions = new RedisSessions(datasets);
    }

    /** TARN.SESSION DATASET [TOKEN] */
    Object session(RedisCommand command) {
        command.require(command.size() == 1 || command.size() == 2);
        if (command.size() == 1) {
            return sessions.get(command.text(0)).token();
        }
        sessions.put(command.text(0), Session.fromToken(command.text(1)));
        return Resp.OK;
    }

    CompletableFuture<Object> write(RedisCommand command) {
        return switch (command.name()) {
            case "SET" -> set(command);
            case "HSET", "HMSET" -> setFields(command);
            default -> delete(command);
        };
    }

    /** Fetches the keys of reads with one view, in one batch-get for each dataset. Gives what each read found. */
    CompletableFuture<List<List<Found>>> read(List<RedisRead> reads) {
        Map<String, Batch> batches = new HashMap<>();
        List<List<Supplier<Found>>> places = new ArrayList<>();
        for (RedisRead read : reads) {
            places.add(read.keys().stream()
                    .map(key -> batches.computeIfAbsent(key.dataset(), name -> new Batch(name, read.view()))
                            .add(key))
                    .toList());
        }
        CompletableFuture<?>[] sent = batches.values().stream().map(Batch::send).toArray(CompletableFuture<?>[]::new);
        return CompletableFuture.allOf(sent)
                .thenApply(done -> Lists.transform(
                        places, keys -> keys.stream().map(Supplier::get).toList()));
    }

    private CompletableFuture<Object> set(RedisCommand command) {
        RedisKey key = RedisKey.parse(command.bytes(0));
        byte[] value = command.bytes(1);
        if (command.size() > 2) {
            throw Inputs.invalid("SET takes no options: writes are unconditional, and a time to live is the dataset's");
        }
        return save(
                key.dataset(),
                Resp.OK,
                codec -> List.of(Write.put(
                        key.encode(codec.keys()),
                        codec.isBytes() ? value : codec.values().fromJson(Json.parse(value)))));
    }

    private CompletableFuture<Object> setFields(RedisCommand command) {
        command.require(command.size() >= 3 && command.size() % 2 == 1);
        RedisKey key = RedisKey.parse(command.bytes(0));
        Map<String, String> fields = new LinkedHashMap<>();
        for (int i = 1; i < command.size(); i += 2) {
            fields.put(command.text(i), command.text(i + 1));
        }
        Object reply = command.name().equals("HSET") ? fields.size() : Resp.OK;
        return save(
                key.dataset(),
                reply,
                codec -> List.of(
                        Write.set(key.encode(codec.keys()), codec.updates().fromText(fields))));
    }

    private CompletableFuture<Object> delete(RedisCommand command) {
        List<RedisKey> keys = RedisKey.parseAll(command.from(0));
        return save(
                RedisKey.oneDataset(keys),
                keys.size(),
                codec -> keys.stream()
                        .map(key -> Write.delete(key.encode(codec.keys())))
                        .toList());
    }

    private CompletableFuture<Object> save(String dataset, Object reply, Function<DatasetCodec, List<Write>> writes) {
        return datasets.write(dataset, writes, sessions.get(dataset)).thenApply(saved -> reply);
    }

    /** A key that comes twice is fetched once, so that its second answer can't be older than its first. */
    private final class Batch {
        private final String dataset;
        private final @Nullable View view;
        private final Session session;
        private final List<RedisKey> keys = new ArrayList<>();
        private final CompletableFuture<IntFunction<Found>> found = new CompletableFuture<>();
        private int[] slots = {};

        Batch(String dataset, @Nullable View view) {
            this.dataset = dataset;
            this.view = view;
            session = sessions.get(dataset);
        }

        Supplier<Found> add(RedisKey key) {
            int index = keys.size();
            keys.add(key);
            return () -> found.join().apply(index);
        }

        CompletableFuture<?> send() {
            return datasets.read(dataset, this::encode, view, session).thenAccept(this::complete);
        }

        private List<byte[]> encode(KeyCodec codec) {
            Map<ByteBuffer, Integer> distinct = new LinkedHashMap<>();
            slots = keys.stream()
                    .mapToInt(key ->
                            distinct.computeIfAbsent(ByteBuffer.wrap(key.encode(codec)), first -> distinct.size()))
                    .toArray();
            return distinct.keySet().stream().map(ByteBuffer::array).toList();
        }

        private void complete(ReadResult<byte[]> result) {
            long bytes = Arrays.stream(slots)
                    .mapToObj(result.values()::get)
                    .mapToLong(value -> value == null ? 0 : value.length)
                    .sum();
            Limits.check("The size of the values in bytes", bytes, Limits.REQUEST_BYTES);
            ValueReader reader = GetDocument.reader(result, view instanceof View.Fields fields ? fields.names() : null);
            found.complete(index -> new Found(result, slots[index], reader, session));
        }
    }
}
