package dev.tarn.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tarn.broker.kafka.NoteWaiter;
import dev.tarn.broker.kafka.Placement;
import dev.tarn.known.KnownBug;
import dev.tarn.proto.Call;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Reply;
import dev.tarn.proto.Server;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.runtime.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.image.MetadataImage;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A partition that is in sync in east and central, with a server in each region, whose address is the region's name. */
class NotesTest implements NoteWaiter, Transport {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private final Set<String> down = ConcurrentHashMap.newKeySet();
    private final NodeTroubles health = new NodeTroubles("log0");
    private final CompletableFuture<Void> saved = new CompletableFuture<>();
    private Notes notes;

    @BeforeEach
    void start(@TempDir Path root) throws IOException {
        ClusterConfig cluster = LogNodes.cluster(root, 1000, 3);
        NodeConfig self = cluster.nodes().getFirst();
        ClusterState.Builder state = ClusterState.newBuilder().setNextOffset(1);
        for (String region : List.of("east", "central", "west")) {
            Servers.put(
                    state,
                    region,
                    Server.newBuilder()
                            .setName(region)
                            .setRegion(region)
                            .setAddress(region)
                            .build());
        }
        notes = new Notes(
                Disk.open(cluster.id(), self, new KafkaFiles(cluster, self)),
                health,
                new KnownWitnesses(cluster, state::build, this),
                () -> Optional.of(new Placement(MetadataImage.EMPTY, 1)));
    }

    @AfterEach
    void stop() {
        notes.close();
    }

    @Test
    void theServersOfTheRegionThatIsOutOfSyncStandInForThoseOfAnother() {
        down.add("east");
        trySaving();
        assertThat(saved).succeedsWithin(PATIENCE);
    }

    @Test
    void savesWaitWhileOnlyOneRegionHasTheNote() {
        awaitStall();
        down.remove("east");
        assertThat(saved).succeedsWithin(PATIENCE);
        await().atMost(PATIENCE).until(() -> health.report().getWaiting().isEmpty());
    }

    @Test
    @KnownBug(value = "H52", failsWith = "a save while two regions' log nodes are up")
    void savesGoOnWithARegionLostAndTheServersOfAnotherDown() {
        down.addAll(List.of("east", "west"));
        trySaving();
        await().atMost(PATIENCE)
                .until(() -> saved.isDone() || !health.report().getWaiting().isEmpty());
        assertThat(saved).as("a save while two regions' log nodes are up").isCompleted();
    }

    @Test
    void anOperatorCanWaiveIt() {
        awaitStall();
        await().atMost(PATIENCE).until(() -> {
            notes.waive();
            return saved.isDone();
        });
    }

    private void awaitStall() {
        down.addAll(List.of("east", "west"));
        trySaving();
        await().atMost(PATIENCE).until(() -> health.report().getWaiting().contains("servers of [east]"));
        assertThat(saved).isNotDone();
    }

    @Override
    public Set<String> regionsInSync() {
        return Set.of("east", "central");
    }

    @Override
    public void trySaving() {
        if (notes.cover(this, _ -> true)) {
            saved.complete(null);
        }
    }

    @Override
    public CompletableFuture<Reply> call(String address, Call call, long timeoutMs) {
        return down.contains(address)
                ? CompletableFuture.failedFuture(new TarnException(ErrorCode.UNAVAILABLE, "It is down"))
                : CompletableFuture.completedFuture(Reply.getDefaultInstance());
    }

    @Override
    public CompletableFuture<GetReply> get(String address, GetRequest request, long timeoutMs) {
        throw new UnsupportedOperationException();
    }
}
