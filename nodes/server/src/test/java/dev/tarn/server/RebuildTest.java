package dev.tarn.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.log.Topic;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.Placement;
import dev.tarn.proto.Push;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetReply.Outcome;
import dev.tarn.server.space.ServerDisk;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test starts at version 1, with one key that the stream has overwritten. */
class RebuildTest {
    private static final List<String> KEYS = Rig.keys(50);
    private static final String STREAMED = KEYS.getFirst();
    private static final String PUSHED = KEYS.getLast();
    private static final String STREAMED_VALUE = "streamed".repeat(100);

    private Rig rig;
    private TestServer b;

    @BeforeEach
    void start(@TempDir Path dir) {
        rig = new Rig(dir, DatasetSpec.newBuilder());
        b = rig.server("b");
        rig.put(PUSHED, "before the cut");
        rig.pushVersion(101, rows("night 1"), "a", "b", "c", "w");
        rig.put(STREAMED, STREAMED_VALUE);
        rig.loop.runFor(100);
    }

    @AfterEach
    void stop() {
        rig.close();
    }

    private static List<Map.Entry<String, byte[]>> rows(String value) {
        return KEYS.stream().map(key -> Map.entry(key, value.getBytes(UTF_8))).toList();
    }

    /** It may refuse until then, but gives no wrong answer. */
    private void awaitWhole(TestServer server) {
        rig.loop.runUntil(60_000, () -> {
            if (server.report().getReplicasCount() == 0) {
                return false;
            }
            GetReply pushed = server.read(1, PUSHED);
            assertThat(pushed.outcomes()[0]).isNotEqualTo(Outcome.ABSENT);
            return pushed.outcomes()[0] == Outcome.FOUND;
        });
        assertThat(server.text(1, PUSHED)).isEqualTo("night 1");
        assertThat(server.text(1, STREAMED)).isEqualTo(STREAMED_VALUE);
    }

