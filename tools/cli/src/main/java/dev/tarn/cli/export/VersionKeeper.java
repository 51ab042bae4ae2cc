package dev.tarn.cli.export;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tarn.client.Admin;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.VersionHold;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.VersionHolds;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;

/** Asks the controllers to keep a version while it is exported. An export must work without them, so no failure counts. */
final class VersionKeeper implements AutoCloseable {
    private static final long PATIENCE_MS = 2_000;

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private final Admin admin;
    private final Dataset dataset;
    private final VersionHold hold;
    private volatile boolean hasAsked;

    /** @param atOnce otherwise a short export leaves the control log alone */
    VersionKeeper(Admin admin, Dataset dataset, boolean atOnce) {
        this.admin = admin;
        this.dataset = dataset;
        hold = VersionHold.newBuilder()
                .setId(admin.newId())
                .setVersion(States.currentVersion(dataset).getNumber())
                .build();
        if (atOnce) {
            send(hold);
        }
        var _ = timer.scheduleWithFixedDelay(
                () -> send(hold), VersionHolds.RENEW_MS, VersionHolds.RENEW_MS, MILLISECONDS);
    }

    private void send(VersionHold asked) {
        hasAsked = true;
        admin.submit(Command.newBuilder()
                        .setDataset(dataset.getSpec().getName())
                        .setDatasetId(dataset.getId())
                        .setHoldVersion(asked)
                        .build())
                .handle((_, _) -> true)
                .completeOnTimeout(false, PATIENCE_MS, MILLISECONDS)
                .join();
    }

    @Override
    public void close() {
        timer.close();
        if (hasAsked) {
            send(hold.toBuilder().clearVersion().build());
        }
    }
}
