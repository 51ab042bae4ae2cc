package dev.tarn.controller;

import static dev.tarn.controller.FakeCluster.DATASET_ID;
import static dev.tarn.controller.FakeCluster.command;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.tarn.known.KnownBug;
import dev.tarn.log.Topic;
import dev.tarn.proto.BeginPush;
import dev.tarn.proto.Call;
import dev.tarn.proto.Command;
import dev.tarn.proto.CreateDataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.LogFault;
import dev.tarn.proto.Quota;
import dev.tarn.proto.Reply;
import dev.tarn.proto.SetDrained;
import dev.tarn.proto.SyncState;
import dev.tarn.protocol.control.Lineage;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.protocol.runtime.Transport;
import dev.tarn.protocol.state.StateFollower;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What controllers and their followers do when the log is not what it was. */
class IdentityTest {
    private static final Topic STREAM = Topic.stream(DATASET_ID);
    private static final Command.Builder CREATE = command()
            .setCreateDataset(
                    CreateDataset.newBuilder().setSpec(DatasetSpec.newBuilder().setPartitions(2)));

    @Test
    void aLogThatLostItsEndIsNotFollowedEvenOnceItHasGrownAgain() {
        FakeCluster cluster = new FakeCluster();
        long backup = cluster.state().getNextOffset();
        cluster.run(CREATE);
        cluster.join(cluster.admin.append(STREAM, 0, new byte[1]));
        cluster.loop.runFor(10_000);
        StateFollower server = cluster.servers.get("east-s0").follower;
        cluster.paused.addAll(cluster.servers.keySet());
        long held = cluster.state().getNextOffset();

        cluster.log.truncate(Topic.CONTROL, 0, backup);
        cluster.loop.runFor(1_000);
        assertThat(cluster.controllers.values())
                .allMatch(controller -> controller.logLost().isPresent());
        List.copyOf(cluster.controllers.keySet()).forEach(cluster::startController);
        cluster.loop.runUntil(60_000, () -> cluster.state().getNextOffset() > held);
        cluster.paused.clear();
        cluster.loop.runFor(200_000);

        assertThat(server.state().getDatasetsMap()).containsKey(FakeCluster.DATASET);
        assertThat(server.logLost().orElseThrow()).contains("has lost records");
        assertThat(cluster.loop.nowMs() - server.freshness().asOfMs()).isGreaterThan(200_000);
        assertThat(States.healthyRegions(cluster.state())).isEmpty();
        // The controllers' state has never heard of the dataset.
        assertThat(cluster.join(cluster.admin.topics())).contains(STREAM);
        assertThat(cluster.controllers.get("central-c0").topics().stray()).isOne();
    }

    @Test
    @KnownBug(value = "H2053", failsWith = "once the log is whole again")
    void controllersGoOnOnceTheLogHasItsEndAgain() {
        FakeCluster cluster = new FakeCluster();
        long backup = cluster.state().getNextOffset();
        cluster.loop.runFor(10_000);
        cluster.log.truncate(Topic.CONTROL, 0, backup);
        cluster.loop.runFor(60_000);
        assertThat(cluster.controllers.values())
                .allMatch(controller -> controller.logLost().isPresent());

        cluster.log.undoTruncation(Topic.CONTROL, 0, Long.MAX_VALUE);
        cluster.loop.runFor(120_000);
        assertThat(cluster.controllers.values())
                .as("once the log is whole again")
                .allMatch(controller -> controller.logLost().isEmpty());
    }

    @Test
    void aControllerThatHasSeenMoreOfTheLogDoesNotGoOn() {
        FakeCluster cluster = new FakeCluster();
        long backup = cluster.state().getNextOffset();
        cluster.loop.runFor(10_000);
        cluster.lastSeen = Lineage.position(cluster.state());
        cluster.log.truncate(Topic.CONTROL, 0, backup);
        List.copyOf(cluster.controllers.keySet()).forEach(cluster::startController);
        cluster.loop.runFor(60_000);
        assertThat(cluster.controllers.values())
                .noneMatch(Controller::ready)
                .allMatch(controller -> controller.logLost().orElseThrow().contains("has read it up to"));

        cluster.join(cluster.admin.delete(Topic.CONTROL));
        cluster.startController("east-c0");
        cluster.loop.runFor(60_000);
        assertThat(cluster.join(cluster.admin.topics())).isEmpty();
    }

    @Test
    void aStreamThatIsMadeAnewStaysLost() {
        FakeCluster cluster = new FakeCluster();
        cluster.run(CREATE);
        cluster.join(cluster.admin.delete(STREAM));
        cluster.join(cluster.admin.create(STREAM, 2));
        cluster.loop.runUntil(5_000, () -> cluster.dataset().getLogFault().getKind() == LogFault.Kind.STREAM_LOST);
        assertThatThrownBy(() -> cluster.run(command().setBeginPush(BeginPush.getDefaultInstance())))
                .hasMessageContaining("takes no pushes");
    }

