package dev.tarn.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tarn.proto.Call;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Push;
import dev.tarn.proto.ScanRows;
import dev.tarn.protocol.get.GetReply.Outcome;
import dev.tarn.records.DatasetCodec;
import dev.tarn.store.stream.StoredWrites;
import dev.tarn.store.stream.StreamChunkBuilder;
import dev.tarn.store.stream.StreamState;
import dev.tarn.store.stream.StreamStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Stores from which an earlier release has left out the set that started a record. */
class RefetchTest {
    private static final String SCHEMA = """
            {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "string"},
              {"name": "x", "type": "int", "default": 0}, {"name": "y", "type": "int", "default": 0},
              {"name": "credits", "type": "int", "default": %d}]}""";
    private static final String KEY = Rig.keys(1).getFirst();

    private Rig rig;
    private long start;

    @BeforeEach
    void start(@TempDir Path dir) {
        rig = new Rig(dir, DatasetSpec.newBuilder().addKeyColumns("id"));
        rig.change(dataset -> dataset.addSchemas(SCHEMA.formatted(100)));
        start = set(1, "x");
    }

    @AfterEach
    void stop() {
        rig.close();
    }

    @Test
    void allReplicasGetTheDefaultsOfThatSetAndFetchOnlyOnce() throws IOException {
        writeUnderTwoSchemas();
        for (TestServer server : rig.replicas()) {
            asAnEarlierReleaseLeftIt(server);
        }
        rig.replicas().forEach(TestServer::start);
        for (TestServer server : rig.replicas()) {
            rig.loop.runUntil(30_000, server::ready);
            assertThat(credits(server)).as("once %s is ready", server).isEqualTo(100);
        }

        assertRestartKeepsStore(rig.server("w"));
    }

    @Test
    void noReplicaCopiesSuchAStore() throws IOException {
        writeUnderTwoSchemas();
        rig.replicas().forEach(TestServer::stop);
        TestServer a = rig.server("a");
        asAnEarlierReleaseLeftIt(a);
        a.setLogAway(true);
        a.start();
        rig.loop.runFor(3_000);
        assertThat(a.read(0, KEY).outcomes()[0]).isEqualTo(Outcome.NOT_SERVING);

        TestServer b = rig.server("b");
        MoreFiles.deleteRecursively(streamDir(b), RecursiveDeleteOption.ALLOW_INSECURE);
        b.start();
        rig.awaitServing("b");
        assertThat(credits(b)).isEqualTo(100);
    }

    @Test
    void theOnlyCopyOfALostRecordIsKept() throws IOException {
        writeUnderTwoSchemas();
        long lost = set(2, "credits");
        rig.loop.runFor(1_000);
        rig.replicas().forEach(TestServer::stop);
        TestServer a = rig.server("a");
        asAnEarlierReleaseLeftIt(a);
        rig.memory.truncate(Rig.STREAM, 0, lost);
        a.setLogAway(true);
        a.start();
        rig.loop.runFor(3_000);
        a.setLogAway(false);
        rig.loop.runFor(10_000);

        assertThat(credits(a)).isEqualTo(7);
    }

    @Test
    void soIsAStoreWhoseFirstRecordsTheLogLacks() throws IOException {
        writeUnderTwoSchemas();
        rig.replicas().forEach(TestServer::stop);
        TestServer a = rig.server("a");
        asAnEarlierReleaseLeftIt(a);
        rig.await(rig.log.trim(Rig.STREAM, List.of(start + 1, 0L)));
        a.start();
        rig.loop.runFor(10_000);

        assertThat(credits(a)).isEqualTo(0);
    }

    @Test
    void anOnlyCopyIsServedWhileTheLogHoldsItsStreamBack() throws IOException {
        writeUnderTwoSchemas();
        long lost = set(2, "credits");
        rig.loop.runFor(1_000);
        rig.replicas().forEach(TestServer::stop);
        TestServer a = rig.server("a");
        asAnEarlierReleaseLeftIt(a);
        rig.memory.truncate(Rig.STREAM, 0, lost);
        rig.memory.stall(Rig.STREAM, 0);
        a.start();
        rig.loop.runFor(10_000);
        assertThat(a.replica().getLogLost()).isTrue();
        assertThat(credits(a)).isEqualTo(7);
    }

    @Test
    void aSlowLogDoesNotPassForOneThatLacksRecords() throws IOException {
        writeUnderTwoSchemas();
        rig.replicas().forEach(TestServer::stop);
        TestServer a = rig.server("a");
        asAnEarlierReleaseLeftIt(a);
        // After a heartbeat, its acknowledgement and the store's last record comes the first.
        AtomicInteger messages = new AtomicInteger();
        a.log.setDelayMs(() -> messages.incrementAndGet() == 4 ? 60_000 : 0);
        a.start();
        rig.loop.runFor(5_000);
        assertThat(a.read(0, KEY).outcomes()[0]).isEqualTo(Outcome.NOT_SERVING);
        rig.awaitServing("a");
        assertThat(credits(a)).isEqualTo(100);
    }

