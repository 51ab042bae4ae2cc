package dev.tarn.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tarn.log.Topic;
import dev.tarn.proto.Call;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.PollStreams;
import dev.tarn.proto.ReplicaReport;
import dev.tarn.proto.Reply;
import dev.tarn.store.stream.StreamChunk;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Thirty datasets, all led by a and followed by b and c. */
class SharedPollTest {
    private static final String KEY = Rig.keys(1).getFirst();

    private Rig rig;
    private TestServer leader;
    private TestServer follower;
    private List<Topic> streams;

    @BeforeEach
    void start(@TempDir Path dir) {
        rig = new Rig(dir, DatasetSpec.newBuilder());
        leader = rig.server("a");
        follower = rig.server("c");
        streams = LongStream.range(100, 129).mapToObj(rig::addDataset).toList();
        rig.loop.runFor(5_000);
    }

    @AfterEach
    void stop() {
        rig.close();
    }

    @Test
    void pollsFollowPeersAndNotPartitions() {
        assertFreshOnFewPolls();
    }

    private void assertFreshOnFewPolls() {
        leader.pollsReceived = 0;
        for (int step = 0; step < 100; step++) {
            rig.loop.runFor(100);
            assertThat(followed()).hasSize(30).allMatch(replica -> replica.getLagMs() < 1_200);
        }
        // Each second, two regions' heartbeats reach two followers.
        assertThat(leader.pollsReceived).isBetween(20, 60);
    }

    @Test
    void aBurstLargerThanAReplyReachesEveryFollowerThroughItsLeader() {
        double fromLog = follower.logBytes();
        putEverywhere(900_000);
        assertThat(follower.logBytes()).isEqualTo(fromLog);
    }

    @Test
    void aPartitionThatTheLeaderRefusesTakesNoOtherAlong() {
        PollStreams.Builder poll = PollStreams.newBuilder().setWaitMs(700);
        poll.addStreamsBuilder().setDatasetId(Rig.DATASET).setLossesAccepted(1);
        poll.addStreamsBuilder().setDatasetId(Rig.DATASET).setPartition(1);
        poll.addStreamsBuilder().setDatasetId(Rig.DATASET).setFrom(-1);
        poll.addStreamsBuilder().setDatasetId(100);

        List<Reply> replies = rig.await(
                        leader.receive(Call.newBuilder().setPollStreams(poll).build()))
                .getStreamReplies()
                .getRepliesList();

        assertThat(replies).extracting(Reply::hasFailure).containsExactly(true, true, true, false);
        assertThat(StreamChunk.parse(replies.getLast().getStreamReply().getChunk())
                        .from())
                .isZero();
    }

    private void putEverywhere(int bytes) {
        byte[] put = Rig.record(KEY)
                .setPut(ByteString.copyFromUtf8("v".repeat(bytes)))
                .build()
                .toByteArray();
        streams.forEach(stream -> rig.log.append(stream, 0, put));
        rig.loop.runFor(300);
        assertThat(followed())
                .filteredOn(replica -> replica.getStreamedKeys() == 1)
                .hasSameSizeAs(streams);
    }

    private List<ReplicaReport> followed() {
        return follower.report().getReplicasList().stream()
                .filter(replica -> replica.getState().equals("following"))
                .toList();
    }
}
