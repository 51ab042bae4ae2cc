package dev.tarn.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.Dataset;
import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RedisReadsTest {
    @AutoClose
    private final TestGateway gateway = new TestGateway();

    @BeforeEach
    void write() throws IOException {
        gateway.redis("SET blobs:k foobar\nHSET members:1 connections 42 name ann\n");
    }

    /** The replies are those of Valkey 9.1. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            STRLEN blobs:k | :6
            STRLEN blobs:none | :0
            GETRANGE blobs:k 1 -2 | $4 ooba
            SUBSTR blobs:k -100 100 | $6 foobar
            GETRANGE blobs:k -50 -60 | $0
            GETRANGE blobs:k 01 2 | -ERR value is not an integer or out of range
            GETBIT blobs:k 1 | :1
            GETBIT blobs:k 4294967296 | -ERR bit offset is not an integer or out of range
            BITCOUNT blobs:k | :26
            BITCOUNT blobs:k 1 1 | :6
            BITCOUNT blobs:k 5 30 BIT | :17
            BITPOS blobs:k 1 2 | :17
            BITPOS blobs:k 0 1 2 BIT | :-1
            BITPOS blobs:none 0 | :0
            BITFIELD_RO blobs:k GET i5 1 GET u16 #2 GET u8 44 | *3 :-7 :24946 :32
            HSTRLEN members:1 connections | :2
            HSTRLEN members:1 embedding | :0
            HSCAN members:1 0 | *2 $1 0 *4 $11 connections $2 42 $4 name $3 ann
            HSCAN members:1 0 MATCH *n[^n]m? COUNT 1 | *2 $1 0 *2 $4 name $3 ann
            HSCAN members:1 0 MATCH *n*[r-t] NOVALUES | *2 $1 0 *1 $11 connections
            HSCAN members:2 0 | *2 $1 0 *0
            HSCAN members:1 x | -ERR invalid cursor
            HRANDFIELD members:2 | $-1
            HRANDFIELD members:2 -3 | *0
            HTTL members:1 FIELDS 2 name embedding | *2 :-1 :-2
            HTTL members:1 FIELDS 2 name | -ERR syntax error
            HGET blobs:k name | -WRONGTYPE Operation against a key holding the wrong kind of value
            HDEL blobs:k name | -WRONGTYPE Operation against a key holding the wrong kind of value
            HGETALL blobs:none | *0
            TTL members:1 | :-1
            PEXPIRETIME members:2 | :-2
            TOUCH blobs:k blobs:none members:1 | :2
            STRLEN | -ERR wrong number of arguments for 'strlen' command
            """)
    void answersAsValkeyDoes(String command, String reply) throws IOException {
        assertThat(gateway.redis(command + "\n")).isEqualTo(reply);
    }

    @Test
    void randomFieldsRepeatOnlyForANegativeCount() throws IOException {
        assertThat(gateway.redis("HRANDFIELD members:1 5\n"))
                .isIn("*2 $11 connections $4 name", "*2 $4 name $11 connections");
        String pair = "(\\$11 connections \\$2 42|\\$4 name \\$3 ann)";
        assertThat(gateway.redis("HRANDFIELD members:1 -3 WITHVALUES\n")).matches("\\*6( " + pair + "){3}");
        assertThat(gateway.redis("HELLO 3\nHRANDFIELD members:1 -3 WITHVALUES\n"))
                .matches(".* \\*3( \\*2 " + pair + "){3}");
        assertThat(gateway.redis("HRANDFIELD members:1 -9223372036854775808\n"))
                .startsWith("-ERR value is out of range");
    }

    @Test
    void aRecordsStringIsItsJson() throws IOException {
        assertThat(gateway.redis("GETRANGE members:1 0 -1\n")).isEqualTo(gateway.redis("GET members:1\n"));
    }

    @Test
    void anUnknownTimeToLiveIsNotReportedAsNone() throws IOException {
        Dataset.Builder expiring = gateway.datasets.known("blobs").toBuilder();
        expiring.getSpecBuilder().setTtlMs(1000);
        gateway.datasets.put("blobs", expiring.build());
        assertThat(gateway.redis("TTL blobs:k\nTTL blobs:none\n")).matches("-ERR .*time to live.* :-2");
    }
}