    @Test
    void aStoreOfOneSchemaStays() throws IOException {
        set(1, "x");
        rig.loop.runFor(1_000);
        TestServer w = rig.server("w");
        asAnEarlierReleaseLeftIt(w);

        assertRestartKeepsStore(w);
    }

    @Test
    void butNotIfItsSetsExpireOverACheckpointOfTheFirstRelease() throws IOException {
        set(1, "x");
        rig.loop.runFor(1_000);
        TestServer w = rig.server("w");
        asAnEarlierReleaseLeftIt(w);
        rig.change(dataset -> dataset.addPushes(Push.newBuilder().setId(9).setCheckpointOf(0))
                .getSpecBuilder()
                .setTtlMs(3_600_000));
        Path witness = Files.createFile(streamDir(w).resolve("witness"));
        w.start();
        rig.loop.runUntil(30_000, w::ready);
        assertThat(witness).doesNotExist();
    }

    @Test
    void butNotOneWhoseServerWasUpgradedAfterTheClusterAndNoReadSeesIt() throws IOException {
        rig.raiseFormat();
        set(1, "y");
        rig.loop.runFor(10_000);
        TestServer c = rig.server("c");
        asAnEarlierReleaseLeftIt(c);
        c.setLogAway(true);
        c.start();
        rig.loop.runFor(3_000);
        assertThat(c.read(0, KEY).outcomes()[0]).isEqualTo(Outcome.NOT_SERVING);

        c.setLogAway(false);
        rig.awaitServing("c");
        assertThat(c.bytes(0, KEY)).isEqualTo(rig.server("a").bytes(0, KEY));
    }

    @Test
    void norOneThatWasRewrittenInexactly() throws IOException {
        set(1, "y");
        rig.loop.runFor(10_000);
        TestServer c = rig.server("c");
        asAnEarlierReleaseLeftIt(c);
        Files.createFile(streamDir(c).resolve("inexact"));
        c.start();
        rig.awaitServing("c");
        assertThat(c.bytes(0, KEY)).isEqualTo(rig.server("a").bytes(0, KEY));
    }

    @Test
    void aReplicaThatHasNoneOfItsStreamYetGivesNoExport() throws IOException {
        rig.change(dataset -> dataset.setStreamed(true));
        rig.loop.runFor(10_000);
        rig.replicas().forEach(TestServer::stop);
        TestServer a = rig.server("a");
        MoreFiles.deleteRecursively(streamDir(a), RecursiveDeleteOption.ALLOW_INSECURE);
        a.setLogAway(true);
        a.start();
        rig.loop.runFor(3_000);
        Call scan = Call.newBuilder()
                .setScanRows(ScanRows.newBuilder().setDatasetId(Rig.DATASET))
                .build();
        assertThatThrownBy(() -> rig.await(a.receive(scan))).hasMessageContaining("doesn't hold version 0 whole");

        a.setLogAway(false);
        rig.awaitServing("a");
        assertThat(rig.await(a.receive(scan)).getRowPage().getPosition()).isPositive();
    }

    private void assertRestartKeepsStore(TestServer server) throws IOException {
        server.stop();
        Path witness = Files.createFile(streamDir(server).resolve("witness"));
        server.start();
        rig.loop.runUntil(30_000, server::ready);
        assertThat(witness).exists();
        assertThat(credits(server)).isEqualTo(100);
    }

    private void writeUnderTwoSchemas() {
        rig.change(dataset -> dataset.addSchemas(SCHEMA.formatted(0)));
        set(2, "y");
        set(1, "x");
        rig.loop.runFor(10_000);
    }

    private long set(int schemaId, String field) {
        DatasetCodec codec = DatasetCodec.of(rig.dataset());
        return rig.append(Rig.record(KEY)
                .setSchemaFingerprint(codec.schemas().fingerprint(schemaId))
                .setSet(codec.updates().fromJava(Map.of(field, 7)).toBuilder().setSchemaId(schemaId)));
    }

    private Object credits(TestServer server) {
        return DatasetCodec.of(rig.dataset())
                .values()
                .toRecord(server.bytes(0, KEY))
                .get("credits");
    }

    /** Without the first set, and without this release's notes and deltas. */
    private static void asAnEarlierReleaseLeftIt(TestServer server) throws IOException {
        server.stop();
        Path dir = streamDir(server);
        StreamChunkBuilder compacted = new StreamChunkBuilder(0);
        StreamStore whole = StreamStore.open(dir, 1 << 20);
        whole.readChunk(0, 1 << 20).entries(StoredWrites.FOLDED).stream()
                .skip(1)
                .forEach(compacted::add);
        StreamState end = whole.state();
        whole.delete();
        try (StreamStore store = StreamStore.open(dir, 1 << 20)) {
            store.apply(compacted.finish(end.position(), end.epoch(), end.clock()));
        }
    }

    private static Path streamDir(TestServer server) {
        return Path.of(server.node.dir(), "replicas", "%016x-0".formatted(Rig.DATASET), "stream");
    }
}
