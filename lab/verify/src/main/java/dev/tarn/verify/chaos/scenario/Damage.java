package dev.tarn.verify.chaos.scenario;

import static dev.tarn.local.Layout.REGIONS;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.tarn.local.LocalNode;
import dev.tarn.local.Poll;
import dev.tarn.log.Topic;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.control.States;
import dev.tarn.verify.chaos.Run;
import dev.tarn.verify.chaos.bed.Faults.Store;
import dev.tarn.verify.chaos.bed.Testbed;
import dev.tarn.verify.history.Keys;
import dev.tarn.verify.history.Promise;
import java.time.Duration;
import java.util.List;

/** Bad bytes on a disk or in the log, and disks that take no more. */
final class Damage {
    private static final String BASE_BYTES = "tarn_server_base_bytes_total";
    private static final String FROM_LOG = "source=\"log\"";
    private static final Duration NOTICE_TIMEOUT = Duration.ofMinutes(2);

    private Damage() {}

    static void corruptFiles(Run run) {
        long pushId = States.currentVersion(run.dataset()).getPushId();
        for (long store : List.of(pushId, 0L)) {
            List<LocalNode> server = List.of(run.any(run.line(run.any(REGIONS), 0)));
            double fromLog = Testbed.metric(server, BASE_BYTES, FROM_LOG);
            flipAndAwaitNotice(run, new Store(server.getFirst(), run.dataset().getId(), 0, store));
            run.recover();
            demandRepairFromPeer(run, server, fromLog);
        }
        List<LocalNode> leader = run.line(run.any(REGIONS), 0).subList(0, 1);
        run.faults().kill(leader);
        for (long store : List.of(pushId, 0L)) {
            run.faults().tearTail(new Store(leader.getFirst(), run.dataset().getId(), 0, store));
        }
        run.recover();
        demandRepairFromPeer(run, leader, 0);
    }

    private static void flipAndAwaitNotice(Run run, Store store) {
        String metric = "tarn_server_corrupt_replicas_total";
        List<LocalNode> server = List.of(store.server());
        double before = Testbed.metric(server, metric);
        long flippedMs = run.nowMs();
        run.faults().flipBit(store);
        boolean noticed = Poll.until(NOTICE_TIMEOUT, () -> Testbed.metric(server, metric) > before);
        run.demand()
                .that("The damage to " + store + " is noticed", noticed, "%,d ms".formatted(run.nowMs() - flippedMs));
    }

    private static void demandRepairFromPeer(Run run, List<LocalNode> server, double fromLogBefore) {
        double fromLog = Testbed.metric(server, BASE_BYTES, FROM_LOG) - fromLogBefore;
        run.demand()
                .that(
                        server.getFirst().name() + " is repaired from a peer",
                        fromLog == 0,
                        "%,.0f base bytes from the log".formatted(fromLog));
    }

    static void fullDisk(Run run) {
        String region = run.any(REGIONS);
        if (!run.faults().fillDisk(run.line(region, 0).getFirst())) {
            return;
        }
        run.sleep(run.fullOrShort(15_000, 12_000));
        run.push(region);
        run.recoverUnaided();
        run.excuse(Promise.FRESH, region);
        run.faults().fillDisk(run.bed().nodes(Role.LOG, region).getFirst());
        run.sleep(run.fullOrShort(15_000, 3_000));
        run.recoverUnaided();
    }

    static void malformedRecords(Run run) {
        String metric = "tarn_server_skipped_records_total";
        List<Double> before = REGIONS.stream()
                .map(region -> Testbed.metric(run.bed().nodes(Role.SERVER, region), metric))
                .toList();
        // Key 0 is the hottest, so a replica that applied one of these would soon show it.
        StreamRecord.Builder hot = StreamRecord.newBuilder().setFormat(1).setKey(ByteString.copyFrom(Keys.bytes(0)));
        List<byte[]> records = List.of(
                "not a record".getBytes(UTF_8),
                hot.build().toByteArray(),
                hot.setPut(ByteString.copyFromUtf8("\u0001not a row")).build().toByteArray());
        run.mark("Append " + records.size() + " malformed records");
        Topic stream = Topic.stream(run.dataset().getId());
        for (byte[] record : records) {
            run.await(
                    "Appending",
                    run.client(REGIONS.getFirst()).log().append(stream, Keys.partition(0, run.partitions()), record));
        }
        Leaders.watchUpdates(run, "past them", 4_000);
        run.recover();
        for (String region : REGIONS) {
            double counted =
                    Testbed.metric(run.bed().nodes(Role.SERVER, region), metric) - before.get(REGIONS.indexOf(region));
            run.demand().that("They are counted in " + region, counted >= records.size(), "%.0f".formatted(counted));
        }
    }
}
