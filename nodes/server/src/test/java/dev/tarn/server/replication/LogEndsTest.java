package dev.tarn.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.tarn.log.KafkaLayout;
import dev.tarn.log.memory.MemoryLog;
import dev.tarn.log.memory.VirtualLoop;
import dev.tarn.proto.Call;
import dev.tarn.proto.ProvenEnd;
import dev.tarn.proto.ProvenEnds;
import dev.tarn.proto.Reply;
import dev.tarn.proto.StreamPartition;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.runtime.Transport;
import dev.tarn.server.work.Activity;
import dev.tarn.server.work.Resources;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogEndsTest implements Transport {
    private final VirtualLoop loop = new VirtualLoop();
    private final List<NodeConfig> nodes = Stream.of("far", "near", "farther")
            .map(name -> new NodeConfig(name, Role.LOG, name, name, name, "", 1, ""))
            .toList();
    private final List<String> asked = new ArrayList<>();
    private String nearFault = "";
    private long provenMs;
    private long slownessMs;

    @BeforeEach
    void start() {
        Resources.Lane lane = new Resources.Lane(this, loop);
        LogEnds ends = new LogEnds(
                new Resources(
                        loop,
                        new MemoryLog(loop, loop::nowMs).connect(),
                        lane,
                        lane,
                        loop,
                        new SimpleMeterRegistry(),
                        false,
                        Resources.Sizes.DEFAULT,
                        Resources.Machine.roomy(1)),
                "",
                nodes);
        Activity activity = new Activity(loop);
        LogEnds.Watch watch = ends
        .new Watch(
                StreamPartition.getDefaultInstance(), activity, (_, asOfMs) -> provenMs = Math.max(provenMs, asOfMs));
        activity.repeat(1_000, watch::ask);
        loop.runFor(2_500);
    }

    @Test
    void aLogThatIsSlowEverywhereGetsNoMoreQuestions() {
        slownessMs = 300;
        loop.runFor(2_000);

        asked.clear();
        loop.runFor(5_000);

        assertThat(asked).hasSize(5);
    }

    @ParameterizedTest
    @ValueSource(strings = {"silent", "cut off from the voters", "out of sync"})
    void onlyTheQuickestCopyIsAskedUntilItFails(String fault) {
        asked.clear();
        loop.runFor(5_000);
        assertThat(asked).hasSize(5).allMatch(address -> address.startsWith("near"));

        nearFault = fault;
        for (int step = 0; step < 500; step++) {
            loop.runFor(10);
            assertThat(loop.nowMs() - provenMs).isLessThan(1_300);
        }
    }

    @Override
    public CompletableFuture<Reply> call(String address, Call call, long timeoutMs) {
        asked.add(address);
        boolean near = address.startsWith("near");
        String fault = near ? nearFault : "";
        ProvenEnds.Builder proofs = ProvenEnds.newBuilder().setFreshMs(fault.startsWith("cut off") ? -1_000 : 0);
        ProvenEnd.Builder end = proofs.addEndsBuilder().addAllCopies(Lists.transform(nodes, KafkaLayout::brokerId));
        if (!fault.equals("out of sync")) {
            end.setEnd(1);
        }
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        if (!fault.equals("silent")) {
            loop.schedule(
                    slownessMs + (near ? 1 : 60),
                    () -> reply.complete(
                            Reply.newBuilder().setProvenEnds(proofs).build()));
        }
        return reply;
    }

    @Override
    public CompletableFuture<GetReply> get(String address, GetRequest request, long timeoutMs) {
        throw new AssertionError("It sends no gets");
    }
}
