package dev.tarn.server.host;

import dev.tarn.proto.ClusterState;
import dev.tarn.server.replica.Catalog;
import dev.tarn.server.replication.LogEnds;
import dev.tarn.server.space.Room;
import dev.tarn.server.space.ServerDisk;
import dev.tarn.server.work.Budget;
import dev.tarn.server.work.LogTurn;
import dev.tarn.server.work.Resources;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * What the replicas of one server, or of one embedded reader, share.
 *
 * @param logLost why the control log is not the one that the state came from, if it isn't
 * @param inbound for what they copy here. Sending has a budget of its own, so two servers never wait for each other
 * @param onNews tells the controller of a change without waiting for the next report
 * @param refreshState asks for the control state without waiting for the running poll
 */
public record Host(
        Holder holder,
        Resources resources,
        Supplier<ClusterState> state,
        Catalog catalog,
        Supplier<Optional<String>> logLost,
        ServerDisk disk,
        Room room,
        Budget inbound,
        LogTurn logTurn,
        LogEnds logEnds,
        Runnable onNews,
        Runnable refreshState) {

    public boolean embedded() {
        return holder instanceof Holder.Embedded;
    }

    public long nowMs() {
        return resources.loop().nowMs();
    }

    public void count(Count count, long amount) {
        if (amount > 0) {
            count.in(resources.meters()).increment((double) amount);
        }
    }
}
