package dev.tarn.upgrade;

import dev.tarn.client.TarnClient;
import dev.tarn.proto.ClusterState;
import java.nio.file.Path;

/** Fails unless the log and every stream have an id within a minute. Only a process of its own resolves a stored cluster's host. */
final class AwaitIdentities {
    private AwaitIdentities() {}

    static void main() throws InterruptedException {
        try (TarnClient tarn = TarnClient.connect(Path.of(System.getenv("TARN_CLUSTER")), "east")) {
            for (int second = 0; !hasIdentities(tarn.admin().state()); second++) {
                if (second == 60) {
                    throw new AssertionError(
                            "The log or a stream has no id in " + tarn.admin().state());
                }
                Thread.sleep(1_000);
            }
        }
    }

    private static boolean hasIdentities(ClusterState state) {
        return state.getLogId() != 0
                && state.getDatasetsCount() > 0
                && state.getDatasetsMap().values().stream().allMatch(dataset -> dataset.getTopicId() != 0);
    }
}
