package dev.tarn.controller;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import dev.tarn.log.RewrittenErasures;
import dev.tarn.log.Topic;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.PartitionManifest;
import dev.tarn.proto.Push;
import dev.tarn.proto.SealPush;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.migrate.DoubtfulRewrites;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Finds out from the log whether each of the {@link DoubtfulRewrites} is compressed, and moves its ends past the dictionaries that it has. */
record OldRewrites(Term term, Controller.Environment world) {
    private record Job(long pushId) {}

    void mend(Dataset dataset) {
        DoubtfulRewrites.of(dataset)
                .filter(push -> !push.getManifest().hasCompressed())
                .filter(push -> !push.getManifest().getCountsDictionary() || showsItsCoding(dataset, push))
                .forEach(push -> term.once(new Job(push.getId()), () -> mend(dataset, push)));
    }

    /**
     * A partition with rows has kept its dictionary. Without any rows, a checkpoint may be all that is still compressed, unless the push
     * began in format 5, which its {@code of_restore} shows.
     */
    private static boolean showsItsCoding(Dataset dataset, Push rewrite) {
        return rewrite.getManifest().getPartitionsList().stream().anyMatch(rows -> rows.getEndOffset() > 0)
                || States.push(dataset, rewrite.getRewrites())
                        .filter(Push::hasOfRestore)
                        .isPresent()
                || States.neededPushes(dataset).stream().noneMatch(push -> push.getOver() == rewrite.getRewrites());
    }

    private CompletableFuture<Long> mend(Dataset dataset, Push rewrite) {
        Topic topic = Topic.batch(dataset.getId(), rewrite.getId());
        Manifest.Builder rows = rewrite.getManifest().toBuilder().setCountsDictionary(true);
        if (showsItsCoding(dataset, rewrite)) {
            rows.setCompressed(false);
        }
        return world.admin()
                .endOffsets(topic, rows.getPartitionsCount())
                .thenCompose(ends -> findDictionaries(topic, rows, ends))
                .thenComposeAsync(
                        _ -> term.command(Pushes.about(dataset)
                                .setMendRewrite(SealPush.newBuilder()
                                        .setPushId(rewrite.getId())
                                        .setManifest(rows))),
                        world.loop());
    }

    /** Looks into each partition that ends at 0, and into one that doesn't. */
    private CompletableFuture<?> findDictionaries(Topic topic, Manifest.Builder rows, List<Long> ends) {
        CompletableFuture<?> done = completedFuture(null);
        List<PartitionManifest> before = rows.build().getPartitionsList();
        int firstFilled = Iterables.indexOf(before, partition -> partition.getEndOffset() > 0);
        for (int index = 0; index < ends.size(); index++) {
            int partition = index;
            long end = before.get(partition).getEndOffset();
            if (partition == firstFilled || (end == 0 && ends.get(partition) > 0)) {
                done = done.thenCompose(_ -> RewrittenErasures.startsWithDictionary(world.log(), topic, partition))
                        .thenAccept(found -> {
                            if (found) {
                                rows.setCompressed(true)
                                        .getPartitionsBuilder(partition)
                                        .setEndOffset(Math.max(1, end));
                            }
                        });
            }
        }
        return done;
    }
}
