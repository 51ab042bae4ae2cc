package dev.tarn.protocol.rules;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.ClusterStateOrBuilder;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetOrBuilder;
import dev.tarn.proto.Pin;
import dev.tarn.proto.PinCut;
import dev.tarn.proto.Push;
import dev.tarn.proto.Version;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.control.PushKind;
import dev.tarn.protocol.control.States;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** The fold's rules for cuts that jobs have taken, and will push as of. */
public final class Pins {
    /** Each has an offset for every partition, so more are joined. That only holds checkpoints back a little longer. */
    private static final int MOST = 8;

    private Pins() {}

    /** The latest as-of time that a checkpoint may have. */
    public static long latestCheckpointMs(ClusterStateOrBuilder state, DatasetOrBuilder dataset) {
        return live(state, dataset).stream().mapToLong(Pin::getTimeMs).min().orElse(Long.MAX_VALUE);
    }

    static void add(ClusterState.Builder state, Dataset.Builder dataset, PinCut asked) {
        States.requireFormat(state, 4, "Pinning a cut");
        if (asked.getCutCount() != dataset.getSpec().getPartitions()) {
            throw Rejections.invalid("The cut doesn't cover the dataset's partitions");
        }
        if (asked.getValidMs() <= 0
                || asked.getValidMs() > Duration.ofDays(Limits.PIN_DAYS).toMillis()) {
            throw Rejections.invalid(
                    "A cut can be kept valid for more than 0 s, and up to " + Limits.PIN_DAYS + " days");
        }
        long validMs = Math.min(asked.getValidMs(), ErasureRules.purgeMs(dataset) / 2);
        long heartbeats = (validMs / States.HEARTBEAT_MS + 1) * Math.max(1, state.getRegionsCount());
        Pin pin = Pin.newBuilder()
                .addAllCut(asked.getCutList())
                .setTimeMs(asked.getTimeMs())
                .setUntilHeartbeats(state.getHeartbeats() + heartbeats)
                .build();
        if (outdates(States.currentVersion(dataset), pin)) {
            throw Rejections.conflict(
                    "A checkpoint or a push passed the cut before it could be pinned. Take a new one");
        }
        List<Pin> pins = new ArrayList<>(live(state, dataset));
        pins.add(pin);
        pins.sort(Comparator.comparingLong(Pin::getTimeMs));
        if (pins.size() > MOST) {
            joinClosest(pins);
        }
        dataset.clearPins().addAllPins(pins);
        if (dataset.getPushesList().stream()
                .anyMatch(push ->
                        push.hasCheckpointOf() && States.running(push) && passes(dataset, push.getCutList(), pin))) {
            PushRules.abortCheckpoint(dataset, "A job took an earlier cut");
        }
    }

    static void checkCheckpoint(ClusterState.Builder state, Dataset.Builder dataset, List<Long> cut) {
        if (live(state, dataset).stream().anyMatch(pin -> passes(dataset, cut, pin))) {
            throw Rejections.conflict("The checkpoint would outdate a cut that a job took with `tarn cut`");
        }
    }

    /** Ends the pins that have run out, and those that a push which has just become current makes needless. */
    static void release(ClusterState.Builder state, Dataset.Builder dataset, Push served) {
        Version current = States.currentVersion(dataset);
        List<Pin> rest = live(state, dataset).stream()
                .filter(pin -> PushKind.of(served) != PushKind.FULL
                        || !(current.getCutList().equals(lastCut(pin)) || outdates(current, pin)))
                .toList();
        dataset.clearPins().addAllPins(rest);
    }

    /** Whether the version lies past the pin's last cut anywhere, so that no push can have that cut. */
    private static boolean outdates(Version version, Pin pin) {
        List<Long> last = lastCut(pin);
        return !VersionRules.highest(version.getCutList(), last).equals(last);
    }

    private static boolean passes(DatasetOrBuilder dataset, List<Long> cut, Pin pin) {
        List<Long> allowed = VersionRules.highest(
                pin.getCutList(), States.currentVersion(dataset).getCutList());
        return !VersionRules.highest(cut, allowed).equals(allowed);
    }

    private static void joinClosest(List<Pin> pins) {
        int at = Collections.min(
                IntStream.range(0, pins.size() - 1).boxed().toList(),
                Comparator.comparingLong(
                        i -> lastTimeMs(pins.get(i + 1)) - pins.get(i).getTimeMs()));
        Pin first = pins.get(at);
        Pin second = pins.remove(at + 1);
        Pin.Builder joined = Pin.newBuilder()
                .setTimeMs(first.getTimeMs())
                .setUntilHeartbeats(Math.max(first.getUntilHeartbeats(), second.getUntilHeartbeats()))
                .addAllLastCut(VersionRules.highest(lastCut(first), lastCut(second)))
                .setLastTimeMs(Math.max(lastTimeMs(first), lastTimeMs(second)));
        for (int partition = 0; partition < first.getCutCount(); partition++) {
            joined.addCut(Math.min(first.getCut(partition), second.getCut(partition)));
        }
        pins.set(at, joined.build());
    }

    private static List<Long> lastCut(Pin pin) {
        return pin.getLastCutCount() > 0 ? pin.getLastCutList() : pin.getCutList();
    }

    private static long lastTimeMs(Pin pin) {
        return Math.max(pin.getTimeMs(), pin.getLastTimeMs());
    }

    private static List<Pin> live(ClusterStateOrBuilder state, DatasetOrBuilder dataset) {
        return dataset.getPinsList().stream()
                .filter(pin -> pin.getUntilHeartbeats() > state.getHeartbeats())
                .toList();
    }
}
