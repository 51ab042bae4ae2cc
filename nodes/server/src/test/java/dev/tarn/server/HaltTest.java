package dev.tarn.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.LogFault;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetReply.Outcome;
import dev.tarn.server.work.Resources;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A replica that can't go on keeps its files and says why. Each test starts at version 2. */
class HaltTest {
    private static final String PUSHED = Rig.keys(2).getFirst();
    private static final String STREAMED = Rig.keys(2).getLast();

    private Rig rig;
    private TestServer b;

    @BeforeEach
    void start(@TempDir Path dir) {
        rig = new Rig(dir, DatasetSpec.newBuilder());
        b = rig.server("b");
        for (long push : List.of(0x101L, 0x102L)) {
            rig.pushVersion(push, List.of(Map.entry(PUSHED, ("push " + push).getBytes(UTF_8))), "a", "b", "c", "w");
        }
        rig.put(STREAMED, "streamed");
        rig.loop.runFor(1_000);
    }

    @AfterEach
    void stop() {
        rig.close();
    }

    @Test
    void aHaltOverLostRecordsOutlastsARestartAndALogThatLooksWholeAgain() {
        rig.change(dataset -> dataset.setLogFault(
                LogFault.newBuilder().setKind(LogFault.Kind.STREAM_LOST).setMessage("Another topic has its name")));
        rig.loop.runFor(1_000);
        b.stop();
        rig.change(dataset -> dataset.clearLogFault());
        rig.put(STREAMED, "of another history");
        b.start();
        rig.loop.runFor(10_000);

        assertThat(b.replica().getState()).isEqualTo("halted");
        assertThat(b.replica().getTrouble()).contains("Another topic has its name");
        assertThat(b.text(2, STREAMED)).isEqualTo("streamed");
        assertThat(b.read(2, STREAMED).lagMs()).isEqualTo(GetReply.UNKNOWN_LAG_MS);
        assertThat(b.ready()).isTrue();
        assertThatThrownBy(() -> rig.await(b.digest(2, rig.logEnd() + 1))).hasMessageContaining("has halted");
    }

    @Test
    void aFollowerHaltsRatherThanContinueAnotherHistoryFromItsOffset() throws IOException {
        long lost = rig.put(STREAMED, "lost");
        rig.loop.runFor(100);
        rig.replicas().forEach(TestServer::stop);
        rig.memory.truncate(Rig.STREAM, 0, lost);
        TestServer leader = rig.server("a");
        leader.wipe();
        for (int i = 0; i < 5; i++) {
            rig.put(PUSHED, "of another history");
        }
        leader.start();
        rig.awaitServing("a");

        b.setLogAway(true);
        b.start();
        rig.loop.runFor(5_000);
        assertThat(b.replica().getTrouble()).contains("another history");
        assertThat(b.text(2, STREAMED)).isEqualTo("lost");
        assertThat(b.text(2, PUSHED)).isEqualTo("push " + 0x102);
        assertThat(b.read(2, PUSHED).lagMs()).isGreaterThanOrEqualTo(5_000);
    }

    @Test
    void aReplicaThatHoldsLostRecordsIsNotDeletedForAMove() throws IOException {
        rig.memory.truncate(Rig.STREAM, 0, b.replica().getPosition() - 3);
        rig.loop.runUntil(10_000, () -> b.replica().getLogLost());
        rig.loop.runFor(100);
        rig.place("east", "a", "c", "spare");
        rig.loop.runFor(1_000);
        assertThat(b.files("stream")).isNotEmpty();

        rig.deleteDataset();
        rig.loop.runFor(1_000);
        assertThat(b.files("")).isEmpty();
    }

    @Test
    void onceALossIsAcceptedReplicasFollowTheLogAsItIsAndKeepTheirBases() throws IOException {
        long lost = rig.put(STREAMED, "lost");
        rig.loop.runFor(100);
        rig.memory.truncate(Rig.STREAM, 0, lost);
        rig.loop.runFor(10_000);
        assertThat(rig.replicas()).allMatch(server -> server.replica().getLogLost());
        Path witness = witness("102/");
        b.stop();

        rig.change(dataset -> dataset.setLossesAccepted(1));
        b.start();
        rig.loop.runFor(10_000);
        for (TestServer server : rig.replicas()) {
            assertThat(server.text(2, STREAMED)).isEqualTo("streamed");
            assertThat(server.read(2, STREAMED).lagMs()).isLessThan(2_000);
        }
        assertThat(witness).exists();

        lost = rig.put(STREAMED, "lost again");
        rig.loop.runFor(100);
        rig.memory.truncate(Rig.STREAM, 0, lost);
        rig.loop.runFor(10_000);
        assertThat(rig.replicas()).allMatch(server -> "lost again".equals(server.text(2, STREAMED)));
    }

