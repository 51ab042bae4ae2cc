package dev.tarn.controller;

import dev.tarn.log.LogAdmin;
import dev.tarn.log.Topic;
import dev.tarn.proto.BeginRewrite;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Push;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.Rewrites;
import dev.tarn.protocol.runtime.Loop;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Begins {@linkplain Rewrites rewrites}, which the servers then fill. */
record RewriteStarter(Term term, Loop loop, ControlLog log, LogAdmin admin) {
    private static final Logger LOG = LoggerFactory.getLogger(RewriteStarter.class);

    /** Of the control log: a minute or a few. */
    private static final int RECORDS_BETWEEN_TRIES = 360;

    private record Job(long datasetId) {}

    void splitIfGrown(Dataset dataset) {
        boolean failedLately = dataset.getPushesList().stream()
                .anyMatch(push -> push.getRewrites() != 0
                        && push.hasFailure()
                        && log.state().getNextOffset() - push.getTouchedOffset() < RECORDS_BETWEEN_TRIES);
        if (dataset.getSpec().getDoublings() > 0
                && !dataset.hasGrowth()
                && !failedLately
                && Rewrites.running(dataset).isEmpty()) {
            Rewrites.unsplit(dataset)
                    .ifPresent(push ->
                            term.once(new Job(dataset.getId()), () -> begin(dataset, push, "in more partitions")));
        }
    }

    CompletableFuture<Long> begin(Dataset dataset, Push original, String how) {
        long id = KeyHash.of((original.getId() + "/" + term.region() + "/"
                                + log.state().getNextOffset())
                        .getBytes(StandardCharsets.UTF_8))
                | 1;
        LOG.info(
                "Rewriting push {} of {} {}",
                Long.toHexString(original.getId()),
                dataset.getSpec().getName(),
                how);
        BeginRewrite.Builder begin = BeginRewrite.newBuilder().setPushId(id).setRewrites(original.getId());
        return admin.create(Topic.batch(dataset.getId(), id), Partitions.placed(dataset), term.region())
                .thenComposeAsync(
                        topicId -> term.command(
                                Pushes.about(dataset).setBeginRewrite(begin).setTopicId(topicId)),
                        loop);
    }
}
