package dev.tarn.gateway;

import static dev.tarn.gateway.TestGateway.command;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.Session;
import dev.tarn.gateway.redis.RedisCluster;
import dev.tarn.known.KnownBug;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RedisTest {
    @AutoClose
    private final TestGateway gateway = new TestGateway();

    @Test
    void clusterClientsLearnOfTheOtherGatewaysAndOfTrouble() throws IOException {
        gateway.otherGateways.add(new RedisCluster.Node("west.test", 7001));
        assertThat(gateway.redis("CLUSTER SLOTS\n"))
                .containsSubsequence("*1 *4 :0 :16383", "gateway.test", "west.test :7001");
        assertThat(gateway.redis("CLUSTER SHARDS\n"))
                .containsSubsequence("gateway.test", "master", "west.test", "replica");

        gateway.reachesAServer = false;
        assertThat(gateway.redis("CLUSTER INFO\n")).contains("cluster_state:fail");
    }

    /** Lettuce learns the cluster from this reply alone. */
    @Test
    @KnownBug(value = "H1968", failsWith = "the gateways that Lettuce learns of")
    void theListOfNodesNamesTheOtherGateways() throws IOException {
        gateway.otherGateways.add(new RedisCluster.Node("west.test", 7001));
        assertThat(gateway.redis("CLUSTER NODES\n"))
                .as("the gateways that Lettuce learns of")
                .contains("west.test:7001");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SLOTS", "SHARDS", "NODES"})
    void clusterClientsAreSentToTheirOwnPort(String question) throws IOException {
        assertThat(gateway.redis("CLUSTER " + question + "\n"))
                .contains(":" + gateway.clusterPort)
                .doesNotContain(":" + gateway.redisPort);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "GET %s",
                "MGET {tarn}blobs:b %s",
                "EXISTS %s",
                "TARN.MGET %s",
                "SET %s 1",
                "MSET {tarn}blobs:b 1 %s 1",
                "UNLINK %s",
                "MULTI\nSET %s 1\nEXEC"
            })
    void thatPortTakesOnlyKeysWithTarnsTag(String command) throws IOException {
        gateway.redis("MSET blobs:a 0 blobs:b 0\n");
        for (String key : List.of("blobs:a", "{blobs}:a", "{other}blobs:a", "blobs:{tarn}a", "b")) {
            assertThat(TestGateway.exchange(gateway.clusterPort, command.formatted(key) + "\n"))
                    .contains("-ERR In cluster mode, write each key as {tarn}DATASET:KEY");
        }
        assertThat(gateway.redis("MGET blobs:a blobs:b\n")).isEqualTo("*2 $1 0 $1 0");
        assertThat(TestGateway.exchange(gateway.clusterPort, command.formatted("{tarn}blobs:a") + "\n"))
                .doesNotContain("-E");
    }

    @Test
    void aPlainClientIsNotTakenForAClusterClientAtItsAddress() throws IOException {
        String lettuce = "CLIENT SETINFO lib-name Lettuce\n";
        gateway.redis(lettuce + "CLUSTER NODES\n");
        assertThat(gateway.redis(lettuce + "MGET blobs:a\n")).isEqualTo("+OK *1 $-1");
    }

    @Test
    void aDatasetsNameMayBeAHashTag() throws IOException {
        assertThat(gateway.redis("MSET {blobs}:a 1 {blobs}:b 2\nMGET blobs:a {blobs}:b\n"))
                .isEqualTo("+OK *2 $1 1 $1 2");
    }

    @Test
    void severalDatasetsMayShareAHashTag() throws IOException {
        assertThat(gateway.redis("SET {all}blobs:a 1\nMGET {all}blobs:a {all}members:1\n"))
                .isEqualTo("+OK *2 $1 1 $-1");
    }

    @Test
    void aHashTagMayHaveAColon() throws IOException {
        assertThat(gateway.redis("SET {user:1}blobs:a:} 1\nGET blobs:a:}\n")).isEqualTo("+OK $1 1");
        assertThat(gateway.redis("GET {user:1}blobs\n")).startsWith("-ERR A key must be");
    }

    @Test
    void hashesAreFields() throws IOException {
        assertThat(gateway.redis("""
                        SET members:1 '{"connections": 3}'
                        HSET members:1 name "a \\"b\\"" connections 4
                        HMGET members:1 name embedding unknown
                        hgetall members:1
                        EXISTS members:1 members:2 members:1
                        DEL members:1
                        GET members:1
                        """))
                .isEqualTo("+OK :1 *3 $5 a \"b\" $-1 $-1 *4 $11 connections $1 4 $4 name $5 a \"b\" :2 :1 $-1");
    }

    @Test
    void resp3HasItsOwnNullsMapsAndNumbers() throws IOException {
        assertThat(gateway.redis("""
                        HELLO 4
                        HELLO 3 SETNAME me
                        HSET members:1 connections 4 embedding [1,2]
                        GET members:2
                        TARN.SCORE embedding dot [1,1] members:1 members:2
                        """))
                .startsWith("-NOPROTO")
                .containsSubsequence("%7", ":2 _ %4 $7 version :2 $6 lag_ms :40 $7 session")
                .endsWith("scores *2 ,3.0 _");
    }

    @Test
    void theLagOfPlainReadsCanBeAskedFor() throws IOException {
        assertThat(gateway.redis("TARN.LAG\nGET blobs:k\nHGET members:1 name\nTARN.LAG\nTARN.LAG\n"))
                .isEqualTo("$-1 $-1 $-1 :40 $-1");
    }

    @Test
    void opaqueBytesPassUnchanged() throws IOException {
        String key = "blobs:\u00ff:\u0000";
        assertThat(gateway.redis(command("SET", key, "\u00fe\n") + command("MGET", key, "members:1")))
                .isEqualTo("+OK *2 $2 \u00fe\n $-1");
    }

    @Test
    void inlineCommandsHaveTheEscapesOfRedis() throws IOException {
        assertThat(gateway.redis("SET blobs:k \"\\xfe\\t$\\\\n\\xz\"\nGET blobs:k\n"))
                .isEqualTo("+OK $7 \u00fe\t$\\nxz");
        assertThat(gateway.redis("ECHO 'it\\'s\\n'\n")).isEqualTo("$6 it's\\n");
        assertThat(gateway.redis("ECHO '" + "a".repeat(60_000) + "'\n")).startsWith("$60000 a");
    }

    @Test
    void neighbouringReadsShareABatchButNotTheirErrors() throws IOException {
        assertThat(gateway.redis("GET members:1\r\nMGET members:2 members:1\r\nEXISTS members:3\r\n"))
                .isEqualTo("$-1 *2 $-1 $-1 :0");
        assertThat(gateway.datasets.batchSizes).containsExactly(4);
        assertThat(gateway.redis("GET members:1\nGET members:x\nGET none:1\nGET 1\nGET\nGET members:1\n"))
                .matches("\\$-1 -ERR Field 'id'.* -NOT_FOUND .* -ERR A key must be .* -ERR wrong number .* \\$-1");
    }

    @Test
    void aLongPipelineSeesItsOwnWrites() throws IOException {
        StringBuilder commands = new StringBuilder();
        StringBuilder expected = new StringBuilder();
        for (int n = 100; n < 200; n++) {
            commands.append(command("SET", "blobs:k", "" + n))
                    .append(command("GET", "blobs:k").repeat(30));
            expected.append("+OK ").append(("$3 " + n + " ").repeat(30));
        }
        assertThat(gateway.redis(commands.toString()))
                .isEqualTo(expected.toString().strip());
    }

    @Test
    void whatIsNotSupportedWritesNothing() throws IOException {
        assertThat(gateway.redis("SET blobs:k v NX\nINCR blobs:k\nMSET blobs:k v members:1 {}\nEXEC\nGET blobs:k\n"))
                .containsSubsequence("no options", "unknown command 'INCR'", "one dataset", "EXEC without MULTI")
                .endsWith("$-1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SET blobs:k v\nSET blobs:j v",
                "SET blobs:k v\nGET blobs:k",
                "GET blobs:k\nSET blobs:k v",
                "MSET blobs:k v blobs:j v",
                "INCR blobs:j\nSET blobs:k v"
            })
    void aTransactionThatCouldNotBeAtomicWritesNothing(String commands) throws IOException {
        assertThat(gateway.redis("MULTI\n" + commands + "\nEXEC\nGET blobs:k\n"))
                .matches("\\+OK .*-ERR .* -EXECABORT .* \\$-1");
    }

    @Test
    void aTransactionTakesOneWriteOrAnyReadsInOneBatch() throws IOException {
        assertThat(gateway.redis("MULTI\nHSET members:1 connections 3 name x\nEXEC\nMULTI\nDEL members:1\nDISCARD\n"))
                .isEqualTo("+OK +QUEUED *1 :2 +OK +QUEUED +OK");
        gateway.datasets.batchSizes.clear();
        assertThat(
                        gateway.redis(
                                "MULTI\nHMGET members:1 name unknown\nHGET members:1 connections\nEXISTS members:2\nEXEC\nMULTI\nEXEC\n"))
                .isEqualTo("+OK +QUEUED +QUEUED +QUEUED *3 *2 $1 x $-1 $1 3 :0 +OK *0");
        assertThat(gateway.datasets.batchSizes).containsExactly(3);
    }

    @Test
    void msetSavesAllOrRefusesAll() throws IOException {
        assertThat(gateway.redis("MSET members:1 '{\"connections\":1}' members:2 {}\nEXISTS members:1\n"))
                .matches("-ERR .*connections.* :0");
        assertThat(gateway.redis("MSET blobs:a 1 blobs:b 2\nMGET blobs:a blobs:b\n"))
                .isEqualTo("+OK *2 $1 1 $1 2");
    }

    @Test
    void hdelClearsFieldsAndMakesNoRecord() throws IOException {
        assertThat(gateway.redis("""
                        HSET members:1 connections 3 name x
                        HDEL members:1 name embedding unknown
                        HDEL members:1 connections
                        HGETALL members:1
                        HDEL members:2 name
                        EXISTS members:2
                        """)).matches(":2 :1 -ERR Field 'connections' .* \\*2 \\$11 connections \\$1 3 :0 :0");
    }

    @Test
    void aWebPageCannotPostCommands() throws IOException {
        assertThat(gateway.redis("POST / HTTP/1.1\r\nHost: localhost\r\n\r\nSET blobs:k v\r\n"))
                .contains("not HTTP");
        assertThat(gateway.redis("GET blobs:k\nQUIT\nPING\n")).isEqualTo("$-1 +OK");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "*2147483647\r\n",
                "*1\r\n$2147483647\r\n",
                "*1\r\n$-5\r\n",
                "*1\r\n*1\r\n",
                "*x\r\n",
                "*1\r\n$1\r\nabc\r\n",
                "GET 'a\r\n"
            })
    void aBrokenFrameEndsTheConnectionAfterEarlierReplies(String frame) throws IOException {
        assertThat(gateway.redis("PING\r\n" + frame + "PING\r\n"))
                .matches("\\+PONG -(ERR Protocol error|TOO_LARGE)[^+]*");
    }

    @Test
    void oneValueCannotBeMultipliedPastTheLimit() throws IOException {
        assertThat(gateway.redis(
                        command("SET", "blobs:k", "v".repeat(100_000)) + "MGET" + " blobs:k".repeat(50) + "\nPING\n"))
                .matches("\\+OK -TOO_LARGE .* \\+PONG");
    }

    @Test
    void damagedInputNeverCausesAnInternalError() throws IOException {
        Random random = new Random(9);
        String good = command("HSET", "members:1", "connections", "2") + "HELLO 3 SETNAME 'a'\r\n"
                + command("TARN.SCORE", "embedding", "dot", "[1]", "members:1")
                + command("TARN.SESSION", "members", new Session().token());
        for (int round = 0; round < 500; round++) {
            char[] input = good.toCharArray();
            input[random.nextInt(input.length)] = (char) random.nextInt(256);
            assertThat(gateway.redis(new String(input))).doesNotContain("INTERNAL");
        }
    }

    @Test
    void oneDenialServesAPipelineButNoLaterCommand() throws IOException {
        try (Socket socket = TestGateway.send(gateway.redisPort, "GET new:1\nSET new:1 v\nDEL new:1\n".repeat(20))) {
            BufferedReader replies = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
            assertThat(replies.lines().limit(60)).allMatch(reply -> reply.startsWith("-") && reply.endsWith(" new"));
            assertThat(gateway.datasets.refusals.getAndSet(0)).isLessThan(5);

            socket.getOutputStream().write("GET new:1\n".getBytes(ISO_8859_1));
            assertThat(replies.readLine()).startsWith("-");
            assertThat(gateway.datasets.refusals).hasValue(1);
        }
    }
}
