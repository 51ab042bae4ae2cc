package dev.tarn.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.proto.Call;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.LaterRecord;
import dev.tarn.proto.Reply;
import dev.tarn.proto.RowPage;
import dev.tarn.proto.ScanRows;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.runtime.Transport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Which replica gives a partition whose log has lost records, and has gone on past those that halted. */
class PartitionScanTest {
    private static final long LOG_END = 10;

    private final ClusterState state = new FakeCluster().connect().admin().state();
    private final Dataset dataset = state.getDatasetsOrThrow("d");
    private final Map<String, RowPage> standings = new HashMap<>();
    private final List<ScanRows> served = new ArrayList<>();

    @Test
    void theFurthestOfThoseThatMayLackTheLostRecordsIfThereIsNoOther() {
        stand("east-0", at(5).setMayLackLost(true));
        stand("west-0", at(7).setMayLackLost(true));

        assertThat(scan().getPosition()).isEqualTo(7);
        assertThat(served).singleElement().matches(call -> call.getLaterCount() == 1, "has the later writes");
    }

    @Test
    void oneThatHasThemComesFirst() {
        stand("east-0", at(7).setMayLackLost(true));
        stand("west-0", at(5).setBeforeLoss(true));

        assertThat(scan().getBeforeLoss()).isTrue();
    }

    @Test
    void thoseThatDidNotAnswerAreNamed() {
        stand("west-0", at(5).setBeforeLoss(true));
        PartitionScan scan = new PartitionScan(new Servers(), () -> 1, state, dataset, 1, 0);
        scan.leastLagMs();

        assertThat(scan.unheard()).hasSize(8).contains("east-0").doesNotContain("west-0");
    }

    @Test
    void noneThatRunsAndIsBehind() {
        stand("east-0", at(5).setMayLackLost(true));
        stand("west-0", at(7));

        assertThatThrownBy(this::scan).hasMessageContaining("behind");
    }

    private RowPage scan() {
        List<RowPage> taken = new ArrayList<>();
        new PartitionScan(new Servers(), () -> 1, state, dataset, 1, 0).run("east", LOG_END, new PartitionScan.Pages() {
            @Override
            public void startOver() {
                taken.clear();
            }

            @Override
            public void add(RowPage page) {
                taken.add(page);
            }

            @Override
            public List<LaterRecord> since(RowPage standing) {
                return List.of(LaterRecord.getDefaultInstance());
            }
        });
        return taken.get(0);
    }

    private void stand(String server, RowPage.Builder standing) {
        standings.put(
                dev.tarn.protocol.control.Servers.named(state, server).getAddress(),
                standing.setLast(true).build());
    }

    private static RowPage.Builder at(long position) {
        return RowPage.newBuilder().setPosition(position);
    }

    private final class Servers implements Transport {
        @Override
        public CompletableFuture<Reply> call(String address, Call call, long timeoutMs) {
            RowPage standing = standings.get(address);
            ScanRows scan = call.getScanRows();
            if (standing == null || standing.getPosition() < scan.getMinPosition()) {
                return CompletableFuture.failedFuture(
                        new TarnException(ErrorCode.UNAVAILABLE, standing == null ? "It is down" : "It is behind"));
            }
            if (scan.getScanId() != 0) {
                served.add(scan);
            }
            return CompletableFuture.completedFuture(
                    Reply.newBuilder().setRowPage(standing).build());
        }

        @Override
        public CompletableFuture<GetReply> get(String address, GetRequest request, long timeoutMs) {
            throw new AssertionError(request);
        }
    }
}
