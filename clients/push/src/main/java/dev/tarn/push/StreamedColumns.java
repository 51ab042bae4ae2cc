package dev.tarn.push;

import dev.tarn.client.TarnClient;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Push;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.push.write.StreamScan;
import dev.tarn.records.DatasetCodec;
import java.util.List;

/**
 * Keeps a push from emptying a column that only the stream has filled. It reads the writes that the push replaces, from the
 * served push's cut to its own.
 *
 * @param dataset as it was when the push began
 */
record StreamedColumns(TarnClient client, Dataset dataset, long pushId) {

    /** Blocks, and throws unless those writes are seen to leave these columns empty. */
    void requireEmpty(List<String> paths) {
        if (!dataset.getStreamed()) {
            return;
        }
        FilledColumns seen = new FilledColumns(DatasetCodec.of(dataset), paths);
        try {
            StreamScan.forEachPartition(dataset, partition -> read(partition, seen));
        } catch (TarnException e) {
            throw refusal(paths, "may have filled. They can't be read: " + e.getMessage());
        }
        List<String> empty = seen.empty();
        List<String> filled =
                paths.stream().filter(path -> !empty.contains(path)).toList();
        if (!filled.isEmpty()) {
            throw refusal(filled, "have filled");
        }
    }

    private void read(int partition, FilledColumns seen) {
        long from = StreamScan.servedCut(dataset, partition);
        Push push = States.push(dataset, pushId).orElseThrow();
        if (from >= push.getCut(partition) || !seen.anyEmpty()) {
            return;
        }
        if (from < dataset.getTrim(partition)) {
            throw new TarnException(ErrorCode.NOT_FOUND, "a checkpoint has taken their place in the log");
        }
        StreamScan.read(client, dataset, partition, from, push.getCut(partition), (write, logged) -> {
            note(write, seen);
            return seen.anyEmpty();
        });
    }

    private static void note(StreamRecord write, FilledColumns seen) {
        try {
            seen.note(write);
        } catch (TarnException malformed) {
            // The servers skip it too.
        }
    }

    private static TarnException refusal(List<String> paths, String how) {
        return new TarnException(
                ErrorCode.CONFLICT,
                "The push lacks " + PushColumns.show(paths)
                        + ", and so would erase what streamed writes from before its"
                        + " as-of time " + how
                        + ". Give the input the values to keep. To erase them, add "
                        + Check.STREAMED_COLUMN.flagOrSparkOption() + ", or give the input a column of nulls");
    }
}
