package dev.tarn.cli.write;

import static dev.tarn.client.TarnClient.await;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tarn.cli.Listing;
import dev.tarn.cli.Output;
import dev.tarn.cli.Subcommand;
import dev.tarn.client.TarnClient;
import dev.tarn.input.kafka.FeedLag;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Feed;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.rules.FeedRules;
import dev.tarn.protocol.rules.ResendRules;
import dev.tarn.protocol.rules.RestoreRules;
import dev.tarn.push.feed.FeedEpoch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "feeds", description = "List the topics, Spark queries and feeds of files that have fed a dataset.")
public final class FeedsCommand extends Subcommand {
    @Parameters(paramLabel = "NAME", description = "The dataset.")
    String name;

    @Option(
            names = "--forget",
            paramLabel = "FEED",
            description = "Give up a feed that has ended. What it sends again will count again.")
    @Nullable
    String forget;

    @Option(
            names = "--brokers",
            paramLabel = "HOST:PORT[,...]",
            description = "Ask this Kafka cluster how far each topic's feed is behind.")
    @Nullable
    String brokers;

    @Option(names = "--consumer-config", paramLabel = "FILE", description = "As it was given to `tarn ingest`.")
    @Nullable
    Path consumerConfig;

    @Option(
            names = "--caught-up",
            paramLabel = "FEED",
            description =
                    "After a restore or a loss: the feed will send no old message again, so the dataset needn't wait for it.")
    @Nullable
    String caughtUp;

    @Override
    protected void run() throws IOException {
        if (brokers == null && consumerConfig != null) {
            throw wrongUsage("--consumer-config goes with --brokers");
        }
        Map<String, String> kafka = brokers == null ? null : KafkaSettings.of(brokers, consumerConfig);
        try (TarnClient client = connect()) {
            if (forget != null) {
                forget(client, forget);
            }
            if (caughtUp != null) {
                // A backup's feeds are the dataset's only once it is served.
                FeedEpoch.outwaitRestore(client.admin(), await(client.admin().describe(name)), this::note);
                Dataset known = await(client.admin().describe(name));
                requireFeed(known, caughtUp);
                FeedEpoch.open(client.admin(), known, caughtUp, _ -> {}).reportCaughtUp(client.admin(), known);
            }
            Listing feeds = new Listing(
                    "feeds",
                    "name",
                    "epoch",
                    "run",
                    "replay_from",
                    "unfinished",
                    "marks_lost",
                    "awaited",
                    "backlog",
                    "behind_ms");
            Dataset dataset = await(client.admin().describe(name));
            for (Feed feed : dataset.getFeedsList()) {
                if (!feed.getName().isEmpty()) {
                    ObjectNode row = Output.object()
                            .put("name", feed.getName())
                            .put("epoch", feed.getEpoch())
                            .put(
                                    "run",
                                    feed.hasRun() ? Long.valueOf(feed.getRun().getNumber()) : null)
                            .put("unfinished", feed.getUnfinished())
                            .put("marks_lost", feed.getTrust() == Feed.Trust.LOST)
                            .put(
                                    "awaited",
                                    ResendRules.isClosedFor(dataset, FeedRules.indexOf(dataset, feed.getName())));
                    feed.getReplayFromList().forEach(row.putArray("replay_from")::add);
                    if (kafka != null) {
                        FeedLag.of(client.admin(), dataset, feed.getName(), kafka)
                                .ifPresent(lag -> show(lag, row));
                    }
                    feeds.add(row);
                }
            }
            print(feeds.document(), feeds);
        }
    }

    private static void show(FeedLag lag, ObjectNode row) {
        row.put("backlog", lag.messages());
        lag.caughtUpMs()
                .ifPresent(time ->
                        row.put("behind_ms", lag.messages() == 0 ? 0 : Math.max(0, System.currentTimeMillis() - time)));
    }

    private void forget(TarnClient client, String feedName) {
        Dataset dataset = await(client.admin().describe(name));
        requireFeed(dataset, feedName);
        var _ = FeedEpoch.open(client.admin(), dataset, feedName, feed -> {
            long epoch = feed.getEpoch();
            feed.clear().setEpoch(epoch);
        });
        FeedEpoch.outwaitOpening(client.admin(), dataset);
    }

    private void requireFeed(Dataset dataset, String feedName) {
        if (FeedRules.indexOf(dataset, feedName) < 0) {
            throw RestoreRules.holdsFeeds(dataset)
                    ? FeedEpoch.waitsForRestore(dataset)
                    : new TarnException(ErrorCode.NOT_FOUND, name + " has no feed named " + feedName);
        }
    }
}
