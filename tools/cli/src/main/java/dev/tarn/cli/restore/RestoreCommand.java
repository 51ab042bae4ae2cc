package dev.tarn.cli.restore;

import static dev.tarn.client.TarnClient.await;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.io.Closer;
import dev.tarn.cli.Output;
import dev.tarn.cli.Subcommand;
import dev.tarn.cli.dataset.DefinitionsCommand;
import dev.tarn.client.Admin;
import dev.tarn.client.TarnClient;
import dev.tarn.input.BackupFile;
import dev.tarn.input.InputFiles;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Definition;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.Groups;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description =
                "Take a dataset or group back to a backup under traffic, and have its feeds send again what that lacks.")
public final class RestoreCommand extends Subcommand {
    @Parameters(
            arity = "1..*",
            paramLabel = "[NAME] PATH",
            description = {
                "A .backup, or all of its parts. For a group, that of each member.",
                "Without a NAME, it goes into the dataset or group that it was made of. A dataset that is gone is created again."
            })
    List<String> words;

    @Option(names = "--partitions", paramLabel = "N", description = "For a dataset that is created again.")
    @Nullable
    Integer partitions;

    @Option(names = "--confirm", description = "Even though it discards what the dataset has now.")
    boolean confirm;

    @Option(
            names = "--leave-feeds",
            description =
                    "Let the feeds go on where they are, without the messages since the backup. Also for a copy that no feed will write to.")
    boolean leaveFeeds;

    @Option(
            names = "--separate-keys",
            description =
                    "No other writer has the feeds' keys, so other writes needn't wait until the feeds have caught up.")
    boolean separateKeys;

    @Override
    protected void run() throws IOException {
        if (partitions != null && partitions < 1) {
            throw wrongUsage("--partitions must be at least 1");
        }
        try (Closer opened = Closer.create();
                TarnClient client = connect()) {
            // A dataset's name can end as a backup's does.
            boolean isNamed = words.size() > 1
                    && !(words.getFirst().endsWith(BackupFile.ENDING) && Files.exists(Path.of(words.getFirst())));
            List<Path> paths =
                    words.stream().skip(isNamed ? 1 : 0).map(Path::of).toList();
            String name = isNamed ? words.getFirst() : findOrCreate(client.admin(), paths);
            List<Dataset> members = Groups.members(await(client.admin().currentState(Duration.ofMinutes(1))), name);
            List<DatasetRestore> restores = members.isEmpty()
                    ? List.of(prepareAlone(client, name, paths, opened))
                    : prepareGroup(client, members, paths, opened);
            report(name, DatasetRestore.run(client, restores, confirm, separateKeys, this::note));
        }
    }

    /** Returns the name of the backups' dataset, or of its group. */
    private String findOrCreate(Admin admin, List<Path> paths) {
        if (words.size() == 1
                && !Files.exists(paths.getFirst())
                && !words.getFirst().contains(".")) {
            throw wrongUsage("Give the PATH of a backup too");
        }
        String name = saved(paths.subList(0, 1)).getSpec().getName();
        Optional<Dataset> found = States.dataset(await(admin.currentState(Duration.ofMinutes(1))), name);
        if (found.isEmpty()) {
            note("Creating " + name + " again.");
            Definition.Builder definition = saved(paths).toBuilder();
            Optional.ofNullable(partitions).ifPresent(count -> resize(definition.getSpecBuilder(), count));
            DefinitionsCommand.recreate(admin, definition.build(), this::note);
        }
        return found.map(Dataset::getGroup).filter(group -> !group.isEmpty()).orElse(name);
    }

    /** It keeps the stream's partitions if it can, since the backup's marks are by those. */
    private static void resize(DatasetSpec.Builder spec, int count) {
        int factor = count / spec.getPartitions();
        if (count % spec.getPartitions() == 0 && Integer.bitCount(factor) == 1) {
            spec.setDoublings(Integer.numberOfTrailingZeros(factor));
        } else {
            spec.setPartitions(count).clearDoublings();
        }
    }

    private DatasetRestore prepare(TarnClient client, Dataset dataset, List<Path> backup, Closer opened) {
        if (partitions != null && partitions != Partitions.count(dataset)) {
            String name = dataset.getSpec().getName();
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    name + " exists with " + Partitions.count(dataset)
                            + " partitions, so it is not restored. Leave out --partitions, or first run `tarn dataset grow "
                            + name + " --partitions " + partitions + "`");
        }
        InputFiles files = InputFiles.find(backup);
        opened.register(files::close);
        return new DatasetRestore(client, dataset, files, leaveFeeds);
    }

    private DatasetRestore prepareAlone(TarnClient client, String name, List<Path> paths, Closer opened) {
        Dataset dataset = await(client.admin().describe(name));
        Groups.requireAlone(dataset, "Run `tarn restore GROUP` with a backup of each member");
        return prepare(client, dataset, paths, opened);
    }

    private List<DatasetRestore> prepareGroup(
            TarnClient client, List<Dataset> members, List<Path> paths, Closer opened) {
        Map<String, List<Path>> backups = paths.stream()
                .collect(groupingBy(path -> saved(List.of(path)).getSpec().getName(), TreeMap::new, toList()));
        if (!List.copyOf(backups.keySet()).equals(Groups.names(members))) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    "Group " + members.getFirst().getGroup() + " needs a backup of each of " + Groups.names(members)
                            + ", but these are of " + backups.keySet());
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

    private static Definition saved(List<Path> paths) {
        try (InputFiles files = InputFiles.find(paths)) {
            return DatasetRestore.backupIn(files).definition();
        }
    }

    private void report(String name, DatasetRestore.Result result) {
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