    @Test
    void aDatasetThatTheStateMerelyLacksKeepsItsFiles() throws IOException {
        TestServer c = rig.server("c");
        c.stop();
        rig.forgetDataset();
        c.start();
        rig.loop.runFor(130_000);
        for (TestServer server : List.of(b, c)) {
            assertThat(server.files("index")).hasSize(2);
            assertThat(server.report().getTroublesList())
                    .singleElement()
                    .asString()
                    .contains("keeps 1 replicas");
        }
    }

    @Test
    void swappedBasesAreKeptAndNotServed() throws IOException {
        b.stop();
        swapBases();
        b.start();
        rig.loop.runFor(10_000);
        assertThat(b.read(2, PUSHED).outcomes()[0]).isIn(Outcome.NOT_SERVING, Outcome.NO_VERSION);
        assertThat(b.replica().getTrouble()).contains("holds the files of");
        assertThat(b.replica().getLogLost()).isFalse();

        b.stop();
        swapBases();
        b.start();
        rig.awaitServing("b");
        assertThat(b.text(2, PUSHED)).isEqualTo("push " + 0x102);
    }

    private void swapBases() throws IOException {
        List<Path> bases = b.files("index").stream().map(Path::getParent).toList();
        Path aside = Files.move(bases.get(0), bases.get(0).resolveSibling("aside"));
        Files.move(bases.get(1), bases.get(0));
        Files.move(aside, bases.get(1));
    }

    @ParameterizedTest
    @CsvSource({"102/blocks, 101/, stream/", "101/index, 102/, stream/", "stream/, 101/, 102/"})
    void damageToOneStoreLeavesTheOthersAlone(String damaged, String one, String other) throws IOException {
        List<Path> witnesses = List.of(witness(one), witness(other));
        Path gone = witness(damaged);
        Path file = b.files(damaged).stream()
                .filter(path -> path.toFile().length() > 0)
                .findFirst()
                .orElseThrow();
        try (RandomAccessFile open = new RandomAccessFile(file.toFile(), "rw")) {
            open.seek(open.length() - 1);
            int found = open.read();
            open.seek(open.length() - 1);
            open.write(found ^ 1);
        }
        rig.loop.runUntil(60_000, () -> b.count("corrupt.replicas") == 1);
        rig.loop.runFor(5_000);
        assertThat(b.text(1, PUSHED)).isEqualTo("push " + 0x101);
        assertThat(b.text(2, PUSHED)).isEqualTo("push " + 0x102);
        assertThat(b.text(2, STREAMED)).isEqualTo("streamed");
        assertThat(gone).doesNotExist();
        assertThat(witnesses).allSatisfy(witness -> assertThat(witness).exists());
    }

    /** A file that goes when its store's directory does. */
    private Path witness(String store) throws IOException {
        return Files.createFile(b.files(store).getFirst().resolveSibling("witness"));
    }

    @Test
    void anUnexpectedExceptionHaltsTheReplicaWhichAnswersFromItsFiles() {
        // No fold gives a dataset without trim marks.
        rig.change(dataset -> dataset.clearTrim());
        rig.put(STREAMED, "unseen");
        rig.loop.runFor(5_000);
        assertThat(b.replica().getTrouble()).contains("IndexOutOfBounds");
        assertThat(b.count("halted.replicas")).isEqualTo(1);
        assertThat(b.text(2, STREAMED)).isEqualTo("streamed");
        assertThat(b.read(2, STREAMED).lagMs()).isBetween(5_000L, 10_000L);
    }

    @Test
    void aFollowerWithAFullDiskSaysSoAndCatchesUpOnceThereIsRoom() throws IOException {
        b.stop();
        b.machine = new Resources.Machine(1, 8 << 20, 1L << 30, 1L << 30);
        b.start();
        rig.awaitServing("b");
        Path filler = Files.write(Path.of(b.node.dir(), "filler"), new byte[7 << 20]);
        rig.loop.runFor(1_000);
        rig.put(STREAMED, "newer");
        rig.loop.runFor(15_000);
        assertThat(b.replica().getOutOfRoom()).isTrue();
        assertThat(b.replica().getTrouble()).contains("disk is full");
        assertThat(b.read(2, STREAMED).lagMs()).isGreaterThanOrEqualTo(15_000);

        Files.delete(filler);
        rig.loop.runUntil(3_000, () -> "newer".equals(b.text(2, STREAMED)));
        rig.loop.runUntil(5_000, () -> !b.replica().getOutOfRoom());
        assertThat(b.replica().getTrouble()).isEmpty();
    }

    @Test
    void aBacklogLargerThanTheDiskIsCompactedAsItArrives() throws IOException {
        b.stop();
        for (int i = 0; i < 400; i++) {
            rig.put(STREAMED, i + "x".repeat(100_000));
        }
        rig.put(STREAMED, "last");
        // With no peer to hand it a compacted copy, all 40 MB pass through its 16.
        List.of("a", "c", "w").forEach(name -> rig.server(name).stop());
        b.machine = new Resources.Machine(1, 16 << 20, 1L << 30, 1L << 30);
        b.start();
        rig.loop.runUntil(120_000, () -> b.replica().getServing());
        assertThat(b.text(2, STREAMED)).isEqualTo("last");
    }
}
