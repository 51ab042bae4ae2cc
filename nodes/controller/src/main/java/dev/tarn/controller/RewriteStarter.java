package dev.tarn.controller;

import dev.tarn.log.LogAdmin;
import dev.tarn.log.Topic;
import dev.tarn.proto.BeginRewrite;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Push;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.ErasureRules;
import dev.tarn.protocol.rules.Rewrites;
import dev.tarn.protocol.runtime.Loop;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Begins {@linkplain Rewrites rewrites}, which the servers then fill. */
record RewriteStarter(Term term, Loop loop, ControlLog log, LogAdmin admin) {
    private static final Logger LOG = LoggerFactory.getLogger(RewriteStarter.class);

    /** Of the control log: a minute or a few. */
    private static final int RECORDS_BETWEEN_TRIES = 360;

    private record Job(long datasetId) {}

    void beginIfDue(Dataset dataset) {
        if (Rewrites.running(dataset).isEmpty() && !dataset.hasGrowth()) {
            writeBackIfLost(dataset);
            splitIfGrown(dataset);
        }
    }

    /** The newest goes first, and one that no server has either holds up no other. */
    private void writeBackIfLost(Dataset dataset) {
        if (!States.lossReported(log.state(), dataset.getId())
                && !dataset.getLossUnmarked()
                && !ErasureRules.awaitsMending(dataset)) {
            Rewrites.lost(dataset).reversed().stream()
                    .filter(push -> failedLately(dataset).noneMatch(failed -> failed.getRewrites() == push.getId()))
                    .findFirst()
                    .ifPresent(push -> term.once(
                            new Job(dataset.getId()), () -> begin(dataset, push, "since the log has lost it", true)));
        }
    }

    private void splitIfGrown(Dataset dataset) {
        if (dataset.getSpec().getDoublings() > 0
                && failedLately(dataset).findAny().isEmpty()) {
            Rewrites.unsplit(dataset)
                    .ifPresent(push ->
                            term.once(new Job(dataset.getId()), () -> begin(dataset, push, "in more partitions")));
        }
    }

    private Stream<Push> failedLately(Dataset dataset) {
        return dataset.getPushesList().stream()
                .filter(push -> push.getRewrites() != 0
                        && push.hasFailure()
                        && log.state().getNextOffset() - push.getTouchedOffset() < RECORDS_BETWEEN_TRIES);
    }

    CompletableFuture<Long> begin(Dataset dataset, Push original, String how) {
        return begin(dataset, original, how, false);
    }

    private CompletableFuture<Long> begin(Dataset dataset, Push original, String how, boolean writesBack) {
        long id = KeyHash.of((original.getId() + "/" + term.region() + "/"
                                + log.state().getNextOffset())
                        .getBytes(StandardCharsets.UTF_8))
                | 1;
        LOG.info(
                "Rewriting push {} of {} {}",
                Long.toHexString(original.getId()),
                dataset.getSpec().getName(),
                how);
        BeginRewrite.Builder begin = BeginRewrite.newBuilder()
                .setPushId(id)
                .setRewrites(original.getId())
                .setWritesBack(writesBack);
        return admin.create(Topic.batch(dataset.getId(), id), Partitions.placed(dataset), term.region())
                .thenComposeAsync(
                        topicId -> term.command(
                                Pushes.about(dataset).setBeginRewrite(begin).setTopicId(topicId)),
                        loop);
    }
}
