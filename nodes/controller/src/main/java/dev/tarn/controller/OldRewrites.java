package dev.tarn.controller;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tarn.log.RewrittenErasures;
import dev.tarn.log.Topic;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.Push;
import dev.tarn.proto.SealPush;
import dev.tarn.protocol.control.States;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Release 0.4.0 ended a rewrite's empty partition before its dictionary, so later copies lacked that. This moves those ends. */
record OldRewrites(Term term, Controller.Environment world) {
    private record Job(long pushId) {}

    /** Call it only from format 5 on. */
    void mend(Dataset dataset) {
        dataset.getPushesList().stream()
                .filter(push -> push.getRewrites() != 0 && !push.getManifest().getCountsDictionary())
                .filter(push -> push.getStage() == Push.Stage.ACTIVATED)
                .filter(push ->
                        push.getManifest().getPartitionsList().stream().anyMatch(rows -> rows.getEndOffset() == 0))
                .filter(push -> States.storedPushes(dataset).contains(push))
                .forEach(push -> term.once(new Job(push.getId()), () -> mend(dataset, push)));
    }

    private CompletableFuture<Long> mend(Dataset dataset, Push rewrite) {
        Topic topic = Topic.batch(dataset.getId(), rewrite.getId());
        Manifest.Builder rows = rewrite.getManifest().toBuilder().setCountsDictionary(true);
        return world.admin()
                .endOffsets(topic, rows.getPartitionsCount())
                .thenCompose(ends -> moveEnds(topic, rows, ends))
                .thenComposeAsync(
                        _ -> term.command(Pushes.about(dataset)
                                .setMendRewrite(SealPush.newBuilder()
                                        .setPushId(rewrite.getId())
                                        .setManifest(rows))),
                        world.loop());
    }

    private CompletableFuture<?> moveEnds(Topic topic, Manifest.Builder rows, List<Long> ends) {
        CompletableFuture<?> done = completedFuture(null);
        Manifest before = rows.build();
        for (int index = 0; index < ends.size(); index++) {
            int partition = index;
            if (before.getPartitions(partition).getEndOffset() == 0 && ends.get(partition) > 0) {
                done = done.thenCompose(_ -> RewrittenErasures.startsWithDictionary(world.log(), topic, partition))
                        .thenAccept(
                                found -> rows.getPartitionsBuilder(partition).setEndOffset(found ? 1 : 0));
            }
        }
        return done;
    }
}
