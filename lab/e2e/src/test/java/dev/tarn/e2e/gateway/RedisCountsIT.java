package dev.tarn.e2e.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tarn.e2e.support.GatewayFixture;
import dev.tarn.testing.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Protocol;

/** The counts of HSET, HDEL and DEL, as real replicas give them. */
class RedisCountsIT {
    private static final String NULLABLE = "{'name':'a','type':['null','long'],'default':null}";
    private static final List<String> REGIONS = List.of("east", "central", "west");
    private static final AtomicInteger LAST_KEY = new AtomicInteger();

    @AutoClose
    private static GatewayFixture tarn;

    @BeforeAll
    static void createDatasets() {
        tarn = new GatewayFixture(TestCluster.shared());
        create("counts-ordered", "{'name':'ts','type':'long'}," + NULLABLE, "--order-by", "ts");
        create(
                "counts-plain",
                NULLABLE
                        + ",{'name':'b','type':['long','null'],'default':7},{'name':'text','type':['null','string'],'default':null}");
        create("counts-required", "{'name':'must','type':'long'},{'name':'a','type':['long','null'],'default':7}");
    }

    /** LONG stands for a text that replicas don't keep while they count. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ordered  | SET {'ts':10}; HSET ts 1 a 1; HSET ts 11 a 2                  | OK 1 1
            ordered  | SET {'ts':10,'a':1}; SET {'ts':1}; HSET ts 11 a 2             | OK OK 0
            plain    | HSET a 5; HSET b 5                                            | 1 0
            plain    | HSET a null; HSET a 1                                         | 1 1
            plain    | HMSET a 1; DEL; DEL; HDEL a; DEL                              | OK 1 0 0 0
            plain    | SET {'text':'LONG'}; HSET text LONG a 1; HDEL text; HSET text x | OK 1 1 1
            plain    | SET {'text':'LONG','b':null}; HDEL a; HSET text x b 1           | OK 0 1
            required | HDEL a; HMSET must 1; HDEL a                                  | 0 OK 1
            required | HMSET a 1; HSET a 2 must 1; DEL                               | OK 1 1
            """)
    void aPipelineCountsAsItsCommandsDoOneByOne(String dataset, String commands, String counts) {
        List<String> each =
                List.of(commands.replace("LONG", "x".repeat(100_000)).split("; "));
        try (Jedis redis = connect("east")) {
            String key = "counts-" + dataset + ":" + LAST_KEY.incrementAndGet();
            assertThat(pipeline(redis, on(key, each))).containsExactly(counts.split(" "));
            String other = "counts-" + dataset + ":" + LAST_KEY.incrementAndGet();
            assertThat(on(other, each).stream().flatMap(one -> pipeline(redis, List.of(one)).stream()))
                    .containsExactly(counts.split(" "));
        }
    }

    /** The other writer's first delete counts, and all its later ones are repeats. */
    @Test
    void countsAreExactBesideWritesThatReplicasIgnore() throws Exception {
        int id = LAST_KEY.incrementAndGet();
        String repeat = "{'key':" + id + ",'delete':true,'id':'once'}";
        String labelled = "{'key':" + id + ",'delete':true,'label':'other'}";
        tarn.write("counts-plain", repeat, labelled);
        AtomicBoolean done = new AtomicBoolean();
        try (ExecutorService thread = Executors.newSingleThreadExecutor();
                Jedis redis = connect("central")) {
            Future<?> rival = thread.submit(() -> {
                while (!done.get()) {
                    tarn.write("counts-plain", repeat, labelled);
                }
            });
            try {
                for (int round = 0; round < 10; round++) {
                    assertThat(pipeline(redis, on("counts-plain:" + id, List.of("HSET a 1"))))
                            .containsExactly("1");
                    assertThat(pipeline(redis, on("counts-plain:" + id, List.of("HSET a 2", "DEL", "DEL"))))
                            .containsExactly("0", "1", "0");
                }
            } finally {
                done.set(true);
            }
            rival.get();
        }
    }