    @ParameterizedTest
    @CsvSource({"true, true, true", "false, true, true", "true, false, true", "true, true, false"})
    void aRebuildSparesBusyPeersIfItGetsATurnAtALogThatAnswers(boolean busy, boolean granted, boolean logAnswers)
            throws IOException {
        // Large enough that three peers aren't done before the controller answers.
        rig.pushVersion(102, rows("x".repeat(1_000_000)), "a", "b", "c", "w");
        rig.logTurnBytesPerSecond = granted ? 10_000_000 : 0;
        if (!logAnswers) {
            rig.await(rig.log.delete(Topic.batch(Rig.DATASET, 102)));
        }
        for (TestServer peer : List.of(rig.server("a"), rig.server("c"), rig.server("w"))) {
            peer.readP99Micros = 1_000;
            rig.loop.repeat(100, () -> peer.meters.counter("tarn.read.keys").increment(busy ? 1000 : 1));
        }
        rig.loop.runFor(5_000);
        b.stop();
        b.wipe();
        b.start();
        rig.awaitServing("b");
        assertThat(b.text(2, PUSHED)).hasSize(1_000_000);
        double fromLog = b.count("base.bytes", "source", "log_turn");
        assertThat(fromLog > 0).isEqualTo(busy && granted && logAnswers);
        assertThat(b.count("base.reread.bytes")).isZero();
        // The rig outlives the test, and the timers of its calls hold their replies.
        rig.loop.runFor(60_000);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void aRebuildTakesFromAllNeighboursAndFromAnotherRegionOnlyIfThatIsQuicker(boolean busy, boolean suffering)
            throws IOException {
        rig.pushVersion(102, rows("x".repeat(1 << 20)), "a", "b", "c", "w");
        rig.extraWayWestMs = 5;
        List<TestServer> neighbours = List.of(rig.server("a"), rig.server("c"));
        for (TestServer peer : neighbours) {
            rig.loop.repeat(100, () -> peer.meters.counter("tarn.read.keys").increment(busy ? 1000 : 1));
            peer.readP99Micros = suffering ? 50_000 : 0;
        }
        rig.loop.runFor(5_000);
        b.wipe();
        rig.replicas().forEach(server -> server.chunksOfBasesSent = 0);

        b.start();
        rig.awaitServing("b");

        assertThat(b.text(2, PUSHED)).hasSize(1 << 20);
        assertThat(neighbours).allMatch(peer -> peer.chunksOfBasesSent > 0);
        int abroad = rig.server("w").chunksOfBasesSent;
        int atHome =
                neighbours.stream().mapToInt(peer -> peer.chunksOfBasesSent).sum();
        if (suffering) {
            assertThat(abroad).isGreaterThan(atHome / 2);
        } else {
            assertThat(abroad).as("one try at most").isLessThanOrEqualTo(busy ? 1 : 0);
        }
        rig.loop.runFor(60_000);
    }

    @Test
    void blocksThatAPeerBringsAsTheLogIsOpenedAreNoDamage() throws IOException {
        rig.pushVersion(102, rows("x".repeat(100_000)), "a", "b", "c", "w");
        rig.pushVersion(103, rows("y".repeat(100_000)), "a", "b", "c", "w");
        for (TestServer peer : List.of(rig.server("a"), rig.server("c"))) {
            rig.loop.repeat(100, () -> peer.meters.counter("tarn.read.keys").increment(1000));
        }
        rig.loop.runFor(5_000);
        b.wipe();
        double before = b.count("base.bytes", "source", "peer");
        b.start();
        rig.loop.runUntil(5_000, () -> b.count("base.bytes", "source", "peer") > before);
        b.heldBulkWork = new ArrayList<>();
        rig.loop.runFor(1_000);

        b.log.onOpen(_ -> b.releaseBulkWork());
        rig.logTurnBytesPerSecond = 10_000_000;
        rig.awaitServing("b");
        assertThat(b.count("corrupt.replicas")).isZero();
        assertThat(b.count("base.bytes", "source", "log_turn")).isPositive();
        assertThat(b.text(3, PUSHED)).startsWith("y");
        rig.loop.runFor(60_000);
    }

    @Test
    void aSwapKeepsThePreviousVersionAndDeletesTheOneBefore() throws IOException {
        assertThat(b.count("base.bytes", "source", "log")).isZero();
        assertThat(b.text(0, PUSHED)).isEqualTo("before the cut");
        rig.pushVersion(102, rows("night 2"), "a", "b", "c", "w");
        assertThat(b.text(2, STREAMED)).isEqualTo("night 2");
        assertThat(b.text(1, STREAMED)).isEqualTo(STREAMED_VALUE);
        assertThat(b.read(0, STREAMED).outcomes()).containsExactly(Outcome.NO_VERSION);

        rig.loop.runFor(10_000);
        assertThat(b.read(1, PUSHED).lagMs()).isGreaterThanOrEqualTo(10_000);
        assertThat(b.read(2, PUSHED).lagMs()).isLessThan(2_000);

        rig.pushVersion(103, List.of(), "a", "b", "c", "w");
        assertThat(b.text(3, PUSHED)).isNull();
        assertThat(b.files("base-%016x/".formatted(101))).isEmpty();
        assertThat(b.files(Long.toHexString(102) + "/")).isNotEmpty();
        rig.loop.runFor(3_000);
        assertThat(b.files(Long.toHexString(101) + "/"))
                .allSatisfy(file -> assertThat(file).hasBinaryContent(new byte[(int) Files.size(file)]));
    }

    @Test
    void aRetiredBaseIsOverwrittenByTheNextPushOrElseDeleted() throws IOException {
        rig.pushVersion(102, rows("night 2"), "a", "b", "c", "w");
        rig.pushVersion(103, rows("night 3"), "a", "b", "c", "w");
        rig.loop.runFor(120_000);
        Object spare =
                Files.getAttribute(b.files("spare-%016x/blocks".formatted(101)).getFirst(), "fileKey");

        rig.pushVersion(104, rows("4"), "a", "b", "c", "w");
        assertThat(Files.getAttribute(b.files(Long.toHexString(104) + "/blocks").getFirst(), "fileKey"))
                .isEqualTo(spare);
        assertThat(b.text(4, STREAMED)).isEqualTo("4");
        assertThat(b.text(3, STREAMED)).isEqualTo("night 3");

        rig.loop.runFor(1_000);
        assertThat(b.files("spare-")).isNotEmpty();
        b.stop();
        b.start();
        rig.loop.runFor(10_000);
        assertThat(b.files("spare-")).isEmpty();
    }

    @Test
    void aDuplicateKeyIsReportedAndTheAbortedBaseDeleted() throws IOException {
        rig.push(102, List.of(Map.entry(PUSHED, new byte[1]), Map.entry(PUSHED, new byte[2])));
        rig.loop.runUntil(5_000, () -> b.report().getFailedPushesCount() == 1);
        assertThat(b.report().getFailedPushes(0).getFailure().getDuplicateKey().toStringUtf8())
                .isEqualTo(PUSHED);
        assertThat(b.replica().getReadyPushesList()).containsExactly(101L);

        rig.changeLastPush(push -> push.setStage(Push.Stage.ABORTED));
        rig.loop.runFor(100);
        assertThat(b.files(Long.toHexString(102) + "/")).isEmpty();
        awaitWhole(b);
    }

    @Test
    void aPushSurvivesItsLeader() {
        rig.loop.schedule(0, () -> rig.server("a").paused = true);
        rig.pushVersion(102, rows("night 2"), "b", "c");
        assertThat(b.text(2, PUSHED)).isEqualTo("night 2");
    }

    /** At the budget's floor it would never gain on a stream of that rate. */
    @Test
    void aReplicaThatServesCatchesUpWhateverTheBudget() {
        TestServer w = rig.server("w");
        rig.replicas().forEach(server -> server.readP99Micros = 50_000);
        w.setLogAway(true);
        w.cutOff = true;
        rig.loop.runFor(8_000);
        KEYS.forEach(key -> rig.put(key, "x".repeat(1 << 20)));
        long end = rig.logEnd();
        rig.loop.runUntil(5_000, () -> rig.server("c").replica().getPosition() >= end);
        long behind = w.replica().getPosition();
        w.cutOff = false;
        rig.loop.runUntil(10_000, () -> w.replica().getPosition() > behind);
        rig.loop.runFor(500);
        assertThat(w.replica().getPosition()).isGreaterThanOrEqualTo(end);
    }

    /** Else it would never serve under a stream that is faster than the budget, at whose floor 80 MiB take four seconds. */
    @Test
    void aRestartedReplicaIsPacedOnlyForWhatItHadMissed() {
        TestServer w = rig.server("w");
        List<String> keys = Rig.keys(120);
        String large = "x".repeat(1 << 20);
        rig.replicas().forEach(server -> server.readP99Micros = 50_000);
        w.stop();
        keys.subList(0, 80).forEach(key -> rig.put(key, large));
        long missed = rig.logEnd();
        rig.loop.runFor(8_000);
        w.start();
        rig.loop.runFor(200);
        keys.subList(80, 120).forEach(key -> rig.put(key, large));
        rig.loop.runFor(2_000);
        assertThat(w.replica().getPosition()).isLessThan(missed);

        rig.loop.runUntil(10_000, () -> w.replica().getPosition() >= missed);
        rig.loop.runFor(500);
        assertThat(w.replica().getServing()).isTrue();
    }

    /** At the budget's floor, the 50 MiB take three seconds. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWipedServerWithSlowReadsIsPacedOnlyIfNoNeighbourCanTakeThem(boolean neighbourIsUp) throws IOException {
        rig.pushVersion(102, rows("x".repeat(1 << 20)), "a", "b", "c", "w");
        rig.markUp(neighbourIsUp ? "a" : "w", "b");
        b.wipe();
        b.readP99Micros = 50_000;
        b.start();
        rig.loop.runFor(1_200);
        assertThat(b.replica().getReadyPushesList().contains(102L)).isEqualTo(neighbourIsUp);
    }

    @Test
    void aWipedServerAsksToBeSparedOnlyWhileItsReadsAreInTheWayOfItsBases() throws IOException {
        rig.pushVersion(102, rows("x".repeat(1 << 20)), "a", "b", "c", "w");
        b.wipe();
        b.heldBulkWork = new ArrayList<>();
        b.start();
        rig.loop.runFor(2_000);
        assertThat(asksToBeSpared(b)).as("without slow reads").isFalse();
        b.readP99Micros = 50_000;
        rig.loop.runFor(600);
        b.readP99Micros = 0;
        rig.loop.runFor(2_000);
        assertThat(asksToBeSpared(b)).as("once the slow reads have left").isTrue();
        rig.loop.runFor(10_000);
        assertThat(asksToBeSpared(b)).as("when nothing arrives").isFalse();

        b.readP99Micros = 500_000;
        b.releaseBulkWork();
        rig.loop.runUntil(10_000, () -> asksToBeSpared(b));
        rig.loop.runUntil(30_000, () -> b.replica().getReadyPushesList().contains(102L));
        rig.loop.runFor(600);
        assertThat(asksToBeSpared(b)).as("with its base").isFalse();
    }

    @Test
    void aServerThatWasWholeKeepsItsReadsWhileItGetsAnotherReplica() {
        rig.pushVersion(102, rows("x".repeat(1 << 20)), "a", "b", "c", "w");
        rig.markUp("a", "b", "c", "spare");
        TestServer spare = rig.server("spare");
        spare.readP99Micros = 50_000;
        rig.place(
                "east",
                Placement.newBuilder().addAllReplicas(List.of("a", "b", "c")).addJoining("spare"));
        rig.loop.runUntil(30_000, () -> {
            assertThat(asksToBeSpared(spare)).isFalse();
            return spare.replica().getReadyPushesList().contains(102L);
        });
    }

    private static boolean asksToBeSpared(TestServer server) {
        return server.report().getServer().getWarming();
    }

    /** At the budget's floor, the 50 MiB would take three seconds. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void slowReadsDontDelayAPartitionThatNobodyServes(boolean inBase) throws IOException {
        String large = "x".repeat(1 << 20);
        rig.pushVersion(102, rows(inBase ? large : "small"), "a", "b", "c", "w");
        rig.pushVersion(103, rows(inBase ? large : "small"), "a", "b", "c", "w");
        KEYS.forEach(key -> rig.put(key, inBase ? "small" : large));
        for (TestServer server : rig.replicas()) {
            server.wipe();
            server.readP99Micros = 50_000;
        }
        rig.replicas().forEach(TestServer::start);

        Supplier<List<TestServer>> serving = () -> rig.replicas().stream()
                .filter(server -> server.replica().getServing())
                .toList();
        rig.loop.runUntil(1_500, () -> !serving.get().isEmpty());
        assertThat(serving.get().getFirst().text(3, PUSHED)).isEqualTo(inBase ? "small" : large);
        rig.awaitServing("a", "b", "c", "w");
    }

    @Test
    void aJoiningReplicaTakesNothingFromTheLog() {
        rig.place(
                "east",
                Placement.newBuilder().addAllReplicas(List.of("a", "b", "c")).addJoining("spare"));
        awaitWhole(rig.server("spare"));
        assertThat(rig.server("spare").logBytes()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "a b c"})
    void wipedReplicasCopyFromTheNearestPeer(String names) throws IOException {
        List<TestServer> wiped =
                List.of(names.split(" ")).stream().map(rig::server).toList();
        double before = wiped.stream().mapToDouble(TestServer::logBytes).sum();
        for (TestServer server : wiped) {
            server.wipe();
        }
        wiped.forEach(TestServer::start);
        wiped.forEach(this::awaitWhole);
        assertThat(wiped.stream().mapToDouble(TestServer::logBytes).sum() - before)
                .as("heartbeats alone")
                .isLessThan(200);
    }

    @ParameterizedTest
    @CsvSource({"b, a c, UNAVAILABLE", "a, b c, UNAVAILABLE", "c, a b, UNAVAILABLE", "b, a c, OVERLOADED"})
    void aRebuildPassesOverNeighboursThatFailOrGiveNothing(String wiped, String sick, ErrorCode failure)
            throws IOException {
        List.of(sick.split(" ")).forEach(name -> rig.server(name).failsCopies = failure);
        TestServer server = rig.server(wiped);
        server.wipe();
        server.start();
        rig.loop.runUntil(200_000, () -> server.replica().getServing());
        awaitWhole(server);
        assertThat(server.count("base.reread.bytes"))
                .as("while another region has the base")
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void aRebuildThatEveryPeerFailsComesFromTheLog(String wiped) throws IOException {
        rig.replicas().forEach(peer -> peer.failsCopies = ErrorCode.UNAVAILABLE);
        TestServer server = rig.server(wiped);
        server.wipe();
        server.start();
        awaitWhole(server);
        assertThat(server.count("base.reread.bytes")).isPositive();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRebuildThatEveryPeerRefusesReadsTheLogOnlyInItsTurn(boolean granted) throws IOException {
        rig.logTurnBytesPerSecond = granted ? 10_000_000 : 0;
        rig.replicas().forEach(peer -> peer.failsCopies = ErrorCode.OVERLOADED);
        TestServer server = rig.server("a");
        server.wipe();
        server.start();
        rig.loop.runFor(150_000);
        assertThat(server.count("base.reread.bytes")).as("outside a turn").isZero();
        assertThat(server.count("base.bytes", "source", "log_turn") > 0).isEqualTo(granted);

        rig.replicas().forEach(peer -> peer.failsCopies = null);
        awaitWhole(server);
    }

    @Test
    void aLeaderWipedDuringAPushTakesFromTheLogOnlyWhatItsPeersLack() throws IOException {
        Manifest manifest = rig.write(102, rows("night 2"));
        rig.loop.runFor(1_000);
        TestServer leader = rig.server("a");
        leader.wipe();
        double before = leader.count("base.bytes", "source", "log");
        leader.start();
        rig.loop.runFor(10_000);
        rig.changeLastPush(push -> push.setStage(Push.Stage.SEALED).setManifest(manifest));
        rig.loop.runUntil(5_000, () -> leader.replica().getReadyPushesList().contains(102L));
        assertThat(leader.count("base.bytes", "source", "log")).isEqualTo(before);
    }

    @Test
    void everythingComesBackFromTheLog() throws IOException {
        for (TestServer server : rig.replicas()) {
            server.wipe();
        }
        rig.replicas().forEach(TestServer::start);
        rig.replicas().forEach(this::awaitWhole);
        assertThat(rig.replicas()).anyMatch(server -> server.count("base.reread.bytes") > 0);
    }

    @Test
    void aReplicaThatMissedTwoVersionsJumpsToTheTrimMark() throws IOException {
        b.stop();
        rig.pushVersion(102, rows("night 2"), "a");
        rig.put(PUSHED, "between");
        rig.pushVersion(103, rows("night 3"), "a");
        b.start();
        rig.loop.runFor(5_000);
        assertThat(b.text(2, PUSHED)).isEqualTo("between");
        assertThat(b.text(3, STREAMED)).isEqualTo("night 3");
        assertThat(b.files(Long.toHexString(101) + "/")).isEmpty();
    }

    @Test
    void aRestartedReplicaServesWithAPeerWhenLogAndControllerAreAway() {
        b.stop();
        rig.put(STREAMED, "missed");
        rig.loop.runFor(100);
        rig.controllerUp = false;
        rig.replicas().forEach(server -> server.setLogAway(true));
        rig.loop.runFor(10_000);

        b.cutOff = true;
        b.start();
        rig.loop.runFor(10_000);
        assertThat(b.read(1, STREAMED).outcomes()).containsExactly(Outcome.NOT_SERVING);

        b.cutOff = false;
        rig.awaitServing("b");
        assertThat(b.text(1, STREAMED)).isEqualTo("missed");
        assertThat(b.read(1, STREAMED).lagMs()).isGreaterThan(20_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"stream", "blocks", "index"})
    void theScrubFindsDamageAndAPeerRepairsIt(String store) throws IOException {
        Path file = b.files(store).getFirst();
        try (RandomAccessFile open = new RandomAccessFile(file.toFile(), "rw")) {
            open.seek(Files.size(file) / 2);
            int found = open.read();
            open.seek(Files.size(file) / 2);
            open.write(found ^ 0x10);
        }
        double before = b.logBytes();
        rig.loop.runUntil(60_000, () -> b.count("corrupt.replicas") == 1);
        awaitWhole(b);
        assertThat(b.logBytes()).isEqualTo(before);
    }

    @Test
    void aDiskThatTakesNoWritesCostsTimeOnly() throws IOException {
        // A file in the place of the stream's directory fails every write, also for root.
        Path stream = b.files("stream").getFirst().getParent();
        Path aside = Files.move(stream, stream.resolveSibling("aside"));
        Files.createFile(stream);
        rig.put(STREAMED, "newer");
        rig.loop.runFor(5_000);
        assertThat(b.text(1, STREAMED)).isEqualTo(STREAMED_VALUE);
        assertThat(b.read(1, STREAMED).lagMs()).isGreaterThanOrEqualTo(5_000);

        Files.delete(stream);
        Files.move(aside, stream);
        rig.loop.runUntil(3_000, () -> "newer".equals(b.text(1, STREAMED)));
    }

    @Test
    void whatTheStateTakesAwayIsDeletedEvenIfTheServerWasDown() throws IOException {
        TestServer c = rig.server("c");
        c.stop();
        rig.place("east", "a");
        rig.loop.runFor(500);
        assertThat(b.files("")).isEmpty();
        c.start();
        rig.loop.runFor(2_000);
        assertThat(c.files("")).isEmpty();

        rig.deleteDataset();
        rig.loop.runFor(500);
        assertThat(rig.server("a").files("")).isEmpty();
    }

    @Test
    void aNewServerErasesNothingThatItFinds(@TempDir Path dir) throws IOException {
        Path theirs = Files.createDirectories(dir.resolve("trash/theirs"));
        assertThatThrownBy(() -> ServerDisk.open(dir, "test", "b")).hasMessageContaining("would be erased");
        assertThat(theirs).exists();
    }

    @Test
    void aDirectoryBelongsToOneProcessOfOneNodeOfOneCluster() {
        Path dir = Path.of(b.node.dir());
        assertThatThrownBy(() -> ServerDisk.open(dir, "test", "b")).hasMessageContaining("Another server");
        b.stop();
        assertThatThrownBy(() -> ServerDisk.open(dir, "other", "b")).hasMessageContaining("cluster test");
        assertThatThrownBy(() -> ServerDisk.open(dir, "test", "c")).hasMessageContaining("node b");
        b.start();
        awaitWhole(b);
    }
}
