package dev.tarn.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RedisAnswersTest {
    @AutoClose
    private final TestGateway gateway = new TestGateway();

    @Test
    void clearingAFieldLeavesADeletedKeyDeleted() throws IOException {
        gateway.datasets.putDataset("d", "{'name':'name','type':['null','string'],'default':null}");
        assertThat(gateway.redis("HSET d:1 name ann\n")).isEqualTo(":1");
        gateway.datasets.setLagging(true);
        assertThat(gateway.redis("DEL d:1\n")).isEqualTo(":1");

        gateway.redis("HDEL d:1 name\n");

        gateway.datasets.setLagging(false);
        assertThat(gateway.redis("GET d:1\n")).as("the deleted key").isEqualTo("$-1");
    }

    @Test
    void countsShowOtherConnectionsWritesThoughReplicasLag() throws IOException {
        gateway.datasets.setLagging(true);
        assertThat(gateway.redis("DEL members:1 members:2\n")).isEqualTo(":0");
        assertThat(gateway.redis("HSET members:1 connections 1\n")).isEqualTo(":1");
        assertThat(gateway.redis("HSET members:1 connections 2 name ann\n")).isEqualTo(":1");
        assertThat(gateway.redis("HDEL members:1 name name\n")).isEqualTo(":1");
        assertThat(gateway.redis("HDEL members:1 name\n")).isEqualTo(":0");
        assertThat(gateway.redis("UNLINK members:1 members:2 members:1\n")).isEqualTo(":1");
    }

    @Test
    void aPipelineCountsItsOwnWritesInOneWatch() throws IOException {
        assertThat(gateway.redis("""
                        HSET members:1 connections 1
                        HSET members:1 connections 2 name ann
                        HSET members:x name bad
                        HSET members:1 embedding bad
                        HSET members:1 embedding [1]
                        SET members:1 '{"connections": 3}'
                        HSET members:1 connections 4 name bob
                        DEL members:1
                        DEL members:1
                        HMSET members:1 connections 5
                        DEL members:1
                        """)).matches(":1 :1 -ERR .* -ERR .* :1 \\+OK :1 :1 :0 \\+OK :1");
        assertThat(gateway.datasets.watches).hasValue(1);
    }

    @Test
    void valuesThatAreTooLargeToReadAreCounted() throws IOException {
        gateway.redis("MSET blobs:big " + "x".repeat(200) + " blobs:small x\n");
        gateway.datasets.maxValueBytes = 100;
        assertThat(gateway.redis("DEL blobs:none blobs:big blobs:small\n")).isEqualTo(":2");
    }

    @Test
    void theFieldsOfARowThatIsTooLargeToReadCanBeCleared() throws IOException {
        String field = "{'name':'%s','type':['null','string'],'default':null}";
        gateway.datasets.putDataset(
                "d",
                String.join(
                        ",",
                        field.formatted("big"),
                        field.formatted("small"),
                        field.formatted("unset"),
                        field.formatted("kept")));
        gateway.redis("HSET d:1 big " + "x".repeat(200) + " small a kept b\n");
        gateway.datasets.maxValueBytes = 100;

        assertThat(gateway.redis("HDEL d:1 small unset unknown\n")).isEqualTo(":1");
        assertThat(gateway.redis("HDEL d:1 big small\n")).isEqualTo(":1");
        assertThat(gateway.redis("HLEN d:1\n")).isEqualTo(":1");
    }

    @ParameterizedTest
    @CsvSource({"added, :1", "old added, :2"})
    void aFieldThatTheGatewayHasNotHeardOfYetIsCleared(String names, String count) throws IOException {
        String old = "{'name':'old','type':['null','int'],'default':null}";
        String both = old + ",{'name':'added','type':['null','int'],'default':null}";
        gateway.datasets.putDataset("d", old);
        gateway.redis("HSET d:1 old 1\n");
        gateway.datasets.setLagging(true);
        gateway.datasets.putDataset("d", old, both);
        gateway.redis("HSET d:1 added 7\n");
        gateway.datasets.putDataset("d", old);
        gateway.datasets.unheardChange = () -> {
            gateway.datasets.putDataset("d", old, both);
            gateway.datasets.setLagging(false);
        };

        String reply = gateway.redis("HDEL d:1 " + names + "\n");

        gateway.datasets.unheardChange.run();
        assertThat(gateway.redis("HGET d:1 added\n")).isEqualTo("$-1");
        assertThat(reply).isEqualTo(count);
    }

    @ParameterizedTest
    @CsvSource({"abcd, YWJjZA==", "not-base64, bm90LWJhc2U2NA==", "[1], WzFd"})
    void bytesInAUnionAreAsTheyAre(String sent, String base64) throws IOException {
        gateway.datasets.putDataset("d", "{'name':'v','type':['null','bytes','long'],'default':null}");
        assertThat(gateway.redis("HSET d:1 v " + sent + "\nHGET d:1 v\nGET d:1\n"))
                .startsWith(":1 $" + sent.length() + " " + sent + " ")
                .contains('"' + base64 + '"');
        assertThat(gateway.redis("HSET d:1 v 1234\nGET d:1\n")).contains("\"v\":1234");
    }

    @Test
    void aRemovedFieldIsNilAsItIsLeftOutOfTheHash() throws IOException {
        String kept = "{'name':'n','type':['null','int'],'default':null}";
        gateway.datasets.putDataset("d", kept + ",{'name':'gone','type':['null','int'],'default':null}", kept);
        assertThat(gateway.redis("HSET d:1 n 1 gone 2\nHMGET d:1 n gone\nHEXISTS d:1 gone\nHDEL d:1 gone\n"))
                .isEqualTo(":2 *2 $1 1 $-1 :0 :0");
    }

    @ParameterizedTest
    @CsvSource({"gone other, :0", "gone n other id, :1"})
    void butHdelClearsItForWhenItComesBack(String names, String count) throws IOException {
        String kept = "{'name':'n','type':['null','int'],'default':null}";
        String gone = kept + ",{'name':'gone','type':['null','int'],'default':null}";
        String other = kept + ",{'name':'other','type':['null','int'],'default':null}";
        gateway.datasets.putDataset("d", gone, other, kept);
        assertThat(gateway.redis("HMSET d:1 n 1 gone 2\nHMSET d:1 other 3\nHDEL d:1 " + names + "\n"))
                .isEqualTo("+OK +OK " + count);

        gateway.datasets.putDataset("d", gone, other, kept, gone + other.substring(kept.length()));
        assertThat(gateway.redis("HMGET d:1 gone other\n")).isEqualTo("*2 $-1 $-1");
    }

    @Test
    void aTransactionWithAScoreReadsOneVersion() throws IOException {
        assertThat(gateway.redis("HSET members:1 connections 4 embedding [1,2]\n"))
                .isEqualTo(":2");
        AtomicInteger gets = new AtomicInteger();
        gateway.datasets.version = () -> gets.getAndIncrement() == 0 ? 2 : 3;

        String reply = gateway.redis("MULTI\nTARN.SCORE embedding dot [1,1] members:1\nTARN.MGET members:1\nEXEC\n");

        List<String> versions = Pattern.compile("version :\\d+")
                .matcher(reply)
                .results()
                .map(MatchResult::group)
                .toList();
        assertThat(versions).hasSize(2);
        assertThat(versions).as("the transaction's versions").containsOnly(versions.getFirst());
    }

    @ParameterizedTest
    @CsvSource({"HGET, $3 ann", "HDEL, :1"})
    void aRenamedFieldKeepsItsOldName(String verb, String reply) throws IOException {
        gateway.datasets.putDataset(
                "d",
                "{'name':'name','type':['null','string'],'default':null}",
                "{'name':'title','aliases':['name'],'type':['null','string'],'default':null}");
        assertThat(gateway.redis("HSET d:1 name ann\nHGET d:1 title\n")).isEqualTo(":1 $3 ann");

        assertThat(gateway.redis(verb + " d:1 name\n")).as("by the old name").isEqualTo(reply);
    }
}
