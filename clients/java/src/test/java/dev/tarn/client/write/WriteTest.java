package dev.tarn.client.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.client.FakeCluster;
import dev.tarn.client.RawDataset;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.RecordDataset;
import dev.tarn.client.RecordWrite;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.client.Write;
import dev.tarn.client.WriteResult;
import dev.tarn.client.WriteResult.Outcome;
import dev.tarn.client.session.SessionToken;
import dev.tarn.log.LogRecord;
import dev.tarn.log.Topic;
import dev.tarn.log.memory.MemoryConnection.Fault;
import dev.tarn.log.memory.VirtualLoop;
import dev.tarn.proto.Command;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.FieldUpdates;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.junit.jupiter.api.Test;

class WriteTest {
    private static final byte[] KEY = "17".getBytes(UTF_8);
    private static final int PARTITION = KeyHash.partition(KeyHash.of(KEY), FakeCluster.PARTITIONS);
    private static final Write PUT = Write.put(KEY, new byte[] {1});
    private static final Schema OLD = SchemaBuilder.record("Row")
            .fields()
            .requiredLong("id")
            .requiredInt("count")
            .endRecord();
    private static final Schema NEW = SchemaBuilder.record("Row")
            .fields()
            .requiredLong("id")
            .requiredInt("count")
            .optionalString("city")
            .endRecord();

    private final FakeCluster cluster = new FakeCluster();
    private final VirtualLoop loop = cluster.loop;
    private final TarnClient client = cluster.connect();
    private final RawDataset bytes = client.raw("d");
    private final RecordDataset records = client.records("r");

    WriteTest() {
        cluster.putDataset(2, DatasetSpec.newBuilder().setName("r").addKeyColumns("id"), OLD.toString());
    }

    @Test
    void aBatchWhoseCallerLeftWhileItWaitedIsNotSent() {
        AtomicReference<TarnException> gone = new AtomicReference<>();
        cluster.nodes("controller").forEach(node -> node.silent = true);
        CompletableFuture<WriteResult> write =
                bytes.writeAsync(dataset -> List.of(PUT), null, () -> Optional.ofNullable(gone.get()));
        loop.runFor(2000);
        gone.set(new TarnException(ErrorCode.INVALID, "The caller has gone"));
        cluster.nodes("controller").forEach(node -> node.silent = false);

        assertRefused(write, ErrorCode.INVALID);
        assertThat(logged(1)).isZero();
    }

    private long logged(long datasetId) {
        return cluster.await(cluster.log.endOffsets(Topic.stream(datasetId), FakeCluster.PARTITIONS))
                .get(PARTITION);
    }

    private StreamRecord record(long datasetId, long offset) throws InvalidProtocolBufferException {
        return StreamRecord.parseFrom(cluster.await(cluster.log
                        .open(Topic.stream(datasetId), PARTITION, offset, LogRecord.NO_EPOCH)
                        .next())
                .get(0)
                .value());
    }

    private void assertRefused(CompletableFuture<WriteResult> write, ErrorCode code) {
        WriteResult result = cluster.await(write);
        assertThat(result.outcome()).isEqualTo(Outcome.REFUSED);
        assertThat(result.failure().code()).as(result.failure().getMessage()).isEqualTo(code);
    }

