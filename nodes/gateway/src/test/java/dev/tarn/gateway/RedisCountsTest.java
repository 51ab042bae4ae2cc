package dev.tarn.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tarn.client.Write;
import dev.tarn.client.WriteRecords;
import dev.tarn.gateway.connection.ReplyRoom;
import dev.tarn.gateway.datasets.SessionTable;
import dev.tarn.gateway.redis.RedisKey;
import dev.tarn.gateway.redis.RedisRows;
import dev.tarn.gateway.redis.RedisSessions;
import dev.tarn.gateway.redis.RivalLine;
import dev.tarn.gateway.redis.RivalWrite;
import dev.tarn.known.KnownBug;
import dev.tarn.proto.StreamRecord;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RedisCountsTest {
    @AutoClose
    private final TestGateway gateway = new TestGateway();

    @Test
    void aRowThatAPipelineStartsHasItsDefaults() throws IOException {
        gateway.datasets.putDataset(
                "d", "{'name':'a','type':'long','default':0},{'name':'b','type':'long','default':0}");
        assertThat(gateway.redis("HSET d:1 a 5\nHSET d:1 b 5\n")).isEqualTo(":1 :0");
    }

    @Test
    void aFieldThatAPipelineSetsToNullIsNewAgain() throws IOException {
        gateway.datasets.putDataset("d", "{'name':'a','type':['null','long'],'default':null}");
        assertThat(gateway.redis("HSET d:1 a null\nHSET d:1 a 1\n")).isEqualTo(":1 :1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"DEL members:1", "HDEL members:1 name", "HSET members:1 embedding [1]"})
    void ofTwoConnectionsThatMakeOneChangeOnlyOneCountsIt(String command) throws IOException {
        assertThat(atOnce(command, gateway, gateway)).containsExactlyInAnyOrder(":0", ":1");
    }

    @Test
    void norDoManyPipelinesThatKeepMeetingAtKeys() throws Exception {
        int connections = 12;
        // Each two share a key of their own, so every winner has all the rest read again.
        List<String> pipelines = IntStream.range(0, connections)
                .mapToObj(one -> IntStream.range(0, connections)
                        .filter(other -> other != one)
                        .mapToObj(other -> "DEL blobs:" + Math.min(one, other) + "-" + Math.max(one, other) + "\n")
                        .collect(Collectors.joining()))
                .toList();
        gateway.redis(String.join("", pipelines).replace("DEL", "SET").replace("\n", " v\n"));
        gateway.datasets.readMs = 100;
        try (ExecutorService callers = Executors.newCachedThreadPool()) {
            List<Future<String>> answers = callers.invokeAll(pipelines.stream()
                    .<Callable<String>>map(pipeline -> () -> gateway.redis(pipeline))
                    .toList());
            int counted = 0;
            for (Future<String> answer : answers) {
                counted += Collections.frequency(List.of(answer.get().split(" ")), ":1");
            }
            assertThat(counted).isEqualTo(connections * (connections - 1) / 2);
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "DEL members:2 | HMSET members:2 connections 1 | :1",
                "HSET members:1 name Bo | SET members:1 {\"connections\":2} | :1",
                "HSET members:1 embedding [2] | HMSET members:1 embedding [1] | :0",
                "HDEL members:1 embedding | HMSET members:1 embedding [1] | :1"
            })
    void aCountHasAWriteThatCameAfterItsRead(String command, String between, String count) throws Exception {
        assertThat(answer(
                        command,
                        () -> assertThat(gateway.redis(TestGateway.command(between.split(" "))))
                                .isEqualTo("+OK")))
                .isEqualTo(count);
    }

    @ParameterizedTest
    @CsvSource({"1, '-OUTCOME_UNKNOWN The write is saved, but'", "2, :0"})
    void aCountThatDependsOnWhetherAWriteWasARepeatIsNotGuessed(String key, String reply) throws Exception {
        gateway.redis("SET blobs:1 v\n");
        StreamRecord repeat =
                WriteRecords.of(Write.delete(key.getBytes(ISO_8859_1)).withId("again"));
        assertThat(answer("DEL blobs:" + key, () -> gateway.datasets.log("blobs", repeat)))
                .startsWith(reply);
    }

    @ParameterizedTest
    @CsvSource({
        "HDEL d:1 a, HDEL d:1 a;HMSET d:1 must 1, :1",
        "DEL d:1, HMSET d:1 a 1, :1",
        "DEL d:1, HMSET d:1 a 1;HMSET d:1 must 1, :1"
    })
    void aCountHasTheWritesThatCameJustBeforeItsRead(String command, String before, String count) throws IOException {
        gateway.datasets.putDataset(
                "d", "{'name':'must','type':'long'},{'name':'a','type':['long','null'],'default':7}");
        CompletableFuture<Void> held = new CompletableFuture<>();
        gateway.datasets.reaching = held;
        try (Socket socket = TestGateway.send(gateway.redisPort, command + "\n")) {
            await().until(() -> held.getNumberOfDependents() > 0);
            gateway.datasets.reaching = CompletableFuture.completedFuture(null);
            assertThat(gateway.redis(before.replace(';', '\n') + "\n")).endsWith("+OK");
            held.complete(null);
            assertThat(count(socket)).isEqualTo(count);
        }
    }

    @Test
    @KnownBug(value = "H1386", failsWith = "but its count isn't known")
    void aCountIsToldAfterAWriteWithAnId() throws Exception {
        String delete = TestGateway.post("members/write", "{'writes':[{'key':1,'delete':true,'id':'first'}]}");
        assertThat(answer(
                        "DEL members:1", () -> assertThat(gateway.http(delete)).contains("'saved':1")))
                .isEqualTo(":0");
    }

    private String answer(String command, Callable<?> afterItsRead) throws Exception {
        assertThat(gateway.redis("HMSET members:1 connections 1 name Ann\n")).isEqualTo("+OK");
        gateway.datasets.answering = new CompletableFuture<>();
        try (Socket socket = TestGateway.send(gateway.redisPort, command + "\n")) {
            await().until(() -> gateway.datasets.batchSizes.size() == 1);
            afterItsRead.call();
            gateway.datasets.answering.complete(null);
            return new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1)).readLine();
        }
    }

    @Test
    void soItIsAtTwoGateways() throws IOException {
        try (TestGateway other = new TestGateway(gateway.datasets)) {
            assertThat(atOnce("DEL members:1", gateway, other))
                    .as("the counts at two gateways")
                    .containsExactlyInAnyOrder(":0", ":1");
        }
    }

    /** Both have read the row before either writes. */
    private List<String> atOnce(String command, TestGateway first, TestGateway second) throws IOException {
        assertThat(gateway.redis("HMSET members:1 connections 1 name Ann\n")).isEqualTo("+OK");
        gateway.datasets.answering = new CompletableFuture<>();
        try (Socket one = TestGateway.send(first.redisPort, command + "\n");
                Socket other = TestGateway.send(second.redisPort, command + "\n")) {
            await().until(() -> gateway.datasets.batchSizes.size() == 2);
            gateway.datasets.answering.complete(null);
            return List.of(count(one), count(other));
        }
    }

    private static String count(Socket socket) throws IOException {
        return new String(socket.getInputStream().readNBytes(2), ISO_8859_1);
    }

    @Test
    void aRunKeepsOfEachRowOnlyTheFieldsThatItCountsThere() {
        gateway.datasets.putDataset(
                "d", "{'name':'a','type':'long','default':0},{'name':'b','type':'long','default':0}");
        RedisKey one = new RedisKey("d", new byte[] {'1'});
        RedisKey other = new RedisKey("d", new byte[] {'2'});
        ReplyRoom room = new ReplyRoom(
                gateway.listeners.resources.replies.open(() -> 0, () -> {}), Runnable::run, Runnable::run);
        RedisSessions sessions = new RedisSessions(gateway.datasets, () -> new SessionTable(gateway.datasets));
        RedisRows rows = new RedisRows.Source(gateway.datasets, gateway.datasets, sessions, room, Runnable::run)
                .read("d", Map.of(one, List.of("a"), other, List.of("b")))
                .join();

        assertThat(rows.set(one, Map.of("a", 1L))).isOne();

        assertThat(rows.count(one, List.of("a", "b")))
                .as("the fields that are kept")
                .isOne();
    }

    @Test
    void theRivalsOfABusyKeyAreJoined() {
        RivalLine line = new RivalLine();
        line.expectOwn(10_000);
        for (int i = 0; i < 20_000; i++) {
            line.add(new RivalWrite(i, RivalWrite.Kind.UPDATE, Map.of("f" + i % 2, i != 9_999), true));
        }
        assertThat(line.writes).extracting(RivalWrite::fields).containsExactly(Map.of("f0", true, "f1", false));
    }
}
