package dev.tarn.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** How a gateway asks for counts. RedisCountsIT has what real replicas answer. */
class RedisCountsTest {
    @AutoClose
    private final TestGateway gateway = new TestGateway();

    @Test
    void eachCommandOfARunGetsItsOwnCounts() throws IOException {
        assertThat(gateway.redis("""
                        MSET blobs:a 1 blobs:b 1
                        HSET members:1 connections 1 name Ann
                        DEL blobs:none blobs:a blobs:a blobs:b
                        DEL members:1 members:bad
                        HSET members:1 name Bo embedding [1]
                        DEL none:1
                        DEL members:2 members:1
                        """)).matches("\\+OK :2 :2 -ERR .* :1 -NOT_FOUND .* :1");
        assertThat(gateway.datasets.watches).hasValue(2);
    }

    @Test
    void plainWritesWatchNothing() throws IOException {
        assertThat(gateway.redis("SET blobs:a 1\nMSET blobs:a 1 blobs:b 1\nHMSET members:1 connections 1\n"))
                .isEqualTo("+OK +OK +OK");
        assertThat(gateway.datasets.watches).hasValue(0);
    }

    @Test
    void aCountThatNoReplicaGivesIsNotGuessed() throws IOException {
        gateway.datasets.counting =
                CompletableFuture.failedFuture(new TarnException(ErrorCode.UNAVAILABLE, "All are gone"));
        assertThat(gateway.redis("HSET members:1 connections 1\nSET blobs:a 1\nHGET members:1 connections\n"))
                .isEqualTo("-OUTCOME_UNKNOWN The write is saved, but its count isn't known. All are gone +OK $1 1");
    }

    @Test
    void everyWatchIsEndedThoughNothingIsSaved() throws IOException {
        assertThat(gateway.redis("""
                        HSET members:1 connections many
                        HDEL members:1 unknown
                        HDEL members:1 connections
                        HDEL members:bad name
                        HDEL blobs:a name
                        """)).matches("-ERR .* :0 -ERR .* -ERR .* :0");
        assertThat(gateway.datasets.watches).hasValue(5);
        assertThat(gateway.datasets.openWatches).hasValue(0);
    }
}
