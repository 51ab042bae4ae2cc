package dev.tarn.push.write;

import com.google.protobuf.ByteString;
import dev.tarn.client.Cut;
import dev.tarn.client.TarnClient;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.Confirmed;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a stretch of a dataset's stream log, to find which writes of a release without marks have counted. It needs the read right. */
public final class CountedWrites {
    private static final Logger LOG = LoggerFactory.getLogger(CountedWrites.class);

    private record Label(ByteString key, @Nullable String id) {
        static Label of(Change change) {
            return new Label(ByteString.copyFrom(change.key()), change.id());
        }
    }

    private CountedWrites() {}

    /** If the log can't tell, it throws unless that is confirmed or replicas still know the ids, and then answers that none counted. */
    public static Predicate<Change> find(
            TarnClient client, Dataset dataset, List<Change> changes, long fromMs, long untilMs, Confirmed confirmed) {
        try {
            return search(client, dataset, changes, fromMs, untilMs);
        } catch (TarnException e) {
            if (e.code() != ErrorCode.NOT_FOUND && e.code() != ErrorCode.FORBIDDEN) {
                throw e;
            }
            String doubt = "An earlier run stopped in the middle of a batch, and the log can't tell how much of it was"
                    + " saved: " + e.getMessage();
            // Only the upgrade from a release without marks leaves such a batch, so a dataset has one incident.
            String incident = Check.tag(dataset.getId());
            if (!confirmed.has(Check.UNFINISHED_BATCH, incident)
                    && TarnClient.await(Cut.logTime(client, dataset)).toEpochMilli() - fromMs
                            > Limits.ID_WINDOW_MS / 2) {
                throw new TarnException(
                        ErrorCode.CONFLICT,
                        doubt + ". To write its " + changes.size()
                                + " changes again, and perhaps count some twice, add "
                                + Check.UNFINISHED_BATCH.flagOrSparkOption(incident),
                        e);
            }
            LOG.warn("{}. Writing it again", doubt);
            return change -> false;
        }
    }

    /** Throws NOT_FOUND if that stretch has been trimmed away. */
    private static Predicate<Change> search(
            TarnClient client, Dataset dataset, List<Change> changes, long fromMs, long untilMs) {
        KeyPlacement placement = KeyPlacement.of(dataset.getSpec());
        Set<Label> missing = ConcurrentHashMap.newKeySet();
        changes.forEach(change -> missing.add(Label.of(change)));
        StreamScan.readIds(
                client,
                dataset,
                changes.stream().mapToInt(change -> placement.partition(change.key())),
                fromMs,
                untilMs,
                true,
                (write, sentMs) -> missing.remove(new Label(write.getKey(), write.getId())));
        return change -> change.id() != null && !missing.contains(Label.of(change));
    }
}
