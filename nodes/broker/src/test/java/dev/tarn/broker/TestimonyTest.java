package dev.tarn.broker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.log.KafkaLayout;
import dev.tarn.log.Topic;
import dev.tarn.proto.ReplicaReport;
import dev.tarn.proto.Server;
import dev.tarn.proto.ServerReport;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TestimonyTest {
    private final KafkaLayout layout = new KafkaLayout(LogNodes.cluster(Path.of("unused"), 12000, 3));
    private final List<Server> servers = Stream.of("east1", "east2", "east3", "west1")
            .map(name -> Server.newBuilder()
                    .setName(name)
                    .setRegion(name.substring(0, 4))
                    .build())
            .toList();
    private final Map<Server, ServerReport> reports = new HashMap<>();

    @Test
    void mostServersOfTheNodesOwnRegionMustAnswer() {
        hear(0, 10, 1, 20);
        hear(3, 10, 1, 20);
        assertThat(objection()).get().asString().contains("too few servers");
        hear(1, 10, 1, 20);
        assertThat(objection()).isEmpty();
    }

    @Test
    void anyServerThatHasReadFurtherObjectsUnlessItsDatasetIsGone() {
        hear(0, 10, 1, 20);
        hear(1, 10, 2, 99);
        assertThat(objection()).isEmpty();
        hear(3, 10, 1, 21);
        assertThat(objection()).get().asString().contains("west1 has read", "stream");
        hear(3, 11, 1, 20);
        assertThat(objection()).get().asString().contains("west1 has read", "control");
    }

    @Test
    void emptiedServersAreNoWitnessesAndAreNamedAsSuch() {
        hear(0, 0, 1, 0);
        hear(1, 0, 1, 0);
        hear(2, 10, 1, 20);
        assertThat(objection()).get().asString().contains("have lost their disks");
    }

    @Test
    void norDoesAnotherServersControlStateMakeThemWitnesses() {
        hear(0, 10, 1, 0);
        hear(1, 10, 1, 0);
        reports.replaceAll(
                (_, report) -> report.toBuilder().setMayHaveLostNote(true).build());
        hear(2, 10, 1, 20);
        assertThat(objection()).get().asString().contains("have lost their disks");
    }

    @Test
    void aNoteObjectsUntilADiskAtHandHasItsMetadata() {
        reports.put(
                servers.get(3),
                ServerReport.newBuilder().setLogNote(Notes.of(5, 100)).build());
        Testimony testimony = new Testimony(layout, KnownWitnesses.View.of(servers, Map.of()), reports);
        assertThat(testimony.objection(Notes.of(5, 99))).isPresent();
        assertThat(testimony.objection(Notes.of(4, 200))).isPresent();
        assertThat(testimony.objection(Notes.of(5, 100))).isEmpty();
    }

    @Test
    void enoughRegionsMustBeHeardToMeetAnyMajorityThatHasANote() {
        List<Server> three = Stream.concat(
                        servers.stream(),
                        Stream.of(Server.newBuilder().setRegion("central").build()))
                .toList();
        hear(0, 10, 1, 20);
        hear(1, 10, 1, 20);
        assertThat(new Testimony(layout, KnownWitnesses.View.of(three, Map.of()), reports).objection(Notes.of(1, 1)))
                .get()
                .asString()
                .contains("[central, west]");
        hear(3, 10, 1, 20);
        assertThat(new Testimony(layout, KnownWitnesses.View.of(three, Map.of()), reports).objection(Notes.of(1, 1)))
                .isEmpty();
    }

    @Test
    void aRegionWithoutServersNeedsThoseOfTheRegionThatIsAway() {
        hear(0, 10, 1, 20);
        hear(1, 10, 1, 20);
        Testimony testimony = new Testimony(layout, KnownWitnesses.View.of(servers, Map.of()), reports);
        assertThat(testimony.objection("central", Set.of("west"), 2))
                .get()
                .asString()
                .contains("only those of [west]");
        assertThat(testimony.objection("central", Set.of("west"), 3)).isEmpty();
        assertThat(testimony.objection("central", Set.of("east"), 2)).isEmpty();
        assertThat(testimony.objection("east", Set.of("west"), 2)).isEmpty();
    }

    @Test
    void aCleanStopCountsOnlyIfTheNodesOwnServersShowNoLaterNote() {
        Testimony testimony = new Testimony(layout, KnownWitnesses.View.of(servers, Map.of()), reports);
        hear(0, 10, 1, 20);
        assertThat(testimony.showsNoNoteAfter("east", Notes.of(5, 100))).isFalse();
        reports.put(
                servers.get(1),
                ServerReport.newBuilder()
                        .setControlOffset(10)
                        .setLogNote(Notes.of(5, 100))
                        .build());
        assertThat(testimony.showsNoNoteAfter("east", Notes.of(5, 100))).isTrue();
        assertThat(testimony.showsNoNoteAfter("east", Notes.of(5, 99))).isFalse();
        assertThat(testimony.showsNoNoteAfter("central", Notes.of(5, 100))).isFalse();
    }

    private void hear(int server, long controlOffset, long dataset, long position) {
        reports.put(
                servers.get(server),
                ServerReport.newBuilder()
                        .setControlOffset(controlOffset)
                        .addReplicas(
                                ReplicaReport.newBuilder().setDatasetId(dataset).setPosition(position))
                        .build());
    }

    private Optional<String> objection() {
        Map<String, Long> ends =
                Map.of(layout.name(Topic.CONTROL) + "-0", 10L, layout.name(Topic.stream(1)) + "-0", 20L);
        return new Testimony(layout, KnownWitnesses.View.of(servers, Map.of()), reports).objection("east", ends);
    }
}