    @Test
    void pipelinesAtThreeGatewaysCountEachChangeOnceThroughALeadersDeath() throws Exception {
        create("counts-raced", NULLABLE);
        int keys = 8;
        AtomicIntegerArray rows = new AtomicIntegerArray(keys);
        AtomicInteger rounds = new AtomicInteger();
        AtomicBoolean done = new AtomicBoolean();
        String leader = tarn.cluster
                .tarn("status", "counts-raced")
                .at("/partitions/0/regions/east/leader")
                .asText();
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            List<Future<Void>> callers = IntStream.range(0, 6)
                    .<Callable<Void>>mapToObj(caller -> () -> {
                        Random random = new Random(caller);
                        try (Jedis redis = connect(REGIONS.get(caller % 3))) {
                            while (!done.get()) {
                                makeAndDelete(redis, random, rows);
                                rounds.addAndGet(caller % 3 == 0 ? 1 : 0);
                            }
                        }
                        return null;
                    })
                    .map(threads::submit)
                    .toList();
            try {
                awaitMore(rounds, callers);
                tarn.cluster.local().kill(List.of(tarn.cluster.local().node(leader)));
                awaitMore(rounds, callers);
            } finally {
                done.set(true);
                tarn.cluster.local().up();
            }
            for (Future<Void> caller : callers) {
                caller.get();
            }
        }
        try (Jedis redis = connect("east")) {
            for (int key = 0; key < keys; key++) {
                assertThat(redis.del("counts-raced:" + key))
                        .as("the rows made less those deleted")
                        .isEqualTo(rows.get(key));
            }
        }
    }

    private static void makeAndDelete(Jedis redis, Random random, AtomicIntegerArray rows) {
        int[] keys = random.ints(40, 0, rows.length()).toArray();
        List<String> counts = pipeline(
                redis,
                IntStream.range(0, keys.length)
                        .mapToObj(i ->
                                (i % 2 == 0 ? "HSET counts-raced:%d a 1" : "DEL counts-raced:%d").formatted(keys[i]))
                        .toList());
        assertThat(counts).isSubsetOf("0", "1");
        for (int i = 0; i < keys.length; i++) {
            rows.addAndGet(keys[i], Integer.parseInt(counts.get(i)) * (i % 2 == 0 ? 1 : -1));
        }
    }

    private static void awaitMore(AtomicInteger rounds, List<Future<Void>> callers) {
        int goal = rounds.get() + 20;
        await().atMost(Duration.ofMinutes(2))
                .until(() -> rounds.get() >= goal || callers.stream().anyMatch(Future::isDone));
    }

    private static void create(String name, String fields, String... options) {
        String schema = "{'type':'record','name':'r','fields':[{'name':'id','type':'int'}," + fields + "]}";
        List<String> command = new ArrayList<>(List.of(
                "dataset", "create", name, "--key", "id", "--partitions", "2", "--schema", schema.replace('\'', '"')));
        command.addAll(List.of(options));
        tarn.cluster.tarn(command.toArray(String[]::new));
    }

    private static List<String> on(String key, List<String> commands) {
        return commands.stream()
                .map(command -> command.strip().replaceFirst("\\w+", "$0 " + key))
                .toList();
    }

    private static List<String> pipeline(Jedis redis, List<String> commands) {
        for (String command : commands) {
            String[] words = command.replace('\'', '"').split(" ", -1);
            redis.getConnection()
                    .sendCommand(Protocol.Command.valueOf(words[0]), Arrays.copyOfRange(words, 1, words.length));
        }
        return redis.getConnection().getMany(commands.size()).stream()
                .map(reply -> reply instanceof byte[] text ? new String(text, UTF_8) : reply.toString())
                .toList();
    }

    private static Jedis connect(String region) {
        return new Jedis("127.0.0.1", tarn.redisPort(region), 60_000);
    }
}
