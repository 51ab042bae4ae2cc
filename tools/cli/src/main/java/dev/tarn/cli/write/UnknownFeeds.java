package dev.tarn.cli.write;

import static dev.tarn.client.TarnClient.await;

import dev.tarn.client.TarnClient;
import dev.tarn.log.Log;
import dev.tarn.log.StreamMarks;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Push;
import dev.tarn.proto.StreamRecord;
import dev.tarn.proto.Version;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.Confirmed;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.FileRuns;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.FeedRules;
import dev.tarn.protocol.rules.ResendRules;
import dev.tarn.push.write.StreamScan;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Guards a dataset that was restored from another cluster's backup. A feed that began there after the backup looks new here, and its old runs
 * would land on newer writes. A topic's offsets and a query's checkpoint name their dataset, but a file doesn't, so its user is asked.
 */
final class UnknownFeeds {
    private UnknownFeeds() {}

    /** Throws if this is the feed's first run here, and other writers have come before it. Blocks. */
    static void requireNew(TarnClient client, Dataset dataset, String feed, Confirmed confirmed) {
        int index = FeedRules.indexOf(dataset, feed);
        Version served = States.currentVersion(dataset);
        Optional<Push> restored = States.pushBeneath(dataset, served.getPushId())
                .filter(push -> push.getId() == dataset.getFeedsUnknownSince());
        if (dataset.getFeedsUnknownSince() == 0
                || (index >= 0
                        && (FileRuns.isOfFiles(dataset.getFeeds(index)) || ResendRules.awaits(dataset, index)))) {
            return;
        }
        String incident = Check.tag(dataset.getFeedsUnknownSince(), feed);
        if (!confirmed.has(Check.EARLIER_DATASET, incident)
                && (restored.isEmpty()
                        || served.getPatchesCount() > 0
                        || mayHaveOtherWrites(client, dataset, restored.get()))) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    dataset.getSpec().getName() + " was restored from a backup that lacks the feed " + feed
                            + ", and may have taken other writes since. If this run was written to the backup's dataset, its"
                            + " rows are older than those writes and would replace them. If it is new, or no other"
                            + " writer has its keys, add " + Check.EARLIER_DATASET.flag(incident));
        }
    }

    /** Whether it is a write, and no message that a feed sent again while the dataset waited. */
    private static boolean isNewer(Dataset dataset, int partition, StreamRecord record, long position) {
        boolean isResent = dataset.hasResends()
                || (partition < dataset.getResentBelowCount() && position < dataset.getResentBelow(partition));
        return ResendRules.isPlainWrite(record) || (!record.hasHeartbeat() && !record.hasErased() && !isResent);
    }

    private static boolean mayHaveOtherWrites(TarnClient client, Dataset dataset, Push restored) {
        if (!dataset.getStreamed()) {
            return false;
        }
        List<Log.Saved> ends = await(StreamMarks.all(
                StreamMarks.append(client.log(), dataset, dataset.getSpec().getPartitions())));
        AtomicBoolean found = new AtomicBoolean();
        try {
            StreamScan.forEachPartition(dataset, partition -> {
                long from = restored.getCut(partition);
                if (from < dataset.getTrim(partition)) {
                    found.set(true);
                    return;
                }
                StreamScan.read(
                        client, dataset, partition, from, ends.get(partition).offset(), (record, logged) -> {
                            found.compareAndSet(false, isNewer(dataset, partition, record, logged.offset()));
                            return !found.get();
                        });
            });
        } catch (TarnException e) {
            // A writer may lack the right to read, and the stream may have been trimmed meanwhile.
            if (e.code() != ErrorCode.FORBIDDEN && e.code() != ErrorCode.NOT_FOUND) {
                throw e;
            }
            return true;
        }
        return found.get();
    }
}
