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
import dev.tarn.protocol.rules.Rewrites;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Finds out from the log whether each of the {@link DoubtfulRewrites} is compressed, and moves its ends past the dictionaries that it has. */
record OldRewrites(Term term, Controller.Environment world) {
    private record Job(long pushId) {}

    void mend(Dataset dataset) {
        DoubtfulRewrites.of(dataset)
                .filter(push -> !push.getManifest().hasCompressed())
                .filter(push -> checkpointsToRead(dataset, push).stream().noneMatch(States::running))
                .forEach(push -> term.once(new Job(push.getId()), () -> mend(dataset, push)));
    }

    /**
     * A partition with rows has kept its dictionary. Without any rows, a checkpoint may be all that is still compressed, unless the push
     * began in format 5, which its {@code of_restore} shows.
     */
    private static List<Push> checkpointsToRead(Dataset dataset, Push rewrite) {
        Manifest rows = rewrite.getManifest();
        boolean showsItsCoding = rows.getPartitionsList().stream().anyMatch(partition -> partition.getEndOffset() > 0)
                || (rows.getCountsDictionary()
                        && States.push(dataset, rewrite.getRewrites())
                                .filter(Push::hasOfRestore)
                                .isPresent());
        return States.neededPushes(dataset).stream()
                .filter(push -> !showsItsCoding && push.getOver() == rewrite.getRewrites())
                .map(push -> Rewrites.storage(dataset, push))
                .toList();
    }

    /** A plain push's checkpoint has a frame only if a user stored one. Nothing tells the two apart, so then the push isn't served. */
    private CompletableFuture<Boolean> hasFrames(Dataset dataset, List<Push> checkpoints) {
        CompletableFuture<Boolean> found = completedFuture(false);
        for (Push checkpoint : checkpoints) {
            Topic topic = Topic.batch(dataset.getId(), checkpoint.getId());
            for (int index = 0; index < checkpoint.getManifest().getPartitionsCount(); index++) {
                int partition = index;
                long end = checkpoint.getManifest().getPartitions(partition).getEndOffset();
                found = found.thenCompose(earlier -> earlier
                        ? completedFuture(true)
                        : RewrittenErasures.hasFrames(world.log(), topic, partition, end));
            }
        }
        return found;
    }

    private CompletableFuture<Long> mend(Dataset dataset, Push rewrite) {
        Topic topic = Topic.batch(dataset.getId(), rewrite.getId());
        Manifest.Builder rows = rewrite.getManifest().toBuilder().setCountsDictionary(true);
        return hasFrames(dataset, checkpointsToRead(dataset, rewrite))
                .thenAccept(rows::setCompressed)
                .thenCompose(_ -> world.admin().endOffsets(topic, rows.getPartitionsCount()))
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
