package dev.tarn.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tarn.log.Log;
import dev.tarn.log.LogRecord;
import dev.tarn.proto.Call;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.LaterRecord;
import dev.tarn.proto.RowPage;
import dev.tarn.proto.ScanRows;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetReply.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas that never had what the log has lost, and to which it therefore looks whole. */
class LostRecordsTest {
    private static final String KEPT = Rig.keys(2).getFirst();
    private static final String LOST = Rig.keys(2).getLast();

    private Rig rig;
    private Path home;

    @BeforeEach
    void start(@TempDir Path dir) {
        home = dir;
        rig = new Rig(dir, DatasetSpec.newBuilder());
        rig.put(KEPT, "kept");
        rig.loop.runFor(1_000);
    }

    @AfterEach
    void stop() {
        rig.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "c", "w"})
    void aWipedReplicaRefusesUntilTheLossIsAccepted(String name) throws IOException {
        loseAWrite();
        TestServer wiped = rig.server(name);
        wiped.stop();
        wiped.wipe();
        wiped.start();
        assertKeepsRefusing(wiped);
        assertThat(wiped.replica().getTrouble()).contains("The log has lost records");
        assertThat(rig.server("b").text(0, LOST)).isEqualTo("lost");

        rig.replicas().forEach(TestServer::stop);
        wiped.start();
        assertKeepsRefusing(wiped);

        rig.change(dataset -> dataset.setLossesAccepted(1));
        rig.replicas().stream().filter(server -> !server.equals(wiped)).forEach(TestServer::start);
        assertAllFollowTheLog();
    }

    @Test
    void aNewReplicaRefuses() {
        loseAWrite();
        rig.place("east", "spare", "a", "b", "c");
        rig.loop.runFor(100);
        assertKeepsRefusing(rig.server("spare"));
    }

    @Test
    void aReplicaThatWasDownForTheLostWriteRefuses() {
        TestServer c = rig.server("c");
        c.stop();
        loseAWrite();
        c.start();
        assertKeepsRefusing(c);
    }

    @Test
    void aWipedReplicaThatReachesNoPeerGoesByTheControlState() throws IOException {
        loseAWrite();
        rig.reportLoss(true);
        rig.replicas().forEach(TestServer::stop);
        TestServer a = rig.server("a");
        a.wipe();
        a.start();
        assertKeepsRefusing(a);

        rig.change(dataset -> dataset.setLossesAccepted(1));
        rig.reportLoss(false);
        rig.awaitServing("a");
    }

    @Test
    void aReplicaThatWasRebuiltBeforeTheLossWasKnownStopsAnswering() throws IOException {
        long offset = rig.put(LOST, "lost");
        rig.loop.runFor(100);
        rig.replicas().forEach(TestServer::stop);
        rig.memory.truncate(Rig.STREAM, 0, offset);
        TestServer w = rig.server("w");
        w.wipe();
        w.start();
        rig.awaitServing("w");

        List<TestServer> holders = List.of(rig.server("a"), rig.server("b"), rig.server("c"));
        holders.forEach(TestServer::start);
        rig.loop.runUntil(10_000, () -> rig.server("a").replica().getLogLost());
        rig.reportLoss(true);
        rig.loop.runFor(2_000);
        assertKeepsRefusing(w);
        assertThat(holders).allMatch(server -> "lost".equals(server.text(0, LOST)));

        rig.change(dataset -> dataset.setLossesAccepted(1));
        rig.reportLoss(false);
        assertAllFollowTheLog();
    }

    @Test
    void aReplicaThatRefusesGivesAnExportTheLaterWritesAndSaysWhatItMayLack() throws IOException {
        long offset = rig.put(LOST, "lost");
        rig.loop.runFor(100);
        rig.replicas().forEach(TestServer::stop);
        rig.memory.truncate(Rig.STREAM, 0, offset);
        TestServer w = rig.server("w");
        w.wipe();
        w.start();
        rig.awaitServing("w");
        rig.server("a").start();
        rig.reportLoss(true);
        rig.loop.runUntil(20_000, () -> w.replica().getLogLost());
        assertKeepsRefusing(w);

        LogRecord later;
        try (Log.Cursor cursor = w.log.open(Rig.STREAM, 0, rig.put(KEPT, "later"), LogRecord.NO_EPOCH)) {
            later = rig.await(cursor.next()).getFirst();
        }
        ScanRows.Builder scan = ScanRows.newBuilder()
                .setDatasetId(Rig.DATASET)
                .setScanId(1)
                .addLater(LaterRecord.newBuilder()
                        .setValue(ByteString.copyFrom(later.value()))
                        .setAppendTimeMs(later.appendTimeMs())
                        .setEpoch(later.epoch()));
        RowPage page = rig.await(w.receive(Call.newBuilder().setScanRows(scan).build()))
                .getRowPage();

        assertThat(page.getRowsList())
                .extracting(row -> row.getValue().toStringUtf8())
                .containsExactly("later");
        assertThat(page.getMayLackLost()).isTrue();
        assertThat(page.getBeforeLoss()).isFalse();
        assertThat(page.getLagMs()).isEqualTo(GetReply.UNKNOWN_LAG_MS);
    }

    /** Such a store doesn't say whether it has been through the accepted loss, so it may hold the only copy of another. */
    @Test
    void storesOfAnEarlierReleaseKeepWhatTheLogLosesDuringTheUpgrade() throws IOException {
        rig.change(dataset -> dataset.setLossesAccepted(1));
        rig.loop.runFor(3_000);
        long offset = rig.put(LOST, "lost");
        rig.loop.runFor(3_000);
        rig.replicas().forEach(TestServer::stop);
        try (Stream<Path> files = Files.walk(home)) {
            for (Path note : files.filter(file -> file.getFileName().toString().startsWith("losses-"))
                    .toList()) {
                Files.delete(note);
            }
        }
        rig.memory.truncate(Rig.STREAM, 0, offset);
        rig.replicas().forEach(TestServer::start);
        rig.loop.runFor(10_000);
        assertThat(rig.replicas())
                .allSatisfy(server -> assertThat(server.text(0, LOST)).isEqualTo("lost"));

        rig.change(dataset -> dataset.setLossesAccepted(2));
        assertAllFollowTheLog();
    }

    @Test
    void aStoreFromBeforeAnAcceptedLossServesNoSessionUntilItHasMatchedTheLog() {
        TestServer w = rig.server("w");
        long position = writeAnewWithout(w);
        long knownOffset = w.report().getControlOffset();
        w.cutOff = false;
        rig.loop.runUntil(10_000, () -> w.report().getControlOffset() > knownOffset);
        rig.loop.runFor(100);
        assertThat(rig.await(w.read(0, KEPT, position, 0)).outcomes()[0]).isEqualTo(Outcome.NOT_SERVING);
        assertThat(w.text(0, KEPT)).as("without a session").isEqualTo("kept");
    }

    @Test
    void aReplicaReadsNothingThatFollowsAnAcceptedLossUntilItHasHeardOfIt() {
        rig.controllerUp = false;
        rig.loop.runFor(2_000);
        rig.append(StreamRecord.newBuilder()
                .setFormat(1)
                .setHeartbeat(true)
                .setAcceptsLoss(true)
                .setLossesAccepted(1));
        rig.put(KEPT, "new");
        rig.loop.runFor(3_000);
        assertThat(rig.server("w").text(0, KEPT)).isEqualTo("kept");

        rig.change(dataset -> dataset.setLossesAccepted(1));
        rig.controllerUp = true;
        rig.loop.runFor(5_000);
        assertThat(rig.server("w").text(0, KEPT)).isEqualTo("new");
    }

    /** The log loses two writes that the server has, and gives another their first offset. Returns the position after it. */
    private long writeAnewWithout(TestServer away) {
        long offset = rig.put(LOST, "lost");
        rig.put(LOST, "lost");
        rig.loop.runFor(3_000);
        away.cutOff = true;
        away.setLogAway(true);
        rig.memory.truncate(Rig.STREAM, 0, offset);
        rig.change(dataset -> dataset.setLossesAccepted(1));
        return rig.put(KEPT, "new") + 1;
    }

    @Test
    void aLossInAnotherPartitionStopsNeitherReadsNorCopies() throws IOException {
        rig.reportLoss(true);
        TestServer a = rig.server("a");
        a.stop();
        a.wipe();
        a.start();
        assertAllFollowTheLog();
    }

    @Test
    void replicasGoOnOnceTheLogHasTheirRecordsAgain() throws IOException {
        loseAWrite();
        rig.reportLoss(true);
        TestServer wiped = rig.server("c");
        wiped.stop();
        wiped.wipe();
        wiped.start();
        assertKeepsRefusing(wiped);
        rig.replicas().forEach(TestServer::stop);

        rig.memory.undoTruncation(Rig.STREAM, 0, Long.MAX_VALUE);
        rig.replicas().forEach(TestServer::start);
        rig.loop.runFor(30_000);
        assertThat(rig.replicas()).noneMatch(server -> server.replica().getHalted());

        rig.reportLoss(false);
        rig.put(KEPT, "later");
        rig.loop.runFor(5_000);
        for (TestServer server : rig.replicas()) {
            assertThat(server.text(0, LOST)).isEqualTo("lost");
            assertThat(server.text(0, KEPT)).isEqualTo("later");
        }
    }

    @Test
    void noReplicaGoesOnWhileTheLogLacksWhatOneHasOrMayHave() {
        long first = rig.put(KEPT, "back");
        rig.loop.runFor(3_000);
        TestServer furthest = rig.server("w");
        List<TestServer> others = rig.replicas().stream()
                .filter(server -> !server.equals(furthest))
                .toList();
        others.forEach(TestServer::stop);
        long second = rig.put(LOST, "lost");
        rig.loop.runUntil(20_000, () -> "lost".equals(furthest.text(0, LOST)));
        furthest.stop();
        rig.memory.truncate(Rig.STREAM, 0, first);
        rig.memory.stall(Rig.STREAM, 0);
        rig.reportLoss(true);
        others.forEach(TestServer::start);
        rig.loop.runFor(20_000);

        rig.memory.undoTruncation(Rig.STREAM, 0, second);
        rig.loop.runFor(60_000);
        assertThat(others).allMatch(server -> server.replica().getLogLost());
        furthest.start();
        rig.loop.runFor(60_000);
        assertThat(rig.replicas()).allMatch(server -> server.replica().getLogLost());
    }

    @Test
    void aHaltOutlastsTheReplicasThatHadTheLostRecords() throws IOException {
        loseAWrite();
        rig.reportLoss(true);
        for (TestServer server : rig.replicas()) {
            server.stop();
            server.wipe();
            server.start();
            rig.loop.runFor(5_000);
        }
        rig.loop.runFor(60_000);
        assertThat(rig.replicas()).allMatch(server -> server.replica().getLogLost());
    }

    /** The controllers have a new cluster's id by then, which to these servers looks like an outage. */
    @Test
    void serversThatRestartTogetherAfterTheWholeLogIsLostServeWhatTheyHave() {
        rig.replicas().forEach(server -> server.setLogAway(true));
        rig.controlLogLost = true;
        rig.loop.runFor(20_000);
        rig.controlLogLost = false;
        rig.controllerUp = false;

        rig.server("spare").stop();
        rig.replicas().forEach(TestServer::stop);
        rig.replicas().forEach(TestServer::start);
        rig.loop.runFor(20_000);
        assertThat(rig.replicas())
                .allSatisfy(
                        server -> assertThat(server.read(0, KEPT).outcomes()[0]).isNotEqualTo(Outcome.NOT_SERVING));
        assertThat(rig.server("w").text(0, KEPT)).isEqualTo("kept");

        rig.controllerUp = true;
        rig.loop.runFor(10_000);
        assertThat(home.resolve("w/log-lost")).as("once the state is fresh").doesNotExist();
    }

    private void loseAWrite() {
        long offset = rig.put(LOST, "lost");
        rig.loop.runFor(3_000);
        rig.memory.truncate(Rig.STREAM, 0, offset);
        rig.loop.runFor(10_000);
    }

    private void assertKeepsRefusing(TestServer server) {
        rig.loop.runFor(100);
        for (int i = 0; i < 100; i++) {
            assertThat(server.read(0, LOST).outcomes()[0]).isEqualTo(Outcome.NOT_SERVING);
            rig.loop.runFor(100);
        }
    }

    private void assertAllFollowTheLog() {
        rig.loop.runFor(10_000);
        for (TestServer server : rig.replicas()) {
            assertThat(server.text(0, KEPT)).isEqualTo("kept");
            assertThat(server.read(0, LOST).outcomes()[0]).isEqualTo(Outcome.ABSENT);
            assertThat(server.read(0, KEPT).lagMs()).isLessThan(2_000);
        }
    }
}
