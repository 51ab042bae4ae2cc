package dev.tarn.e2e.gateway;

import static dev.tarn.e2e.support.GatewayFixture.assumeInstalled;
import static dev.tarn.e2e.support.GatewayFixture.json;
import static dev.tarn.e2e.support.GatewayFixture.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tarn.e2e.support.GatewayFixture;
import dev.tarn.records.Json;
import dev.tarn.testing.CommandRunner;
import io.lettuce.core.ClientOptions;
import io.lettuce.core.RedisClient;
import io.lettuce.core.api.StatefulRedisConnection;
import io.lettuce.core.api.sync.RedisCommands;
import io.lettuce.core.cluster.RedisClusterClient;
import io.lettuce.core.cluster.api.StatefulRedisClusterConnection;
import io.lettuce.core.protocol.ProtocolVersion;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.ToLongBiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.JedisCluster;
import redis.clients.jedis.Pipeline;
import redis.clients.jedis.RedisProtocol;
import redis.clients.jedis.Response;

/** Stock Redis clients, as they come. */
class RedisClientsIT {
    private static final String HOST = "127.0.0.1";
    private static final String MEMBER = "{\"connections\":3,\"embedding\":[1.0]}";

    @AutoClose
    private static GatewayFixture tarn;

    private static int port;

    @BeforeAll
    static void createDatasets() {
        tarn = new GatewayFixture();
        port = tarn.redisPort("east");
        tarn.createMembers("redis");
        tarn.createBytes("redis-bytes");
    }

    @ParameterizedTest
    @EnumSource
    void jedis(RedisProtocol protocol) {
        try (Jedis redis = connect(protocol)) {
            assertThat(redis.set("redis:1", MEMBER)).isEqualTo("OK");
            assertThat(redis.mget("redis:1", "redis:99")).containsExactly(MEMBER, null);
            assertThat(redis.hset("redis:1", "connections", "4")).isZero();
            assertThat(redis.hmget("redis:1", "connections", "unknown")).containsExactly("4", null);
            assertThat(redis.hgetAll("redis:1")).isEqualTo(Map.of("connections", "4", "embedding", "[1.0]"));

            byte[] token = (byte[]) redis.sendCommand(() -> "TARN.SESSION".getBytes(StandardCharsets.UTF_8), "redis");
            assertThat(tarn.values("redis", new String(token, StandardCharsets.UTF_8), "[1]"))
                    .isEqualTo(json("[{'connections':4,'embedding':[1.0]}]"));

            assertThat(redis.del("redis:1")).isEqualTo(1);
            assertThat(redis.exists("redis:1")).isFalse();
            assertThatThrownBy(() -> redis.incr("redis:1")).hasMessageContaining("unknown command 'INCR'");
        }
    }

    @Test
    void aPipelineReadsItsOwnWritesInOrder() {
        try (Jedis redis = connect(RedisProtocol.RESP2)) {
            Pipeline pipeline = redis.pipelined();
            List<Response<String>> reads = new ArrayList<>();
            for (int n = 0; n < 200; n++) {
                pipeline.set("redis-bytes:counter", "" + n);
                if (n % 10 == 9) {
                    reads.add(pipeline.get("redis-bytes:counter"));
                }
            }
            pipeline.sync();
            for (int i = 0; i < reads.size(); i++) {
                assertThat(reads.get(i).get()).isEqualTo("" + (10 * i + 9));
            }
        }
    }

