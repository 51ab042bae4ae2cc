package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.client.Cut;
import dev.tarn.client.RawDataset;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.RecordWrite;
import dev.tarn.client.Session;
import dev.tarn.client.WriteResult;
import dev.tarn.log.Topic;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.SetSettings;
import dev.tarn.protocol.control.States;
import dev.tarn.push.AsOf;
import dev.tarn.verify.history.Keys;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The stream loses its end, and the operator accepts that. All that is saved afterward must be read. */
class AcceptedLossTest {
    private static void fill(Quiet quiet, long key, int writes) {
        for (int i = 0; i < writes; i++) {
            quiet.put(key, 100 + i);
        }
    }

    /** Returns the end of what is to be kept. */
    private static long writeWhatWillBeLost(Quiet quiet) {
        quiet.put(1, 10);
        quiet.runFor(2_000);
        long kept = quiet.logEnd();
        fill(quiet, 2, 200);
        quiet.runFor(2_000);
        return kept;
    }

    private static void loseAndAccept(Quiet quiet, long kept, String... without) {
        quiet.lose(quiet.stream(), kept);
        accept(quiet, without);
    }

    private static void accept(Quiet quiet, String... without) {
        quiet.runFor(8_000);
        quiet.acceptLoss(without);
        quiet.runFor(10_000);
    }

    @Test
    void aLossThatPassesTheTrimHidesNoLaterWriteAndIsNoFault() {
        Quiet.play(DatasetSpec.newBuilder().setRetireMs(1_000), quiet -> {
            long kept = writeWhatWillBeLost(quiet);
            quiet.push(quiet.cut(), 1_000);
            quiet.lose(quiet.stream(), kept);
            accept(quiet);
            assertThat(quiet.dataset().getTrim(0)).isGreaterThan(quiet.logEnd());
            quiet.put(1, 11);
            fill(quiet, 2, 300);
            quiet.runFor(90_000);

            assertThat(quiet.world.line("east", 0))
                    .map(server -> quiet.ask(server, 1).stamp())
                    .containsOnly(11L);
            assertThat(quiet.dataset().getLogFault().getMessage()).isEmpty();
        });
    }

    @Test
    void aLossThatPassesACutHidesNoLaterWrite() {
        Quiet.play(quiet -> {
            long kept = writeWhatWillBeLost(quiet);
            quiet.push(quiet.cut(), 1_000);
            loseAndAccept(quiet, kept);
            quiet.put(1, 11);
            quiet.runFor(2_000);
            assertThat(quiet.read(1, ReadOptions.DEFAULT)).isEqualTo(11);
            assertThat(quiet.read(2, ReadOptions.DEFAULT)).isEqualTo(1_000);
        });
    }

    @Test
    void aWriteThatGetsBelowACutBeforeTheHaltIsNotCalledSaved() {
        Quiet.play(quiet -> {
            long kept = writeWhatWillBeLost(quiet);
            quiet.push(quiet.cut(), 1_000);
            quiet.lose(quiet.stream(), kept);
            assertThat(quiet.tryPut(1, 11, null).outcome()).isEqualTo(WriteResult.Outcome.UNKNOWN);
        });
    }

    @Test
    void erasuresAndPushesGoOnAfterALossThatTookTheWholeLedger() {
        Quiet.play(quiet -> {
            long kept = writeWhatWillBeLost(quiet);
            var erasures = quiet.admin().erasures(Rows.DATASET);
            quiet.await(erasures.erase(List.of(1L), new Session()));
            quiet.push(quiet.cut(), 1_000);
            quiet.await(
                    quiet.world.log.memory().delete(Topic.ledger(quiet.dataset().getId())));
            loseAndAccept(quiet, kept);

            quiet.await(erasures.erase(List.of(1L), new Session()));
            quiet.push(quiet.cut(), 2_000);
            assertThat(quiet.read(1, ReadOptions.DEFAULT)).isEqualTo(Quiet.ABSENT);
            assertThat(quiet.read(2, ReadOptions.DEFAULT)).isEqualTo(2_000);
        });
    }

