import dev.tarn.proto.*;
import dev.tarn.protocol.control.*;
import java.lang.management.ManagementFactory;
import java.util.*;

/** What one control record costs every server and client, on any build: java -cp 'build/lib/*' FoldCost.java */
public final class FoldCost {
    static final int SERVERS = 4500, PARTITIONS = 7500;
    static ClusterState state = ControlFold.EMPTY;

    public static void main(String[] args) throws Exception {
        fold(ControlFold.record(Found.newBuilder().setLogId(1).setMembers(Members.newBuilder().addAllServingRegions(List.of("r0", "r1", "r2"))).build()));
        fold(command(Command.newBuilder().setCreateDataset(CreateDataset.newBuilder().setSpec(DatasetSpec.newBuilder().setPartitions(PARTITIONS)))));
        for (int r = 0; r < 3; r++) {
            fold(ControlFold.record(ClaimRegion.newBuilder().setRegion("r" + r).setTerm(1).build()));
            fold(servers(r, SERVERS / 3, true));
            fold(plan(r, PARTITIONS));
        }
        for (long push = 10; push < 13; push++) {
            boolean last = push == 12;
            step(last, "a push begins", command(Command.newBuilder().setBeginPush(BeginPush.newBuilder().setPushId(push).addAllCut(Collections.nCopies(PARTITIONS, push << 28)))));
            step(last, "it is touched", command(Command.newBuilder().setTouchPush(push)));
            Manifest.Builder manifest = Manifest.newBuilder().addAllPartitions(Collections.nCopies(PARTITIONS, PartitionManifest.newBuilder().setKeys(250_000).setBytes(4L << 30).setChecksum(push).build()));
            step(last, "it is sealed", command(Command.newBuilder().setSealPush(SealPush.newBuilder().setPushId(push).setManifest(manifest))));
            for (int r = 0; r < 3; r++) fold(decision(r, Decision.newBuilder().setHeartbeat(RegionProgress.newBuilder().addReadyPushes(push))));
            step(last, "it is activated", decision(0, Decision.newBuilder().setActivate(Activate.newBuilder().setDataset("d").setPushId(push))));
        }
        step(true, "a heartbeat", decision(0, Decision.newBuilder().setHeartbeat(RegionProgress.getDefaultInstance())));
        for (int changed : new int[] {1, 500, 1500}) step(true, changed + " servers change", servers(0, changed, false));
        step(true, "5 partitions move", plan(0, 5));
    }

    static void step(boolean timed, String what, ControlRecord request) throws Exception {
        ControlRecord record = logged(request);
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        for (int round = 0; timed && round < 2; round++) {
            long cpu = threads.getCurrentThreadCpuTime(), bytes = threads.getCurrentThreadAllocatedBytes(), n = 0;
            for (long end = System.nanoTime() + 500_000_000; System.nanoTime() < end; n++) {
                // With one look-up of a server, so that an index counts.
                States.refusal(ControlFold.apply(state, state.getNextOffset(), record).state(), "r0", "r0-1");
            }
            if (round == 1) System.out.printf("%-22s %9.3f ms %9.1f KB of garbage %8d bytes%n", what, (threads.getCurrentThreadCpuTime() - cpu) / 1e6 / n,
                    (threads.getCurrentThreadAllocatedBytes() - bytes) / 1e3 / n, record.getSerializedSize());
        }
        fold(record);
    }

    static ControlRecord logged(ControlRecord request) throws Exception {
        try {
            Class<?> type = Class.forName("dev.tarn.protocol.control.Ruling");
            if (!request.hasCommand() && !request.getDecision().hasActivate()) return request;
            Object ruling = type.getMethod("add", ControlRecord.class).invoke(type.getConstructor(ClusterState.class).newInstance(state), request);
            return (ControlRecord) type.getMethod("record").invoke(ruling);
        } catch (ClassNotFoundException earlierRelease) {
            return request;
        }
    }

    static ControlRecord servers(int region, int count, boolean up) {
        UpdateServers.Builder update = UpdateServers.newBuilder();
        for (int i = 0; i < count; i++) update.addServersBuilder().setName("r" + region + "-" + i).setAddress("host-" + i + ":7400").setUp(up);
        return decision(region, Decision.newBuilder().setUpdateServers(update));
    }

    static ControlRecord plan(int region, int partitions) {
        Place.Builder place = Place.newBuilder().setDataset("d");
        for (int p = 0; p < partitions; p++) {
            Placement.Builder line = Placement.newBuilder();
            for (int i = 0; i < 3; i++) line.addReplicas("r" + region + "-" + (3 * p + i) % (SERVERS / 3));
            place.putPartitions(p, line.build());
        }
        return decision(region, Decision.newBuilder().setPlan(Plan.newBuilder().addPlaces(place)));
    }

    static ControlRecord command(Command.Builder command) {
        return ControlFold.record(command.setDataset("d").setDatasetId(7).build());
    }

    static ControlRecord decision(int region, Decision.Builder decision) {
        return ControlFold.record(decision.setRegion("r" + region).setTerm(1).build());
    }

    static void fold(ControlRecord record) {
        var outcome = ControlFold.apply(state, state.getNextOffset(), record);
        if (outcome.rejection() != null) throw outcome.rejection();
        state = outcome.state();
    }
}
