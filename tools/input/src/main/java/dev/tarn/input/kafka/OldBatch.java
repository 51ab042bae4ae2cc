package dev.tarn.input.kafka;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import dev.tarn.push.write.Change;
import dev.tarn.push.write.Change.Kind;
import dev.tarn.push.write.WriteIds;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** A batch that a release before 0.4.0 left unfinished. Its writes had ids for marks, so the log shows which have counted. */
final class OldBatch {
    /** Releases before 0.3.0 had none. */
    static final long NO_PASS = 0;

    private record Sent(long offset, Change change) {}

    private final TopicFeed.Settings settings;
    private final long pass;
    private final ListMultimap<ByteBuffer, Sent> byKey =
            MultimapBuilder.linkedHashKeys().arrayListValues().build();

    OldBatch(TopicFeed.Settings settings, long pass) {
        this.settings = settings;
        this.pass = pass;
    }

    /** Makes the very writes that those releases made. They left out what a later put or delete of the batch undid. */
    void add(ConsumerRecord<byte[], byte[]> message, List<Change> changes) {
        for (int place = 0; place < changes.size(); place++) {
            Change change = changes.get(place);
            List<Sent> ofKey = byKey.get(ByteBuffer.wrap(change.key()));
            if (change.kind() == Kind.WHOLE
                    && !settings.ordered()
                    && (!hasIds() || (pass == NO_PASS && change.id() == null))) {
                ofKey.clear();
            }
            ofKey.add(new Sent(message.offset(), change.withId(id(change, place, message))));
        }
    }

    List<Change> changes() {
        return byKey.values().stream().map(Sent::change).toList();
    }

    /** By their messages' offsets. */
    ListMultimap<Long, Change> without(Predicate<Change> counted) {
        ListMultimap<Long, Change> rest =
                MultimapBuilder.hashKeys().arrayListValues().build();
        byKey.values().stream()
                .filter(sent -> !counted.test(sent.change))
                .forEach(sent -> rest.put(sent.offset, sent.change));
        return rest;
    }

    private String id(Change change, int place, ConsumerRecord<byte[], byte[]> message) {
        String feed = pass == NO_PASS || hasIds()
                ? (pass == NO_PASS ? settings.name() : settings.source()) + "-" + message.partition()
                : Note.text(pass);
        String row = feed + "-" + message.offset();
        // Before 0.3.0 a key's sets were joined under the last one's id, so those are all sent anew.
        if (pass == NO_PASS && (hasIds() || settings.ordered() || change.kind() != Kind.SET)) {
            return WriteIds.byPlace(row, change, place);
        }
        String own = change.id();
        return own != null ? own : WriteIds.of(row + "-" + message.leaderEpoch().orElse(0), change);
    }

    private boolean hasIds() {
        return settings.rules().id() != null;
    }
}