    @Test
    void aConnectionOutlivesItsDataset() {
        try (Jedis redis = connect(RedisProtocol.RESP2)) {
            for (int life = 0; life < 2; life++) {
                tarn.createMembers("redis-again");
                assertThat(redis.get("redis-again:1")).isNull();
                redis.set("redis-again:1", MEMBER);
                assertThat(redis.get("redis-again:1")).isEqualTo(MEMBER);
                tarn.delete("redis-again");
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void lettuce(ProtocolVersion protocol) {
        try (RedisClient client = RedisClient.create("redis://" + HOST + ":" + port)) {
            client.setOptions(ClientOptions.builder().protocolVersion(protocol).build());
            try (StatefulRedisConnection<String, String> connection = client.connect()) {
                RedisCommands<String, String> redis = connection.sync();
                redis.set("redis:2", MEMBER);
                assertThat(redis.get("redis:2")).isEqualTo(MEMBER);
                assertThat(redis.get("redis:99")).isNull();
                assertThat(redis.hget("redis:2", "connections")).isEqualTo("3");
                assertThat(redis.hgetall("redis:2")).containsOnlyKeys("connections", "embedding");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"2", "3"})
    void redisPy(String protocol) {
        assumeInstalled("python3", "-c", "import redis");
        String script = """
                import redis, sys
                r = redis.Redis(sys.argv[1], int(sys.argv[2]), protocol=int(sys.argv[3]), decode_responses=True)
                r.hset("redis:3", mapping={"connections": 3, "embedding": "[1]"})
                print(r.ping(), r.pipeline(transaction=False).hgetall("redis:3").get("redis:99").execute())
                try:
                    r.pipeline().delete("redis:3").delete("redis:99").execute()
                except redis.ResponseError as error:
                    print(error)
                print(r.exists("redis:3"))
                """;
        assertThat(run("python3", "-c", script, HOST, "" + port, protocol))
                .startsWith("True [{'connections': '3', 'embedding': '[1.0]'}, None]")
                .contains("no atomic writes")
                .endsWith("\n1\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"2", "3"})
    void redisPyWithItsDefaultsAndAsACluster(String protocol) {
        assumeInstalled("python3", "-c", "import redis");
        String name = "spellings" + protocol;
        tarn.cluster.tarn("dataset", "create", name, "--key", "id", "--partitions", "2", "--schema", """
                {"type": "record", "name": "r", "fields": [{"name": "id", "type": "bytes"},
                  {"name": "x", "type": ["null", "double"]}, {"name": "ok", "type": ["null", "boolean"]},
                  {"name": "blob", "type": ["null", "bytes"]}]}""");
        String script = """
                import redis, sys
                host, port, protocol, name = sys.argv[1:]
                r = redis.Redis(host, int(port), protocol=int(protocol))
                a, b = name.encode() + b":\\xff", name + ":abcd"
                r.hset(a, mapping={"x": float("nan"), "ok": 1, "blob": b"\\x08\\x96\\x01"})
                r.hset(b, mapping={"x": float("-inf"), "blob": "abcd"})
                print(r.pipeline().hmget(a, "x", "ok", "blob").get(b).execute())
                print(r.hdel(a, "x", "none"), r.hkeys(a), r.hdel(name + ":absent", "x"), r.exists(name + ":absent"))
                print(r.mset({a: "{}", b: '{"x": 1}'}), r.hlen(a), r.hget(b, "x"))
                cluster = redis.RedisCluster(host, int(port), protocol=int(protocol))
                a, b = b"{tarn}" + a, "{tarn}" + b
                cluster.hset(a, "x", 0.5)
                print(cluster.pipeline().hget(a, "x").hget(a, "ok").execute(), len(cluster.mget_nonatomic(a, b)))
                """;
        assertThat(run("python3", "-c", script, HOST, "" + port, protocol, name))
                .isEqualTo("""
                [[b'NaN', b'true', b'\\x08\\x96\\x01'], b'{"x":"-Infinity","ok":null,"blob":"YWJjZA=="}']
                1 [b'ok', b'blob'] 0 0
                True 0 b'1.0'
                [b'0.5', None] 2
                """);
        await().untilAsserted(() -> assertThat(
                        tarn.values(name, "", "['YWJjZA==']").at("/0/x").asDouble())
                .isEqualTo(1));
    }

    @Test
    void hdelOnAnotherConnectionSeesAWriteThatWasJustSaved() {
        try (Jedis first = connect(RedisProtocol.RESP2);
                Jedis second = connect(RedisProtocol.RESP2)) {
            tarn.cluster.tarn("dataset", "create", "pooled", "--key", "id", "--partitions", "1", "--schema", """
                    {"type": "record", "name": "r", "fields": [{"name": "id", "type": "int"}, {"name": "x", "type": ["null", "int"]}]}""");
            for (int key = 0; key < 5; key++) {
                first.hset("pooled:" + key, "x", "1");
                assertThat(second.hdel("pooled:" + key, "x")).isEqualTo(1);
                assertThat(second.hget("pooled:" + key, "x")).isNull();
            }
        }
    }

    @Test
    void javasClusterClients() {
        try (JedisCluster jedis = new JedisCluster(new HostAndPort(HOST, port), 60_000)) {
            assertThat(jedis.set("{tarn}redis:5", MEMBER)).isEqualTo("OK");
            assertThat(jedis.hget("{tarn}redis:5", "connections")).isEqualTo("3");
            assertThatThrownBy(() -> jedis.get("redis:5")).hasMessageContaining("{tarn}DATASET:KEY");
        }
        try (RedisClusterClient client = RedisClusterClient.create("redis://" + HOST + ":" + port);
                StatefulRedisClusterConnection<String, String> lettuce = client.connect()) {
            lettuce.sync().set("{tarn}redis:6", MEMBER);
            assertThat(lettuce.sync().get("{tarn}redis:6")).isEqualTo(MEMBER);
        }
    }

    @Test
    void aClusterClientKeepsACallOfTaggedKeysWhole() {
        assertThat(savedByARefusedMset("{tarn}redis:701", "{tarn}redis:702")).isFalse();
    }

    @Test
    void andOneOfPlainKeys() {
        assertThat(savedByARefusedMset("redis:703", "redis:704"))
                .as("a part of the refused call")
                .isFalse();
    }

    @Test
    void andOneOfTwoDatasets() {
        assertThat(savedByARefusedMset("{redis}:705", "{redis-bytes}:706"))
                .as("the other dataset's part of the refused call")
                .isFalse();
    }

    @Test
    void andOneOfTwoDatasetsUnderOneTag() {
        assertThat(savedByARefusedMset("{tarn}redis:707", "{tarn}redis-bytes:708"))
                .isFalse();
    }

    @Test
    void andADelOfPlainKeys() {
        try (RedisClusterClient client = RedisClusterClient.create("redis://" + HOST + ":" + port);
                StatefulRedisClusterConnection<String, String> lettuce = client.connect()) {
            lettuce.sync().set("{tarn}redis:709", MEMBER);
            assertThatThrownBy(() -> lettuce.sync().del("redis:709", "redis:no-number"))
                    .hasMessageContaining("ERR");
            assertThat(lettuce.sync().get("{tarn}redis:709"))
                    .as("the sound key of a refused del")
                    .isEqualTo(MEMBER);
        }
    }

    @Test
    void aClusterClientsCallsWorkUnderTarnsTag() {
        String[] keys = {"{tarn}redis:710", "{tarn}redis:711"};
        try (RedisClusterClient client = RedisClusterClient.create("redis://" + HOST + ":" + port);
                StatefulRedisClusterConnection<String, String> lettuce = client.connect()) {
            assertThat(lettuce.sync().mset(Map.of(keys[0], MEMBER, keys[1], MEMBER)))
                    .isEqualTo("OK");
            assertThat(lettuce.sync().mget(keys[0], "{tarn}redis-bytes:none"))
                    .extracting(found -> found.hasValue())
                    .containsExactly(true, false);
            assertThat(lettuce.sync().exists(keys)).isEqualTo(2);
            assertThat(lettuce.sync().del(keys)).isEqualTo(2);
        }
    }

    @Test
    void andADeleteOfRedisPysClusterClient() {
        assumeInstalled("python3", "-c", "import redis");
        String script = """
                import redis, sys
                cluster = redis.RedisCluster(sys.argv[1], int(sys.argv[2]))
                cluster.set("{tarn}redis:712", sys.argv[3])
                try:
                    cluster.delete("redis:712", "redis:no-number")
                except redis.ResponseError:
                    print("kept" if cluster.get("{tarn}redis:712") else "deleted")
                """;
        String outcome = run("python3", "-c", script, HOST, "" + port, MEMBER).strip();
        assertThat(outcome).isIn("kept", "deleted");
        assertThat(outcome).as("the sound key of redis-py's refused delete").isEqualTo("kept");
    }

    @Test
    void connectionsThatRaceCountEachChangeOnce() throws Exception {
        tarn.cluster.tarn("dataset", "create", "raced", "--key", "id", "--partitions", "2", "--schema", """
                {"type": "record", "name": "r", "fields": [{"name": "id", "type": "int"}, {"name": "x", "type": ["null", "int"]}]}""");
        List<String> keys = IntStream.range(0, 6).mapToObj(id -> "raced:" + id).toList();
        List<ToLongBiFunction<Jedis, String>> changes = List.of(
                (redis, key) -> redis.hset(key, "x", "1"),
                (redis, key) -> redis.hdel(key, "x"),
                (redis, key) -> redis.del(key));
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            for (ToLongBiFunction<Jedis, String> change : changes) {
                Callable<Long> caller = () -> {
                    try (Jedis redis = connect(RedisProtocol.RESP2)) {
                        return keys.stream()
                                .mapToLong(key -> change.applyAsLong(redis, key))
                                .sum();
                    }
                };
                long counted = 0;
                for (Future<Long> count : threads.invokeAll(Collections.nCopies(4, caller))) {
                    counted += count.get();
                }
                assertThat(counted).isEqualTo(keys.size());
            }
        }
    }

    @Test
    void aRowThatLacksARequiredFieldCountsEachChangeOnce() {
        try (Jedis redis = connect(RedisProtocol.RESP2)) {
            assertThat(redis.hset("redis:800", "connections", "1")).isOne();
            assertThat(redis.hset("redis:800", "connections", "1"))
                    .as("a field that was set before")
                    .isZero();
        }
    }

    @Test
    void andHasItsDefaultsThoughNoReadShowsIt() {
        tarn.cluster.tarn("dataset", "create", "unfinished", "--key", "id", "--partitions", "1", "--schema", """
                {"type": "record", "name": "r", "fields": [{"name": "id", "type": "int"}, {"name": "must", "type": "int"},
                  {"name": "x", "type": ["null", "int"]}, {"name": "y", "type": ["int", "null"], "default": 7}]}""");
        try (Jedis redis = connect(RedisProtocol.RESP2)) {
            String key = "unfinished:1";
            assertThat(redis.hset(key, "x", "1")).isOne();
            assertThat(redis.hset(key, Map.of("x", "2", "y", "2"))).isZero();
            assertThat(redis.hget(key, "x")).isNull();
            assertThat(redis.hdel(key, "x", "y")).isEqualTo(2);
            assertThat(redis.hdel(key, "x", "y")).isZero();
            assertThat(redis.hset(key, "y", "3")).isOne();
            assertThat(redis.exists(key)).isFalse();
            assertThat(redis.del(key)).isOne();
            assertThat(redis.del(key)).isZero();
            assertThat(redis.hset(key, "x", "1")).isOne();
            assertThat(redis.hset(key, Map.of("x", "2", "must", "2"))).isOne();
            assertThat(redis.hgetAll(key)).isEqualTo(Map.of("must", "2", "x", "2", "y", "7"));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anErasedKeyCountsAsAbsentWhateverIsWritten(boolean bytes) {
        String name = "redis-erased-" + bytes;
        if (bytes) {
            tarn.createBytes(name);
        } else {
            tarn.createMembers(name);
        }
        try (Jedis redis = connect(RedisProtocol.RESP2)) {
            redis.mset(name + ":1", MEMBER, name + ":2", MEMBER);
            tarn.cluster.tarn("erase", name, "1", "--only");
            await().until(() -> !redis.exists(name + ":1"));

            Pipeline pipeline = redis.pipelined();
            List<Response<Long>> counts = new ArrayList<>();
            for (String key : List.of(name + ":1", name + ":2", name + ":3")) {
                counts.add(pipeline.del(key));
                pipeline.set(key, MEMBER);
                counts.add(pipeline.del(key));
            }
            pipeline.sync();
            assertThat(counts).extracting(Response::get).containsExactly(0L, 0L, 1L, 1L, 0L, 1L);
        }
    }

    private static boolean savedByARefusedMset(String bad, String good) {
        try (RedisClusterClient client = RedisClusterClient.create("redis://" + HOST + ":" + port);
                StatefulRedisClusterConnection<String, String> lettuce = client.connect();
                Jedis plain = connect(RedisProtocol.RESP2)) {
            assertThatThrownBy(() -> lettuce.sync().mset(Map.of(bad, "{\"connections\":\"many\"}", good, MEMBER)))
                    .hasMessageContaining("ERR");
            return plain.get(good) != null;
        }
    }

    @Test
    void valkeyCli() {
        assumeInstalled("valkey-cli", "--version");
        ProcessBuilder cli = new ProcessBuilder("valkey-cli", "-3", "--json", "-h", HOST, "-p", "" + port);
        String output = CommandRunner.run(cli, "SET redis:4 '" + MEMBER + "'\nTARN.MGET redis:4\n")
                .stdout();
        JsonNode reply = Json.parse(output.lines().toList().getLast());
        assertThat(reply.fieldNames()).toIterable().containsExactly("version", "lag_ms", "session", "values");
        assertThat(reply.at("/values/0").asText()).isEqualTo(MEMBER);
    }

    @ParameterizedTest
    @ValueSource(strings = {"SET redis-bytes:__rand_int__ value", "GET redis-bytes:__rand_int__"})
    void valkeyBenchmark(String command) {
        assumeInstalled("valkey-benchmark", "--version");
        String line = "valkey-benchmark -h " + HOST + " -p " + port + " -q -c 8 -P 16 -n 2000 -r 500 " + command;
        assertThat(run(line.split(" "))).contains("requests per second");
    }

    private static Jedis connect(RedisProtocol protocol) {
        return new Jedis(
                new HostAndPort(HOST, port),
                DefaultJedisClientConfig.builder()
                        .protocol(protocol)
                        .timeoutMillis(60_000)
                        .build());
    }
}
