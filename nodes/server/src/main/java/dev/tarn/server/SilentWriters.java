package dev.tarn.server;

import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Nothing;
import dev.tarn.server.host.HostedReplica;
import dev.tarn.server.host.Replicas;
import java.util.HashSet;
import java.util.Set;

/** Tells the controllers that a topic isn't a dataset's only writer after all. Clients of release 0.4.0 don't do that themselves. */
record SilentWriters(Errands errands, Replicas replicas) {
    static final long REVIEW_MS = 1_000;

    /** A report that fails is sent again by the next review. */
    void review() {
        Set<Long> reported = new HashSet<>();
        for (HostedReplica replica : replicas.all()) {
            Dataset dataset = replica.dataset();
            if (replica.hostedStream().isPresent()
                    && replica.writer().hasMetSilentWriter()
                    && reported.add(dataset.getId())) {
                var _ = errands.send(
                        dataset,
                        Command.newBuilder()
                                .setOpenStream(Nothing.getDefaultInstance())
                                .setPlainRows(true));
            }
        }
    }
}
