package dev.tarn.server.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.primitives.Doubles;
import dev.tarn.proto.DatasetTraffic;
import dev.tarn.protocol.LatencyBuckets;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.get.RequestCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DatasetReadsTest {
    private static final int KEYS_PER_WINDOW = 200_000;

    private final DatasetReads reads = new DatasetReads();
    private final RequestCodec request = new RequestCodec();
    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(ints = {1, 20, 2_000})
    void ratesAreExactAndAKeyWithATenthOfTheReadsIsFoundAtAnyBatchSize(int batch) {
        reads.traffic(1, 0);
        for (int window = 1; window <= 3; window++) {
            String hot = "hot" + window;
            for (int sent = 0; sent < KEYS_PER_WINDOW / batch; sent++) {
                record(batch, hot, sent % 20 == 0 ? 3_000_000 : 50_000);
            }
            DatasetTraffic traffic = reads.traffic(1, 5_000L * window);

            assertThat(traffic.getKeysPerSecond()).isEqualTo(40_000);
            double[] requests =
                    Arrays.copyOf(Doubles.toArray(traffic.getRequestsPerSecondList()), LatencyBuckets.COUNT);
            assertThat(Arrays.stream(requests).sum()).isEqualTo(40_000.0 / batch);
            assertThat(LatencyBuckets.percentileMicros(requests, 0.5)).isBetween(32L, 66L);
            assertThat(LatencyBuckets.percentileMicros(requests, 0.99)).isBetween(2_000L, 4_200L);
            assertThat(traffic.getHotKeysList()).singleElement().satisfies(key -> {
                assertThat(key.getKey().toStringUtf8()).isEqualTo(hot);
                assertThat(key.getPerSecond()).isCloseTo(4_000, withinPercentage(30));
            });
        }
        assertThat(reads.traffic(1, 20_000).getHotKeysList()).isEmpty();
    }

    private void record(int batch, String hot, long nanos) {
        byte[][] keys = new byte[batch][];
        Arrays.setAll(keys, _ -> (random.nextInt(10) == 0 ? hot : "k" + random.nextInt()).getBytes(UTF_8));
        ByteBuf encoded = Unpooled.buffer();
        RequestCodec.write(new GetRequest(1, 1, keys, new long[batch], 0, null), encoded);
        request.read(encoded);
        reads.record(request, 100, nanos, random.nextLong());
    }
}
