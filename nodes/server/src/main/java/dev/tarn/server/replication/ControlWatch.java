package dev.tarn.server.replication;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.log.Log;
import dev.tarn.log.LogRecord;
import dev.tarn.log.Topic;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.ControlRecord;
import dev.tarn.proto.StreamPartition;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.protocol.state.StateFollower;
import dev.tarn.server.work.Activity;
import dev.tarn.server.work.Resources;
import org.jspecify.annotations.Nullable;

/**
 * Keeps lag low while no controller answers. A newer version could only come through the control log, so a server that has no
 * fresh state asks the log nodes where that log ends, and reads what lies between. It only looks: the state itself still comes
 * from controllers, which check that the log is the one that the state came from. It lives on the loop.
 */
public final class ControlWatch {
    private static final long PERIOD_MS = 500;
    /** Older than a state gets while the controllers work. */
    private static final long STALE_MS = 2000;

    private final Resources resources;
    private final StateFollower control;
    private final LogEnds ends;
    private final Activity activity;
    private @Nullable Look look;

    public ControlWatch(Resources resources, StateFollower control, LogEnds ends, Activity activity) {
        this.resources = resources;
        this.control = control;
        this.ends = ends;
        this.activity = activity;
    }

    public void start() {
        // Not at once, since every state is stale at a start.
        activity.after(STALE_MS, () -> activity.repeat(PERIOD_MS, this::check));
    }

    private void check() {
        ClusterState state = control.state();
        boolean needed = resources.loop().nowMs() - control.freshness().asOfMs() > STALE_MS
                && state.getLogId() != 0
                && control.logLost().isEmpty();
        if (look != null && (!needed || look.start.getNextOffset() != state.getNextOffset())) {
            look.end();
            look = null;
        }
        if (needed) {
            look = look == null ? new Look(state) : look;
            look.ask();
        }
    }

    /** Follows the log from one state on. It ends for good at any record that casts doubt on that state. */
    private final class Look {
        final ClusterState start;

        private final Activity life = activity.child();
        private final LogEnds.Watch watch;
        private ClusterState reached;
        private Log.@Nullable Cursor cursor;
        private long provenEnd = Long.MAX_VALUE;
        private long provenAsOfMs;

        Look(ClusterState start) {
            this.start = start;
            reached = start;
            watch = ends
            .new Watch(StreamPartition.newBuilder().setTopicId(start.getLogId()).build(), life, this::proven);
        }

        void ask() {
            if (!life.stopped()) {
                watch.ask();
            }
        }

        private void proven(long end, long asOfMs) {
            if (end < start.getNextOffset()) {
                // The log has lost records, and will use their offsets again.
                end();
                return;
            }
            provenEnd = end;
            provenAsOfMs = asOfMs;
            confirmIfReached();
            if (cursor == null && reached.getNextOffset() < end) {
                cursor = resources
                        .log()
                        .open(
                                Topic.CONTROL.withIdentity(start.getLogId()),
                                0,
                                reached.getNextOffset(),
                                LogRecord.NO_EPOCH);
                read(cursor);
            }
        }

        private void read(Log.Cursor from) {
            life.when(
                    from.next(),
                    records -> {
                        if (records.stream().allMatch(this::foldHarmless)) {
                            confirmIfReached();
                            read(from);
                        } else {
                            end();
                        }
                    },
                    _ -> end());
        }

        private boolean foldHarmless(LogRecord record) {
            try {
                ControlFold.Outcome outcome = ControlFold.apply(
                        reached,
                        record.offset(),
                        ControlRecord.parseFrom(record.value()).toBuilder()
                                .setLogEpoch(record.epoch())
                                .build());
                reached = outcome.state();
                return outcome.rejection() == null
                        && States.format(reached) == States.format(start)
                        && reached.getDatasetsMap().equals(start.getDatasetsMap());
            } catch (InvalidProtocolBufferException | TarnException _) {
                return false;
            }
        }

        private void confirmIfReached() {
            if (reached.getNextOffset() >= provenEnd) {
                control.confirmDatasets(provenAsOfMs);
            }
        }

        void end() {
            var _ = life.stop();
            if (cursor != null) {
                cursor.close();
                cursor = null;
            }
        }
    }
}
