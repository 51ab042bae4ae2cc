package dev.tarn.input.kafka;

import dev.tarn.proto.Feed;
import dev.tarn.protocol.Confirmed;
import java.util.List;
import java.util.function.Consumer;

/** Keeps the doubts of one feed across a test's runs. */
final class FeedInMemory implements Doubts.Store {
    final Feed.Builder feed = Feed.newBuilder();
    List<Long> ends = List.of(Long.MAX_VALUE);
    long era;

    static Doubts unconfirmed() {
        return new Doubts(Confirmed.NONE, new FeedInMemory());
    }

    @Override
    public Feed feed() {
        return feed.build();
    }

    @Override
    public Feed change(Consumer<Feed.Builder> change) {
        change.accept(feed);
        return feed();
    }

    @Override
    public List<Long> era() {
        return List.of(era);
    }

    @Override
    public List<Long> ends() {
        return ends;
    }
}