    @Test
    void noErasedKeyShowsBeforeTheLedgerIsAppliedAgain() {
        Quiet.play(DatasetSpec.newBuilder().setRetireMs(1_000), quiet -> {
            quiet.put(2, 20);
            quiet.await(quiet.admin().erasures(Rows.DATASET).erase(List.of(1L), new Session()));
            quiet.runFor(12_000);
            quiet.push(quiet.cut(), 1_000);
            quiet.runFor(90_000);
            long trim = quiet.dataset().getTrim(0);
            assertThat(trim).isPositive();
            quiet.world.log.stall(Topic.ledger(quiet.dataset().getId()));
            loseAndAccept(quiet, trim);
            quiet.put(1, 11);
            quiet.runFor(2_000);

            assertThat(quiet.world.line("east", 0))
                    .map(server -> quiet.ask(server, 1).stamp())
                    .doesNotContain(11L);
        });
    }

    @Test
    void aWriteThatAPushHasStaysARepeatThoughTheLogHasLostIt() {
        Quiet.play(quiet -> {
            Runnable write = () -> quiet.await(quiet.client
                            .tarn()
                            .records(Rows.DATASET)
                            .writeAsync(
                                    List.of(RecordWrite.put(3L, Rows.fields(30)).withId("once"))))
                    .requireSaved();
            long kept = writeWhatWillBeLost(quiet);
            write.run();
            quiet.push(quiet.cut(), 1_000);
            loseAndAccept(quiet, kept);

            write.run();
            quiet.runFor(2_000);

            assertThat(quiet.read(3, ReadOptions.DEFAULT))
                    .as("a retried write that the push has")
                    .isEqualTo(1_000);
        });
    }

    @Test
    void aPushWhoseTopicWasLostOutlastsALaterLossOfAllServers() {
        Quiet.play(quiet -> {
            long kept = writeWhatWillBeLost(quiet);
            quiet.push(quiet.cut(), 1_000);
            Dataset dataset = quiet.dataset();
            quiet.lose(
                    Topic.batch(dataset.getId(), States.currentVersion(dataset).getPushId()), 0);
            loseAndAccept(quiet, kept);
            quiet.runFor(60_000);

            quiet.rebuildAll();
            quiet.runFor(20_000);

            assertThat(quiet.ask(quiet.servers().getFirst(), 1).stamp())
                    .as("the pushed row")
                    .isEqualTo(1_000);
        });
    }

    @Test
    void aSessionThatSawLostRecordsGoesOn() {
        Quiet.play(quiet -> {
            long kept = writeWhatWillBeLost(quiet);
            Session session = new Session();
            quiet.tryPut(2, 20, session).requireSaved();
            quiet.runFor(1_000);
            loseAndAccept(quiet, kept);
            quiet.tryPut(1, 11, session).requireSaved();
            assertThat(quiet.read(1, ReadOptions.in(session))).isEqualTo(11);
        });
    }

    @Test
    void aCutFromBeforeTheLossIsRefused() {
        Quiet.play(quiet -> {
            long kept = writeWhatWillBeLost(quiet);
            Cut cut = Cut.parse(
                    quiet.await(Cut.take(quiet.client.tarn(), Rows.DATASET)).text());
            loseAndAccept(quiet, kept);
            fill(quiet, 3, 300);
            assertThatThrownBy(() -> quiet.push(AsOf.cut(cut), 1_000)).hasStackTraceContaining("before a loss");
            quiet.push(
                    AsOf.cut(Cut.parse(quiet.await(Cut.take(quiet.client.tarn(), Rows.DATASET))
                            .text())),
                    1_000);
        });
    }

    /** The server is further along than any other, so nobody else knows of its position. */
    private static void loseAndAcceptWithout(Quiet quiet, SimServer away) {
        long kept = writeWhatWillBeLost(quiet);
        List<SimNode> others = quiet.world.nodes().stream()
                .filter(node -> node instanceof SimServer && !node.equals(away))
                .toList();
        others.forEach(SimNode::crash);
        fill(quiet, 2, 200);
        quiet.runFor(5_000);
        away.crash();
        quiet.lose(quiet.stream(), kept);
        others.forEach(SimNode::start);
        accept(quiet, away.config.name());
    }

