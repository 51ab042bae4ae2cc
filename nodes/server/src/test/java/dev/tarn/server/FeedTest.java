package dev.tarn.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.DigestResult;
import dev.tarn.proto.FieldUpdates;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.batch.PackedValues;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetReply.Outcome;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FeedTest {
    private static final String KEY = Rig.keys(1).getFirst();

    private Rig rig;
    private TestServer a;
    private TestServer b;
    private TestServer c;

    @BeforeEach
    void start(@TempDir Path dir) {
        rig = new Rig(dir, DatasetSpec.newBuilder());
        a = rig.server("a");
        b = rig.server("b");
        c = rig.server("c");
    }

    @AfterEach
    void stop() {
        rig.close();
    }

    @Test
    void anAnswersLagCountsTheAgeOfTheControlState() {
        rig.put(KEY, "one");
        rig.controlLogHeard = false;
        rig.loop.runFor(6_000);
        assertThat(c.read(0, KEY).lagMs()).isGreaterThanOrEqualTo(6_000);
        assertThat(c.read(0, KEY).streamLagMs()).isLessThan(3_000);
    }

    @Test
    void onlyTheLeaderReadsTheLog() {
        double before = b.logBytes() + c.logBytes();
        long offset = rig.put(KEY, "one");
        rig.loop.runFor(100);
        for (TestServer server : rig.replicas()) {
            assertThat(server.text(0, KEY)).isEqualTo("one");
            assertThat(server.read(0, KEY).positions()).containsExactly(offset + 1);
        }
        rig.append(Rig.record(KEY).setDelete(true));
        rig.loop.runFor(20_000);
        assertThat(c.text(0, KEY)).isNull();
        assertThat(c.read(0, KEY).lagMs()).isLessThan(2_000);
        assertThat(b.logBytes() + c.logBytes()).isEqualTo(before);
    }

    @Test
    void aPackedPutStaysPacked() {
        byte[] value = new byte[5000];
        byte[] packed = PackedValues.tryPack(value).orElseThrow();
        rig.append(Rig.record(KEY).setFormat(2).setPacked(true).setPut(ByteString.copyFrom(packed)));
        rig.append(Rig.record("plain").setPut(ByteString.copyFrom(packed)));
        rig.loop.runFor(500);
        assertThat(c.bytes(0, KEY)).isEqualTo(packed);
        assertThat(PackedValues.unpack(c.bytes(0, "plain"))).isEqualTo(packed);
    }

    @Test
    void noKeyIsCalledAbsentWhileItMayHaveAnotherSpelling() {
        rig.change(dataset -> dataset.addDoubtfulBases(0));
        rig.put(KEY, "saved");
        rig.loop.runFor(500);
        assertThat(c.text(0, KEY)).isEqualTo("saved");
        String other = Rig.keys(2).getLast();
        assertThatThrownBy(() -> c.text(0, other)).hasStackTraceContaining("Push the dataset again");

        rig.pushVersion(7, List.of(Map.entry(KEY, new byte[1])), "c");
        assertThat(c.text(1, other)).isNull();
        assertThatThrownBy(() -> c.text(0, other)).hasStackTraceContaining("Push the dataset again");
    }

    @Test
    void aClientOfTheFirstReleaseGetsNoAnswer() {
        rig.put(KEY, "saved");
        c.askedByFirstRelease = true;
        assertThatThrownBy(() -> c.bytes(0, KEY)).hasStackTraceContaining("release 0.5.0 or earlier");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3, 250, 500, 750, 999})
    void updatesFlowWithinThreeSecondsOfALeadersPause(int phaseMs) {
        rig.loop.runFor(phaseMs);
        rig.put(KEY, "before");
        a.paused = true;
        rig.put(KEY, "during");
        rig.loop.runUntil(3_000, () -> "during".equals(b.text(0, KEY)) && "during".equals(c.text(0, KEY)));
        rig.loop.runFor(20_000);
        rig.put(KEY, "last");
        assertThat(a.read(0, KEY).lagMs()).isGreaterThanOrEqualTo(20_000);

        a.paused = false;
        rig.loop.runFor(3_000);
        double readByFollowers = b.logBytes() + c.logBytes();
        rig.loop.runFor(5_000);
        assertThat(b.logBytes() + c.logBytes()).isEqualTo(readByFollowers);
        assertThat(rig.replicas()).allSatisfy(it -> assertThat(it.text(0, KEY)).isEqualTo("last"));
    }

    @Test
    void followersLeaveALeaderThatIsCutOffFromTheLogAndItCopiesFromThem() {
        a.setLogAway(true);
        for (int round = 0; round < 10; round++) {
            String value = "v" + round;
            rig.put(KEY, value);
            rig.loop.runUntil(4_000, () -> value.equals(c.text(0, KEY)));
            rig.loop.runUntil(6_000, () -> value.equals(a.text(0, KEY)));
        }
    }

    @Test
    void replicasThatAreCutOffTogetherReportAGrowingLag() {
        List<TestServer> all = rig.replicas();
        all.forEach(server -> server.setLogAway(true));
        rig.loop.runFor(10);
        rig.put(KEY, "unseen");
        long savedMs = rig.loop.nowMs();
        for (int second = 0; second < 20; second++) {
            rig.loop.runFor(1_000);
            for (TestServer server : all) {
                assertThat(server.read(0, KEY).lagMs()).isGreaterThanOrEqualTo(rig.loop.nowMs() - savedMs);
                assertThat(server.text(0, KEY)).isNull();
            }
        }
        all.forEach(server -> server.setLogAway(false));
        rig.loop.runFor(5_000);
        assertThat(all).allSatisfy(it -> assertThat(it.text(0, KEY)).isEqualTo("unseen"));
    }

    @Test
    void aDatasetThatIsOnlyPushedAddsNothingToTheLogWhileTheControllersAreThere() {
        rig.change(dataset -> dataset.setStreamed(false));
        rig.loop.runFor(2_000);
        long end = rig.logEnd();
        rig.loop.runFor(60_000);
        assertThat(rig.logEnd()).isEqualTo(end);
        assertThat(rig.replicas()).allMatch(server -> server.read(0, KEY).lagMs() < 1_000);
        List<CompletableFuture<DigestResult>> digests =
                rig.replicas().stream().map(server -> server.digest(0, end + 2)).toList();
        assertThat(digests.stream().map(rig::await).distinct()).hasSize(1);

        rig.controllerUp = false;
        rig.loop.runFor(20_000);
        assertThat(rig.replicas()).allMatch(server -> server.replica().getLagMs() <= 2_500);
    }

    @Test
    void aReplicaThatMissesTheFirstStreamedWriteSaysSoInItsLag() {
        rig.change(dataset -> dataset.setStreamed(false));
        rig.loop.runFor(2_000);
        rig.replicas().forEach(server -> server.setLogAway(true));
        rig.change(dataset -> dataset.setStreamed(true));
        rig.put(KEY, "unseen");
        rig.loop.runFor(5_000);
        assertThat(rig.replicas()).allMatch(server -> server.read(0, KEY).lagMs() >= 5_000);
    }

    @Test
    void aReplicaBehindTheSessionWaitsOrRefuses() {
        long ahead = rig.logEnd() + 1;
        assertThat(rig.await(c.read(0, KEY, ahead + 100, 0)).outcomes()).containsExactly(Outcome.BEHIND);
        CompletableFuture<GetReply> waiting = c.read(0, KEY, ahead, 500);
        rig.put(KEY, "new");
        assertThat(rig.await(waiting).values()[0]).asString(UTF_8).isEqualTo("new");
    }

    @Test
    void everyReplicaSkipsUnsoundRecordsAndTheirReadersCountThem() {
        String foreign = IntStream.range(0, 100)
                .mapToObj(i -> "k" + i)
                .filter(key -> KeyHash.partition(KeyHash.of(key.getBytes(UTF_8)), 2) == 1)
                .findFirst()
                .orElseThrow();
        rig.put(KEY, "sound");
        rig.await(rig.log.append(Rig.STREAM, 0, new byte[] {-1, -1, -1}));
        rig.await(rig.log.append(Rig.STREAM, 0, new byte[0]));
        rig.put(foreign, "misplaced");
        rig.append(Rig.record(KEY));
        rig.append(Rig.record(KEY).setFormat(2).setPut(ByteString.EMPTY));
        rig.append(Rig.record(KEY).setSet(FieldUpdates.newBuilder().setSchemaId(1)));
        rig.loop.runFor(2_000);
        assertThat(a.count("skipped.records")).isEqualTo(6);
        assertThat(rig.server("w").count("skipped.records")).isEqualTo(6);
        assertThat(rig.replicas()).allSatisfy(it -> assertThat(it.text(0, KEY)).isEqualTo("sound"));
    }

    @Test
    void aTruncatedLogHaltsEveryReplicaWhichKeepsItsFilesAndServesThemWithAnHonestLag() throws Exception {
        long offset = rig.put(KEY, "lost");
        rig.loop.runFor(100);
        rig.memory.truncate(Rig.STREAM, 0, offset);
        rig.loop.runFor(5_000);
        rig.put(KEY, "of another history");
        rig.loop.runFor(5_000);
        for (TestServer server : rig.replicas()) {
            assertThat(server.text(0, KEY)).isEqualTo("lost");
            assertThat(server.read(0, KEY).lagMs()).isGreaterThanOrEqualTo(10_000);
            assertThat(server.replica().getLogLost()).isTrue();
            assertThat(server.count("halted.replicas")).isEqualTo(1);
            assertThat(server.files("stream")).isNotEmpty();
        }
    }

    @Test
    void digestsAgreeAtAPositionInTheMiddleOfABurst() {
        List<String> keys = Rig.keys(20);
        long position = rig.logEnd() + 10;
        // The leader takes no part, so its chunk runs past the position.
        List<CompletableFuture<DigestResult>> digests = List.of(b, c, rig.server("w")).stream()
                .map(server -> server.digest(0, position))
                .toList();
        keys.forEach(key -> rig.log.append(
                Rig.STREAM,
                0,
                Rig.record(key).setPut(ByteString.copyFromUtf8(key)).build().toByteArray()));
        List<DigestResult> results = digests.stream().map(rig::await).distinct().toList();
        assertThat(results).singleElement().extracting(DigestResult::getKeys).isEqualTo(10L);

        rig.loop.runFor(500);
        assertThat(c.text(0, keys.getLast())).isEqualTo(keys.getLast());
        assertThatThrownBy(() -> rig.await(c.digest(0, position))).hasMessageContaining("not " + position);
    }

    @Test
    void aDigestThatCameTooLateIsNotTakenForTheReplicasTrouble() {
        long position = rig.put(KEY, "passed");
        rig.replicas().forEach(server -> server.setLogAway(true));
        rig.loop.runFor(20_000);
        for (TestServer server : rig.replicas()) {
            assertThatThrownBy(() -> rig.await(server.digest(0, position - 1))).hasMessageContaining("is at position");
            assertThat(server.replica().getTrouble()).isNotEmpty().doesNotContain("its files");
        }
    }
}
