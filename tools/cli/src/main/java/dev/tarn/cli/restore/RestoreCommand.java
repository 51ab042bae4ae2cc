package dev.tarn.cli.restore;

import static dev.tarn.client.TarnClient.await;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.io.Closer;
import dev.tarn.cli.Output;
import dev.tarn.cli.Subcommand;
import dev.tarn.client.TarnClient;
import dev.tarn.input.InputFiles;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.rules.Groups;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description =
                "Take a dataset or group back to a backup under traffic, and have its feeds send again what that lacks.")
public final class RestoreCommand extends Subcommand {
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
            report(DatasetRestore.run(client, restores, confirm, this::note));
        }
    }

    private DatasetRestore prepare(TarnClient client, Dataset dataset, List<Path> backup, Closer opened) {
        InputFiles files = InputFiles.find(backup);
        opened.register(files::close);
        return new DatasetRestore(client, dataset, files, leaveFeeds);
    }

    private DatasetRestore prepareAlone(TarnClient client, Closer opened) {
        Dataset dataset = await(client.admin().describe(name));
        Groups.requireAlone(dataset, "Run `tarn restore GROUP` with a backup of each member");
        return prepare(client, dataset, paths, opened);
    }

    private List<DatasetRestore> prepareGroup(TarnClient client, List<Dataset> members, Closer opened) {
        Map<String, List<Path>> backups =
                paths.stream().collect(groupingBy(RestoreCommand::savedName, TreeMap::new, toList()));
        if (!List.copyOf(backups.keySet()).equals(Groups.names(members))) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    "Group " + name + " needs a backup of each of " + Groups.names(members) + ", but these are of "
                            + backups.keySet());
        }
        List<DatasetRestore> restores = members.stream()
                .map(member -> prepare(
                        client,
                        member,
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

    private void report(DatasetRestore.Result result) {
        long version = result.version();
        long keys = result.keys();
        boolean rewound = result.feedsRewound();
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