    @Test
    void aServerThatHasNotHeardOfAnAcceptedLossServesNoLaterSession() {
        Quiet.play(quiet -> {
            SimServer away = quiet.world.line("east", 0).getLast();
            loseAndAcceptWithout(quiet, away);
            Session writer = new Session();
            quiet.tryPut(1, 11, writer).requireSaved();
            quiet.runFor(2_000);
            Session reader = new Session();
            assertThat(quiet.read(1, ReadOptions.in(reader))).isEqualTo(11);

            quiet.world.nodes().forEach(SimNode::crash);
            away.start();
            quiet.runFor(15_000);
            // This client has only that server's state.
            RawDataset stale = quiet.world.newClient("stale", "east").tarn().raw(Rows.DATASET);
            quiet.await(stale.getAsync(Keys.bytes(1), ReadOptions.DEFAULT));
            for (Session session : List.of(writer, reader)) {
                ReadOptions options = ReadOptions.in(Session.fromToken(session.token()));
                assertThatThrownBy(() -> quiet.await(stale.getAsync(Keys.bytes(1), options)))
                        .hasStackTraceContaining("has caught up with the session");
            }
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 600})
    void aServerThatWasAwayGivesUpTheLostRecordsToo(int laterWrites) {
        Quiet.play(quiet -> {
            SimServer away = quiet.world.line("east", 0).getLast();
            loseAndAcceptWithout(quiet, away);
            quiet.put(1, 11);
            fill(quiet, 3, laterWrites);
            quiet.runFor(5_000);
            away.start();
            quiet.runFor(15_000);
            assertThat(quiet.ask(away, 1).stamp()).isEqualTo(11);
            assertThat(quiet.ask(away, 2).stamp()).isEqualTo(Quiet.ABSENT);
            quiet.put(1, 12);
        });
    }

    @Test
    void noPositionIsUsedAgain() {
        Quiet.play(quiet -> {
            loseAndAcceptWithout(quiet, quiet.world.line("east", 0).getLast());
            Session session = new Session();
            quiet.tryPut(1, 11, session).requireSaved();
            assertThat(session.position(0)).as("past the 400 lost writes").isGreaterThan(400);
            assertThat(quiet.logEnd()).as("without padding").isLessThan(200);
        });
    }

    @Test
    void aLossOfAWholeGenerationIsOutlastedByCheckpointsTrimsAndGrowth() {
        Quiet.play(DatasetSpec.newBuilder().setRetireMs(2_000), quiet -> {
            long kept = writeWhatWillBeLost(quiet);
            loseAndAccept(quiet, kept + 100);
            quiet.put(3, 30);
            quiet.runFor(2_000);
            loseAndAccept(quiet, kept);
            Session session = new Session();
            quiet.tryPut(4, 40, session).requireSaved();
            quiet.await(quiet.admin()
                    .submit(Command.newBuilder()
                            .setDataset(Rows.DATASET)
                            .setSetSettings(SetSettings.newBuilder().setCheckpointMs(5_000))
                            .build()));
            quiet.runFor(20_000);
            assertThat(quiet.dataset().getTrim(0)).isGreaterThanOrEqualTo(session.position(0));
            quiet.tryPut(5, 50, session).requireSaved();
            quiet.await(quiet.admin().grow(Rows.DATASET, 4, Duration.ofMinutes(1)));
            quiet.runFor(10_000);

            assertThat(quiet.dataset().hasLogFault()).isFalse();
            assertThat(List.of(1, 2, 3, 4, 5))
                    .map(key -> quiet.read(key, ReadOptions.in(session)))
                    .containsExactly(10L, Quiet.ABSENT, Quiet.ABSENT, 40L, 50L);
        });
    }

    @Test
    void aServerThatHasNoneOfThemGoesOn() {
        Quiet.play(quiet -> {
            SimServer away = quiet.world.line("east", 0).getLast();
            quiet.put(3, 30);
            quiet.runFor(2_000);
            away.crash();
            loseAndAccept(quiet, writeWhatWillBeLost(quiet), away.config.name());
            away.start();
            quiet.runFor(15_000);
            assertThat(quiet.ask(away, 1).stamp()).isEqualTo(10);
        });
    }
}
