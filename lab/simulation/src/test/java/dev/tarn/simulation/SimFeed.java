package dev.tarn.simulation;

import dev.tarn.client.Session;
import dev.tarn.client.Write;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Feed;
import dev.tarn.proto.PutFeed;
import dev.tarn.protocol.rules.FeedRules;
import dev.tarn.protocol.rules.ResendRules;
import dev.tarn.push.feed.Marker;
import dev.tarn.push.write.Change;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** Sends numbered messages as a real feed does: it waits while it is paused, and starts over if its epoch has ended. */
record SimFeed(World world, SimClient client, String dataset, Session session) {
    /** The messages from this index on. Those that have counted must not count again. */
    void send(List<Change> messages, int from) {
        long epoch;
        do {
            world.scheduler.await(
                    RandomUser.PATIENCE_MS,
                    () -> feed().getPaused() ? Optional.of("the feed still waits") : Optional.empty());
            epoch = feed().getEpoch();
            sendIn(epoch, messages, from);
        } while (feed().getEpoch() != epoch || feed().getPaused());
    }

    /** As a sender that hasn't heard of a later epoch. */
    void sendIn(long epoch, List<Change> messages, int from) {
        Marker marker = new Marker(describe().getSpec(), 0, epoch, 0);
        for (int index = from; index < messages.size(); index++) {
            List<Write> write = List.of(marker.mark(messages.get(index), index).write());
            world.scheduler.await(RandomUser.PATIENCE_MS, () -> {
                var sent = client.tarn().raw(dataset).writeAsync(write, session);
                return Optional.ofNullable(world.scheduler
                                .await(RandomUser.PATIENCE_MS, "A write", sent)
                                .failure())
                        .map(failure -> "a feed's write is not saved: " + failure.getMessage());
            });
        }
    }

    /** Returns once the dataset is open. */
    void reportCaughtUp() {
        world.scheduler.await(RandomUser.PATIENCE_MS, () -> {
            if (ResendRules.awaits(describe(), 0)) {
                world.scheduler.await(
                        RandomUser.PATIENCE_MS,
                        "A report",
                        put(feed -> feed, true).handle((_, _) -> true));
            }
            return ResendRules.isClosed(describe()) ? Optional.of("the dataset stays closed") : Optional.empty();
        });
    }

    CompletableFuture<?> put(UnaryOperator<Feed.Builder> change, boolean caughtUp) {
        Feed before = feed();
        return client.admin()
                .submit(Command.newBuilder()
                        .setDataset(dataset)
                        .setPutFeed(PutFeed.newBuilder()
                                .setBefore(before)
                                .setAfter(change.apply(before.toBuilder()))
                                .setCaughtUp(caughtUp))
                        .build());
    }

    Feed feed() {
        return FeedRules.at(describe(), 0);
    }

    /** By the controllers' word, however long that takes. */
    Dataset describe() {
        Dataset[] found = {null};
        world.scheduler.await(
                RandomUser.PATIENCE_MS,
                () -> world.scheduler.await(
                        RandomUser.PATIENCE_MS,
                        "A look at the dataset",
                        client.admin().describe(dataset).handle((now, failure) -> {
                            found[0] = now;
                            return Optional.ofNullable(failure).map(Throwable::getMessage);
                        })));
        return found[0];
    }
}
