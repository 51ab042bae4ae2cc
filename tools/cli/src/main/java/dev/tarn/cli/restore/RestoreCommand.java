package dev.tarn.cli.restore;

import static dev.tarn.client.TarnClient.await;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.collect.Lists;
import com.google.common.io.Closer;
import dev.tarn.cli.Output;
import dev.tarn.cli.Subcommand;
import dev.tarn.client.Cut;
import dev.tarn.client.TarnClient;
import dev.tarn.input.InputFiles;
import dev.tarn.log.StreamMarks;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.rules.Groups;
import dev.tarn.push.PushJob;
import dev.tarn.push.PushResult;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description =
                "Take a dataset or group back to a backup under traffic, and have its feeds send again what that lacks.")
public final class RestoreCommand extends Subcommand {
    private static final Duration SWAP_TIMEOUT = Duration.ofHours(1);

    @Parameters(
            index = "0",
            paramLabel = "NAME",
            description = "The dataset or group. `tarn dataset restore` creates one that is gone.")
    String name;

    @Parameters(
            index = "1..*",
            arity = "1..*",
            paramLabel = "PATH",
            description = "A .backup, or all of its parts. For a group, that of each member.")
    List<Path> paths;

    @Option(names = "--confirm", description = "Even though it discards what the dataset has now.")
    boolean confirm;

    @Option(
            names = "--leave-feeds",
            description = "Let the feeds go on where they are, without the messages since the backup.")
    boolean leaveFeeds;

    @Override
    protected void run() throws IOException {
        try (Closer opened = Closer.create();
                TarnClient client = connect()) {
            List<Dataset> members = Groups.members(await(client.admin().currentState(Duration.ofMinutes(1))), name);
            List<DatasetRestore> restores =
                    members.isEmpty() ? List.of(prepareAlone(client, opened)) : prepareGroup(client, members, opened);
            restores.forEach(DatasetRestore::rehearse);
            // All cuts come first, so that writes during the loads count on top in every member.
            List<PushJob> jobs =
                    restores.stream().map(restore -> restore.begin(this::note)).toList();
            List<PushResult> pushes = new ArrayList<>();
            for (int i = 0; i < jobs.size(); i++) {
                pushes.add(restores.get(i).push(jobs.get(i), this::note));
            }
            long version = members.isEmpty()
                    ? pushes.getFirst().version()
                    : await(client.admin()
                            .group(name)
                            .activate(Lists.transform(pushes, PushResult::pushId), SWAP_TIMEOUT));
            restores.forEach(restore -> restore.resumeFeeds(version, this::note));
            report(
                    version,
                    pushes.stream().mapToLong(PushResult::keys).sum(),
                    restores.stream().anyMatch(DatasetRestore::hasRewoundFeeds));
        }
    }

    private DatasetRestore prepare(TarnClient client, Dataset dataset, Cut start, List<Path> backup, Closer opened) {
        InputFiles files = InputFiles.find(backup);
        opened.register(files::close);
        return new DatasetRestore(client, dataset, start, files, confirm, leaveFeeds);
    }

    private DatasetRestore prepareAlone(TarnClient client, Closer opened) {
        Dataset dataset = await(client.admin().describe(name));
        Groups.requireAlone(dataset, "Run `tarn restore GROUP` with a backup of each member");
        return prepare(client, dataset, await(startOf(client, dataset)), paths, opened);
    }

    private static CompletableFuture<Cut> startOf(TarnClient client, Dataset dataset) {
        return Cut.take(client, dataset.getSpec().getName(), Duration.ZERO);
    }

    private List<DatasetRestore> prepareGroup(TarnClient client, List<Dataset> members, Closer opened) {
        List<Cut> starts = await(StreamMarks.all(
                members.stream().map(member -> startOf(client, member)).toList()));
        Map<String, List<Path>> backups =
                paths.stream().collect(groupingBy(RestoreCommand::savedName, TreeMap::new, toList()));
        if (!List.copyOf(backups.keySet()).equals(Groups.names(members))) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    "Group " + name + " needs a backup of each of " + Groups.names(members) + ", but these are of "
                            + backups.keySet());
        }
        members.forEach(Groups::requireSettled);
        List<DatasetRestore> restores = members.stream()
                .map(member -> prepare(
                        client,
                        member,
                        starts.get(members.indexOf(member)),
                        requireNonNull(backups.get(member.getSpec().getName())),
                        opened))
                .toList();
        if (restores.stream()
                        .map(DatasetRestore::export)
                        .map(export -> List.of(export.getLabel(), export.getGroupNumber()))
                        .distinct()
                        .count()
                > 1) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "The backups are not of pushes that were served together. Export all members with the same --of-version. To serve these all the same, use `tarn push --hold` and `tarn activate`");
        }
        return restores;
    }

    private static String savedName(Path path) {
        try (InputFiles files = InputFiles.find(List.of(path))) {
            return DatasetRestore.backupIn(files).definition().getSpec().getName();
        }
    }

    private void report(long version, long keys, boolean rewound) {
        print(
                Output.object().put("version", version).put("keys", keys).put("feeds_rewound", rewound),
                "Version %d of %s is served, with %s.%s"
                        .formatted(
                                version,
                                name,
                                Output.count(keys, "key"),
                                rewound
                                        ? " Its feeds go on from the backup."
                                        : " No feed was taken back, so none sends the messages since the backup again."));
    }
}
