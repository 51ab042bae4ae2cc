package dev.tarn.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a busy replica shows of its latest writes, and when it confirms a value in place of sending it. */
class ShownAndHeldTest {
    private static final String KEY = Rig.keys(1).getFirst();
    private static final String CONFIRMED = "confirmed";

    @TempDir
    Path dir;

    private Rig rig;

    private void start(DatasetSpec.Builder spec) {
        rig = new Rig(dir, spec);
        rig.pushVersion(1, List.of(Map.entry(KEY, "pushed".getBytes(UTF_8))), "a", "b", "c");
    }

    @AfterEach
    void stop() {
        rig.close();
    }

    private GetReply get(long minPosition, long... held) {
        byte[][] keys = {KEY.getBytes(UTF_8)};
        GetRequest request = new GetRequest(
                Rig.DATASET, 1, keys, new long[] {minPosition}, 0, null, true, GetRequest.NO_TIMEOUT, 0, false, held);
        return rig.await(rig.server("b").serveTogether(List.of(request)).getFirst());
    }

    private String text(long minPosition, long... held) {
        GetReply reply = get(minPosition, held);
        if (reply.outcomes()[0] == GetReply.Outcome.UNCHANGED) {
            return CONFIRMED;
        }
        byte[] value = reply.values()[0];
        return value == null ? null : new String(value, UTF_8);
    }

    /** Reads all the time, until the replica has the position. */
    private void readUntil(long position) {
        while (get(position).outcomes()[0] == GetReply.Outcome.BEHIND) {
            rig.loop.runFor(1);
        }
    }

    @Test
    void aWriteIsShownLateUnlessASessionAsksForIt() {
        start(DatasetSpec.newBuilder());
        text(0);
        rig.put(KEY, "first");
        long first = rig.logEnd();
        rig.put(KEY, "second");
        long savedMs = rig.loop.nowMs();
        readUntil(rig.logEnd());
        long arrivedMs = rig.loop.nowMs();

        assertThat(text(first)).isEqualTo("first");
        assertThat(get(first).positions()).containsExactly(first);
        while (!text(0).equals("second")) {
            assertThat(text(0)).isIn("pushed", "first");
            assertThat(get(0).lagMs()).isGreaterThanOrEqualTo(rig.loop.nowMs() - savedMs);
            rig.loop.runFor(1);
        }
        assertThat(rig.loop.nowMs() - arrivedMs).isBetween(100L, 200L);
    }

    @Test
    void aReplicaThatIsSeldomReadShowsAllAtOnce() {
        start(DatasetSpec.newBuilder());
        text(0);
        rig.loop.runFor(1000);
        rig.put(KEY, "written");
        while (rig.server("b").replica().getPosition() < rig.logEnd()) {
            rig.loop.runFor(1);
        }
        assertThat(text(0)).isEqualTo("written");
    }

    @Test
    void aHeldValueIsConfirmedUntilItsKeyIsWritten() {
        start(DatasetSpec.newBuilder());
        assertThat(text(0, 0)).isEqualTo(CONFIRMED);

        rig.put(KEY, "written");
        long written = rig.logEnd();
        readUntil(written);
        assertThat(text(written, 0)).isEqualTo("written");
        assertThat(text(written, written)).isEqualTo(CONFIRMED);
        assertThat(text(written, written + 1)).isEqualTo("written");

        rig.append(Rig.record(KEY).setDelete(true));
        rig.loop.runFor(1000);
        assertThat(text(0, written)).isNull();
        assertThat(text(0, 0)).isNull();
    }

    @Test
    void aValueThatExpiresIsNeitherConfirmedNorShownLate() {
        start(DatasetSpec.newBuilder().setTtlMs(5000));
        assertThat(text(0, 0)).isEqualTo(CONFIRMED);
        rig.put(KEY, "written");
        long written = rig.logEnd();
        readUntil(written);
        assertThat(text(0)).isEqualTo("written");
        rig.loop.runFor(8000);
        assertThat(text(0, written)).isNull();
    }

    @Test
    void noStreamedValueIsConfirmedOnceOffsetsMayHaveBeenUsedTwice() {
        start(DatasetSpec.newBuilder());
        rig.change(dataset -> dataset.setLossesAccepted(1));
        rig.put(KEY, "written");
        long written = rig.logEnd();
        rig.loop.runFor(5000);
        assertThat(text(written, written)).isEqualTo("written");
    }
}
