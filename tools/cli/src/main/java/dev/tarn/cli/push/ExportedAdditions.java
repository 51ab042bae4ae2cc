package dev.tarn.cli.push;

import static dev.tarn.client.TarnClient.await;

import dev.tarn.client.TarnClient;
import dev.tarn.log.KafkaLogAdmin;
import dev.tarn.log.LogAdmin;
import dev.tarn.log.PositionedAdmin;
import dev.tarn.log.Topic;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Exported;
import dev.tarn.proto.Push;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.push.AsOf;
import dev.tarn.push.PushJob;
import dev.tarn.push.write.StreamScan;
import java.time.Instant;
import java.util.List;

/** For an export that doesn't say which writes or events it has: an addition past the push's cut may be in its rows too. */
final class ExportedAdditions {
    private ExportedAdditions() {}

    /** Throws if one was saved between the cut and the export's end. JSON Lines don't say when that was. */
    static void refuse(TarnClient client, PushJob job, Exported export) {
        Dataset dataset = job.dataset();
        boolean mayHaveWrites = export.hasWrites() && !AsOf.namesWrites(export, dataset);
        boolean mayHaveEvents = export.hasEventsUnknownBeforeMs()
                && States.mayTakeEventTimes(client.admin().state(), dataset);
        if (!dataset.getStreamed() || !(mayHaveWrites || mayHaveEvents)) {
            return;
        }
        Push push = States.push(dataset, job.target().pushId()).orElseThrow();
        long endMs = export.hasAsOfMs() ? export.getAsOfMs() : Long.MAX_VALUE;
        String wayOn =
                Check.EXPORTED_ADDITIONS.flag(States.currentVersion(dataset).getNumber());
        List<Long> ends;
        try (LogAdmin log = new PositionedAdmin(new KafkaLogAdmin(client.cluster()), client.admin()::state)) {
            log.follow(client.admin().state().getMembers());
            ends = await(log.endOffsets(Topic.stream(dataset), push.getCutCount()));
        }
        for (int partition = 0; partition < ends.size(); partition++) {
            StreamScan.read(
                    client, dataset, partition, push.getCut(partition), ends.get(partition), (write, logged) -> {
                        boolean mayBeInRows = mayHaveWrites && logged.appendTimeMs() <= endMs;
                        if (write.hasAdd() || write.hasAppend()) {
                            if (mayBeInRows) {
                                throw refusal(logged.appendTimeMs(), wayOn);
                            }
                            if (mayHaveEvents
                                    && write.hasEventMs()
                                    && write.getEventMs() < export.getEventsUnknownBeforeMs()) {
                                throw refusalOfEvent(write.getEventMs(), wayOn);
                            }
                        }
                        return mayBeInRows || mayHaveEvents;
                    });
        }
    }

    private static TarnException refusalOfEvent(long eventMs, String wayOn) {
        return new TarnException(
                ErrorCode.CONFLICT,
                "An event of " + Instant.ofEpochMilli(eventMs)
                        + " was saved after the push's as-of time, and the export doesn't say whether a"
                        + " patch had counted it. Push a new .backup, which keeps each key's event time. To accept that it may count twice or not at all, add "
                        + wayOn);
    }

    private static TarnException refusal(long savedMs, String wayOn) {
        return new TarnException(
                ErrorCode.CONFLICT,
                "An addition or append was saved at " + Instant.ofEpochMilli(savedMs)
                        + ", after the push's as-of time. The export may have it too, so it could count twice. Push a new"
                        + " .backup or .avro export of this dataset, which names its writes. If you know that this export"
                        + " has none from after the as-of time, add " + wayOn);
    }
}
