package dev.tarn.client.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.client.Session;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class SessionTokenTest {
    private final Random random = new Random(7);

    private static long[] dense(SessionToken token) {
        return IntStream.range(0, token.positions().end())
                .mapToLong(token.positions()::get)
                .toArray();
    }

    private SessionToken randomToken() {
        long[] positions = random.longs(random.nextInt(300))
                .map(bits -> bits < 0 ? 0 : bits >>> random.nextInt(63))
                .toArray();
        return new SessionToken(
                random.nextLong() | 1, random.nextInt(1000), Math.max(0, random.nextLong()), Positions.of(positions));
    }

    private static String encode(byte[] bytes) {
        return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    }

    private static String withValidChecksum(byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, bytes.length - 4);
        return encode(ByteBuffer.wrap(bytes)
                .putInt(bytes.length - 4, (int) crc.getValue())
                .array());
    }

    @Test
    void roundTrips() {
        for (int i = 0; i < 2000; i++) {
            SessionToken token = randomToken();
            SessionToken parsed = SessionToken.parse(token.encode());
            assertThat(token.encode()).matches("[A-Za-z0-9_-]+");
            assertThat(parsed.datasetId()).isEqualTo(token.datasetId());
            assertThat(parsed.horizonFloor()).isEqualTo(token.horizonFloor());
            assertThat(parsed.versionFloor()).isEqualTo(token.versionFloor());
            assertThat(dense(parsed)).isEqualTo(dense(token));
        }
        assertThat(Session.fromToken(new Session().token()).token()).hasSize(19);
    }

    @Test
    void theLargestSessionFitsTheLimit() {
        long[] positions = new long[Limits.PARTITIONS];
        Arrays.fill(positions, Long.MAX_VALUE);
        assertThat(dense(SessionToken.parse(
                        new SessionToken(-1, Long.MAX_VALUE, Long.MAX_VALUE, Positions.of(positions)).encode())))
                .isEqualTo(positions);
    }

    @Test
    void refusesDamage() {
        for (int i = 0; i < 2000; i++) {
            String text = randomToken().encode();
            byte[] bytes = Base64.getUrlDecoder().decode(text);
            bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(8));
            for (String damaged :
                    new String[] {encode(bytes), text.substring(0, random.nextInt(text.length())), text + "é"}) {
                assertThatThrownBy(() -> Session.fromToken(damaged))
                        .isInstanceOf(TarnException.class)
                        .hasMessageContaining("malformed");
            }
        }
    }

    @Test
    void aForgeryIsRefusedOrIsWithinBounds() {
        for (int i = 0; i < 20_000; i++) {
            byte[] bytes = Base64.getUrlDecoder().decode(randomToken().encode());
            random.ints(3, 0, bytes.length).forEach(index -> bytes[index] = (byte) random.nextInt());
            try {
                SessionToken token = SessionToken.parse(withValidChecksum(bytes));
                assertThat(token.versionFloor()).isNotNegative();
                assertThat(token.horizonFloor()).isNotNegative();
                assertThat(token.positions().end()).isLessThanOrEqualTo(Limits.PARTITIONS);
                assertThat(Arrays.stream(dense(token)).min().orElse(0)).isNotNegative();
            } catch (TarnException e) {
                assertThat(e.code()).isEqualTo(ErrorCode.INVALID);
            }
        }
    }

    @Test
    void refusesOneThatTheSecondReleaseShortened() {
        byte[] bytes = {2, 2, 0, 0, 0, 0, 0, 0, 0, 1, 7, 0, 0, 0, 0};
        assertThatThrownBy(() -> Session.fromToken(withValidChecksum(bytes)))
                .hasMessageContaining("Start a new session");
    }

    @Test
    void namesAnUnknownFormat() {
        byte[] bytes = Base64.getUrlDecoder().decode(randomToken().encode());
        bytes[0] = 4;
        assertThatThrownBy(() -> Session.fromToken(withValidChecksum(bytes))).hasMessageContaining("format 4");
    }
}