    @Test
    void opensTheStreamOnceAndKeepsTheOrderOfCalls() throws Exception {
        List<CompletableFuture<WriteResult>> writes = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
            writes.add(bytes.writeAsync(List.of(Write.put(KEY, new byte[] {(byte) i}))));
            loop.runFor(i % 10 == 0 ? 1 : 0);
        }
        writes.forEach(write -> cluster.await(write).requireSaved());
        for (int i = 0; i < 100; i++) {
            assertThat(record(1, i).getPut().byteAt(0)).isEqualTo((byte) i);
        }
        assertThat(cluster.commands).singleElement().matches(Command::hasOpenStream);
    }

    @Test
    void sendsNothingOfABatchWithABadWrite() {
        assertRefused(
                bytes.writeAsync(List.of(PUT, Write.delete(new byte[Limits.KEY_BYTES + 1]))), ErrorCode.TOO_LARGE);
        assertRefused(
                bytes.writeAsync(List.of(PUT, Write.set(KEY, FieldUpdates.getDefaultInstance()))), ErrorCode.INVALID);
        assertRefused(
                records.writeAsync(List.of(RecordWrite.delete(17), RecordWrite.put(17, Map.of("count", "many")))),
                ErrorCode.INVALID);
        assertRefused(client.raw("r").writeAsync(List.of(PUT)), ErrorCode.INVALID);
        assertRefused(client.raw("missing").writeAsync(List.of(PUT)), ErrorCode.NOT_FOUND);
        assertThat(logged(1) + logged(2)).isZero();
        assertThat(cluster.commands).isEmpty();
    }

    @Test
    void aBlockingWriteThrowsUnlessItIsSaved() {
        client.close();
        assertThatThrownBy(() -> bytes.put(KEY, KEY)).hasMessage("The client is closed");
        assertThatThrownBy(() -> records.delete(17)).hasMessage("The client is closed");
    }

    @Test
    void aLostAcknowledgementIsUnknownAndIsNotSentAgain() {
        cluster.log.setFault(Fault.REPLIES_LOST);
        WriteResult result = cluster.await(bytes.writeAsync(List.of(PUT)));
        assertThat(result.outcome()).isEqualTo(Outcome.UNKNOWN);
        cluster.log.setFault(Fault.NONE);
        assertThat(logged(1)).isEqualTo(1);
    }

    @Test
    void aBatchThatIsPartlySavedIsNotCalledRefused() {
        WriteResult result = WriteResult.of(Arrays.asList(null, new TarnException(ErrorCode.OVERLOADED, "Full")));
        assertThat(result.outcomes()).containsExactly(Outcome.SAVED, Outcome.REFUSED);
        assertThat(result.failure().code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    }

    @Test
    void onlyTheFirstWriteNeedsAController() {
        cluster.nodes("controller").forEach(node -> node.silent = true);
        assertRefused(bytes.writeAsync(List.of(PUT)), ErrorCode.UNAVAILABLE);
        cluster.changeDataset("d", dataset -> dataset.setStreamed(true));
        loop.runFor(10);
        cluster.await(bytes.writeAsync(List.of(PUT))).requireSaved();
    }

    /** Else a push would have the log trimmed up to its cut, and a rebuild would count a repeat just after that. */
    @Test
    void theFirstIdIsAnnouncedThoughTheStreamIsOpen() {
        cluster.change(state -> state.setLogId(1).setFoundedOffset(state.getNextOffset()));
        cluster.await(bytes.writeAsync(List.of(PUT))).requireSaved();
        loop.runFor(10);
        cluster.await(bytes.writeAsync(List.of(PUT.withId("a")))).requireSaved();
        loop.runFor(10);
        cluster.await(bytes.writeAsync(List.of(PUT.withId("b")))).requireSaved();
        assertThat(cluster.commands)
                .extracting(Command::getActionCase)
                .containsExactly(Command.ActionCase.OPEN_STREAM, Command.ActionCase.TAKE_IDS);
    }

    @Test
    void aSessionReadsItsOwnWrites() {
        Session session = new Session();
        cluster.await(bytes.writeAsync(List.of(PUT), session)).requireSaved();
        CompletableFuture<?> read = bytes.getAsync(KEY, ReadOptions.in(session));
        loop.runFor(1000);
        assertThat(read).isNotDone();
        cluster.nodes("east").forEach(node -> node.position = 1);
        cluster.await(read);
    }

    @Test
    void aSessionsWriteEndsOnceAReplicaHasIt() {
        cluster.await(bytes.writeAsync(List.of(PUT))).requireSaved();
        cluster.nodes("east").forEach(node -> node.position = 100);
        List<Write> many = Collections.nCopies(50, PUT);
        cluster.await(bytes.writeAsync(many, new Session())).requireSaved();
        loop.runFor(1000);
        assertThat(logged(1)).as("no heartbeat was needed").isEqualTo(51);
    }

    @Test
    void aSessionLeavesOutAWriteThatTheLogTookAlongAsItStopped() {
        cluster.await(bytes.writeAsync(List.of(PUT))).requireSaved();
        Session session = new Session();
        CompletableFuture<WriteResult> write = bytes.writeAsync(List.of(PUT), session);
        CompletableFuture<WriteResult> unasked = bytes.writeAsync(List.of(PUT), Session.implicit());
        loop.runFor(100);
        assertThat(unasked).isCompletedWithValueMatching(WriteResult::saved);
        cluster.log.setFault(Fault.REPLIES_LOST);
        assertThat(cluster.await(write).outcome()).isEqualTo(Outcome.UNKNOWN);
        cluster.await(bytes.getAsync(KEY, ReadOptions.in(session)));
    }

    @Test
    void aWriterWithAnOldStateHasTheLogConfirmThatItMissedNoLoss() throws Exception {
        cluster.await(bytes.writeAsync(List.of(PUT))).requireSaved();
        cluster.change(state ->
                state.setLogId(1).setFoundedOffset(state.getNextOffset()).setRaisedFormat(3));
        cluster.changeDataset("d", dataset -> dataset.setLossesAccepted(2).setLossVersion(1));
        loop.runFor(1000);
        cluster.await(bytes.writeAsync(List.of(PUT), Session.implicit())).requireSaved();
        assertThat(logged(1)).as("a recent state needs no heartbeat").isEqualTo(2);

        cluster.cutOff = true;
        loop.runFor(States.LOSS_NEWS_MS);
        Session session = Session.implicit();
        cluster.await(bytes.writeAsync(List.of(PUT, PUT), session)).requireSaved();
        assertThat(logged(1)).isEqualTo(5);
        assertThat(record(1, 4).getLossesAccepted()).isEqualTo(2);
        assertThat(SessionToken.parse(session.token()).versionFloor()).isOne();

        CompletableFuture<WriteResult> unconfirmed = bytes.writeAsync(List.of(PUT), session);
        loop.runFor(5);
        cluster.log.setFault(Fault.CUT_OFF);
        assertThat(cluster.await(unconfirmed).failure()).hasMessageContaining("not part of the session");
        assertThat(session.position(PARTITION)).isEqualTo(4);
    }

    @Test
    void registersANewSchemaAndReadsUnderEither() throws Exception {
        GenericRecord row = new GenericRecordBuilder(NEW)
                .set("id", 17L)
                .set("count", 3)
                .set("city", "Oslo")
                .build();
        WriteResult result = cluster.await(records.writeAsync(List.of(RecordWrite.put(row))));
        result.requireSaved();
        StreamRecord saved = record(2, 0);
        String registered = client.admin().state().getDatasetsOrThrow("r").getSchemas(1);
        assertThat(saved.getSchemaFingerprint()).isEqualTo(KeyHash.of(registered.getBytes(UTF_8)));

        cluster.nodes("")
                .forEach(node -> node.values =
                        (key, version) -> key.equals("17") ? saved.getPut().toByteArray() : null);
        List<GenericRecord> values = cluster.await(records.getAllAsync(List.of("17", 18), ReadOptions.DEFAULT))
                .values();
        assertThat(values.get(0).get("city")).hasToString("Oslo");
        assertThat(values.get(1)).isNull();
        assertThat(cluster.await(records.as(OLD).getAsync(17, ReadOptions.DEFAULT))
                        .value())
                .hasToString("{\"count\": 3}");
        cluster.assertFails(records.select("town").getAsync(17, ReadOptions.DEFAULT), ErrorCode.INVALID);
    }

    @Test
    void refusesAnIncompatibleSchemaByItsField() {
        Schema other = SchemaBuilder.record("Row")
                .fields()
                .requiredLong("id")
                .requiredBoolean("count")
                .endRecord();
        GenericRecord row = new GenericRecordBuilder(other)
                .set("id", 17L)
                .set("count", true)
                .build();
        assertThat(cluster.await(records.writeAsync(List.of(RecordWrite.put(row))))
                        .failure())
                .hasMessageContaining("count");
        assertThat(cluster.commands).isEmpty();
    }

    @Test
    void aReadWaitsForASchemaThatAValueNames() {
        cluster.nodes("").forEach(node -> node.values = (key, version) -> new byte[] {2, 6, 0});
        loop.schedule(300, () -> cluster.changeDataset("r", dataset -> dataset.addSchemas(NEW.toString())));
        assertThat(cluster.await(records.getAsync(17, ReadOptions.DEFAULT)).value())
                .hasToString("{\"count\": 3, \"city\": null}");
    }
}
