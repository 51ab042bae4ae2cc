package dev.tarn.cli.load;

import static dev.tarn.client.TarnClient.await;

import dev.tarn.cli.Output;
import dev.tarn.cli.Subcommand;
import dev.tarn.cli.erase.InheritedErasures;
import dev.tarn.client.TarnClient;
import dev.tarn.input.BackupFile;
import dev.tarn.input.InputFiles;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Exported;
import dev.tarn.proto.KeptMarks;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Groups;
import dev.tarn.protocol.control.States;
import dev.tarn.push.AsOf;
import dev.tarn.push.ExpectedRows;
import dev.tarn.push.PushJob;
import dev.tarn.push.PushResult;
import dev.tarn.push.feed.FeedRewind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description = "Take a dataset back to a backup under traffic, and have its feeds send again what that lacks.")
public final class RestoreCommand extends Subcommand {
    @Parameters(
            index = "0",
            paramLabel = "NAME",
            description = "The dataset. `tarn dataset restore` creates one that is gone.")
    String name;

    @Parameters(index = "1..*", arity = "1..*", paramLabel = "PATH", description = "A .backup, or all of its parts.")
    List<Path> paths;

    @Option(names = "--confirm", description = "Even though it discards what the dataset has now.")
    boolean confirm;

    @Option(
            names = "--leave-feeds",
            description = "Let the feeds go on where they are, without the messages since the backup.")
    boolean leaveFeeds;

    @Override
    protected void run() throws IOException {
        try (InputFiles files = InputFiles.find(paths);
                TarnClient client = connect()) {
            BackupFile backup = files.backup()
                    .orElseThrow(() -> new TarnException(
                            ErrorCode.INVALID, "The input is not a .backup of `tarn export`. Use `tarn push`"));
            Exported export = files.exported().orElse(Exported.getDefaultInstance());
            Dataset dataset = await(client.admin().describe(name));
            Groups.requireAlone(dataset, "Push each member's backup with --hold, and then run `tarn activate GROUP`");
            BackupRows.requireFit(backup, dataset);
            if (!confirm && !States.neverLoaded(dataset)) {
                throw new TarnException(
                        ErrorCode.CONFLICT,
                        "A restore replaces all rows and streamed writes of " + name + ". To go ahead, add --confirm");
            }
            Optional<FeedRewind> feeds = leaveFeeds ? Optional.empty() : rewind(backup, dataset);
            if (dataset.hasCanary()) {
                throw new TarnException(
                        ErrorCode.CONFLICT, "A canary of " + name + " is running. Activate or abort it first");
            }
            // This changes nothing, but finds a lack of the admin right while the feeds still run.
            retireBelow(client, dataset, 0);
            InheritedErasures.apply(
                    client, name, export, Optional.of(backup.definition().getSpec()), false);
            boolean rewound = feeds.isPresent() && feeds.get().pause(client, dataset);
            AsOf age = AsOf.restoring(export);
            FilePush push = new FilePush(
                    client,
                    await(PushJob.begin(client, name, age, files.listedBytes())),
                    null,
                    false,
                    ExpectedRows.ANY,
                    this::note);
            push.restoreExactly();
            PushResult result = push.run(files, PushJob.Option.CONFIRM);
            if (rewound) {
                // The messages that are sent again would count twice there.
                retireBelow(client, dataset, result.version());
            }
            FeedRewind.resume(client, dataset);
            print(
                    Output.object()
                            .put("version", result.version())
                            .put("keys", result.keys())
                            .put("feeds_rewound", rewound),
                    "Version %d of %s is served, with %s.%s"
                            .formatted(
                                    result.version(),
                                    name,
                                    Output.count(result.keys(), "key"),
                                    rewound
                                            ? " Its feeds go on from the backup."
                                            : " No feed was taken back, so none sends the messages since the backup again."));
        }
    }

    private void retireBelow(TarnClient client, Dataset dataset, long version) {
        await(client.admin()
                .submit(dev.tarn.proto.Command.newBuilder()
                        .setDataset(name)
                        .setDatasetId(dataset.getId())
                        .setRetireBelow(version)
                        .build()));
    }

    private Optional<FeedRewind> rewind(BackupFile backup, Dataset dataset) {
        List<KeptMarks> marks = new ArrayList<>();
        backup.readWhile(key -> !key.hasMarks() || marks.add(key.getMarks()));
        DatasetSpec saved = backup.definition().getSpec();
        Optional<FeedRewind> rewind = FeedRewind.of(saved, marks)
                .filter(_ -> saved.getPartitions() == dataset.getSpec().getPartitions());
        if (rewind.isEmpty()
                && (dataset.getFeedsCount() > 0 || marks.stream().anyMatch(kept -> kept.getFeedsCount() > 0))) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "The backup doesn't say exactly which of the feeds' messages it has. That is so for one of release 0.3.0 or with other partitions, and for one that was made while a feed was replayed, or wrote to a dataset that has grown. Add --leave-feeds, and then replay the feeds yourself");
        }
        return rewind;
    }
}
