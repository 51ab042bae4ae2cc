package dev.tarn.server.host;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tarn.proto.Dataset;
import dev.tarn.server.migrate.Refetch;
import dev.tarn.server.replication.LossCheck;
import dev.tarn.server.replication.StreamPuller;
import dev.tarn.server.work.Activity;
import dev.tarn.store.stream.StreamStore;
import java.nio.file.Path;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;

/** What {@link Refetch} may do with a replica whose stream store an earlier release wrote. */
record OldStream(HostedReplica replica, Activity activity) implements Refetch.Subject {
    @Override
    public StreamStore store() {
        return replica.stream();
    }

    @Override
    public Dataset dataset() {
        return replica.dataset();
    }

    @Override
    public OptionalInt firstFormat() {
        return replica.owner().firstFormat();
    }

    @Override
    public boolean mayRefetch() {
        return replica.mayRefetch();
    }

    @Override
    public CompletableFuture<Boolean> logHoldsAll() {
        return replica.host().embedded() ? completedFuture(true) : new LossCheck(replica).logHoldsAll();
    }

    @Override
    public CompletableFuture<?> saveNote() {
        Path directory = replica.host().disk().streamDir(replica.id());
        return activity.run(replica.host().resources().live().work(), () -> Refetch.noteExact(directory));
    }

    @Override
    public void becomeExact() {
        replica.becomeExact();
    }

    @Override
    public void startReplicating() {
        new StreamPuller(replica, activity).start();
    }

    @Override
    public void rebuild() {
        replica.hostedStream().ifPresent(replica::rebuildStream);
    }

    @Override
    public void warn(String what, String cause) {
        replica.warn(what, cause);
    }

    @Override
    public String toString() {
        return replica.toString();
    }
}