    @Test
    void aLogInFormatOneGetsItsIdentityAndTakesNoCommandUntilThen() {
        FakeCluster cluster = new FakeCluster(before -> {
            before.join(before.admin.create(Topic.CONTROL, 1));
            before.join(before.admin.create(STREAM, 2));
            before.join(before.admin.append(
                    Topic.CONTROL, 0, ControlFold.record(CREATE.build()).toByteArray()));
        });
        assertThat(States.upgraded(cluster.state())).isFalse();
        assertThatThrownBy(() -> cluster.run(command().setSetQuota(Quota.getDefaultInstance())))
                .hasMessageContaining("still in format 1");

        cluster.loop.runUntil(15_000, () -> cluster.dataset().getTopicId() != 0);
        assertThat(cluster.state().getMembers().getServingRegionsList()).containsExactly("central", "east", "west");
        cluster.loop.runFor(1_000);
        assertThat(cluster.servers.values())
                .allMatch(server -> States.upgraded(server.follower.state())
                        && server.follower.logLost().isEmpty());
    }

    @Test
    void aDatasetOfFormatOneKeepsTheSpellingOfItsDurations() {
        Command.Builder create = CREATE.clone();
        create.getCreateDatasetBuilder().setSchema("""
                        {"type": "record", "name": "R", "fields": [
                          {"name": "id", "type": {"type": "long", "logicalType": "duration-millis"}}]}""").getSpecBuilder().addKeyColumns("id");
        FakeCluster cluster = new FakeCluster(before -> {
            before.join(before.admin.create(Topic.CONTROL, 1));
            before.join(before.admin.create(STREAM, 2));
            before.join(before.admin.append(
                    Topic.CONTROL, 0, ControlFold.record(create.build()).toByteArray()));
        });
        cluster.loop.runUntil(60_000, () -> States.inFormat(cluster.state(), ControlFold.FORMAT));
        assertThat(cluster.dataset().getSpec().getCountsDurations()).isTrue();
    }

    @Test
    void aNewLogsEmptyStateWinsNoRaceAgainstASlowServer() {
        FakeCluster old = new FakeCluster();
        old.run(CREATE);
        old.loop.runFor(1_000);
        Call first = Call.newBuilder()
                .setSyncState(SyncState.newBuilder().setPosition(Lineage.position(ControlFold.EMPTY)))
                .build();
        Reply servers = old.join(old.call("east-s0:1", first, 1_000));
        FakeCluster anew = new FakeCluster();
        // Both logs have one id here, so only being further on keeps its state from being replaced.
        anew.loop.runFor(20_000);
        Transport transport = Reflection.newProxy(Transport.class, (_, method, args) -> {
            if (!args[0].equals("slow")) {
                return method.invoke(anew, args);
            }
            CompletableFuture<Reply> reply = new CompletableFuture<>();
            anew.loop.schedule(1_000, () -> reply.complete(servers));
            return reply;
        });
        StateFollower client =
                new StateFollower(anew.loop, transport, () -> List.of("slow", "east-c0:1"), ControlFold.EMPTY);
        client.start();
        anew.loop.runFor(1_200);
        assertThat(client.state().getDatasetsMap()).containsKey(FakeCluster.DATASET);
    }

    @Test
    void aLateCommandIsRefusedAndARepeatedOneChangesNothing() {
        FakeCluster cluster = new FakeCluster();
        Command.Builder late = drain(cluster, true).setId(1);
        Command.Builder repeated = drain(cluster, true).setId(2);
        cluster.run(repeated);
        cluster.run(drain(cluster, false).setId(3));

        assertThatThrownBy(() -> cluster.run(late)).hasMessageContaining("changed region west since");
        cluster.run(repeated);
        assertThat(cluster.state().getRegionsOrThrow("west").getDrained()).isFalse();
        assertThatThrownBy(() ->
                        cluster.run(drain(cluster, true).setTermRegion("east").setTerm(7)))
                .hasMessageContaining("Term 7 of region east is over");
    }

    @Test
    void aCommandIsRefusedOnceTheChangesSinceItWasSentAreForgotten() {
        FakeCluster cluster = new FakeCluster();
        cluster.run(CREATE);
        Command.Builder late = drain(cluster, true);
        cluster.run(drain(cluster, false));
        for (int i = 0; i < 300; i++) {
            cluster.run(command().setSetQuota(Quota.getDefaultInstance()));
        }
        assertThatThrownBy(() -> cluster.run(late)).hasMessageContaining("since this one was sent");
    }

    private static Command.Builder drain(FakeCluster cluster, boolean drained) {
        return Command.newBuilder()
                .setSeen(Lineage.position(cluster.state()))
                .setDrainRegion(SetDrained.newBuilder().setName("west").setDrained(drained));
    }
}
