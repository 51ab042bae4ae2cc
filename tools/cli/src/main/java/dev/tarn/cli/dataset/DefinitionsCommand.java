package dev.tarn.cli.dataset;

import static dev.tarn.client.TarnClient.await;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import dev.tarn.cli.AdminCommand;
import dev.tarn.cli.Output;
import dev.tarn.cli.StateAge;
import dev.tarn.cli.TextFile;
import dev.tarn.client.Admin;
import dev.tarn.input.BackupFile;
import dev.tarn.input.InputFiles;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Definition;
import dev.tarn.proto.Definitions;
import dev.tarn.proto.GroupDefinition;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.AbandonedSchemas;
import dev.tarn.protocol.rules.Groups;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Saves datasets' definitions to a file, and creates the datasets from it, in this cluster or another. */
public abstract class DefinitionsCommand extends AdminCommand {
    private static final int FORMAT = 1;

    @Parameters(index = "0", paramLabel = "FILE", description = "The file of definitions.")
    Path file;

    @Parameters(index = "1..*", paramLabel = "NAME", description = "The datasets. Default: all.")
    List<String> names = new ArrayList<>();

    final List<Definition> chosen(List<Definition> all) {
        List<String> known = namesOf(all);
        for (String name : names) {
            if (!known.contains(name)) {
                throw new TarnException(ErrorCode.NOT_FOUND, "There is no dataset named " + name);
            }
        }
        return all.stream()
                .filter(definition ->
                        names.isEmpty() || names.contains(definition.getSpec().getName()))
                .toList();
    }

    final void report(List<Definition> done, String text) {
        ObjectNode document = Output.object();
        namesOf(done).forEach(document.putArray("datasets")::add);
        print(document, text.formatted(Output.count(done.size(), "dataset"), file));
    }

    private static List<GroupDefinition> groupsOf(ClusterState state, List<Definition> saved) {
        return namesOf(saved).stream()
                .flatMap(name -> States.dataset(state, name).stream())
                .map(Dataset::getGroup)
                .filter(group -> !group.isEmpty())
                .distinct()
                .map(group -> GroupDefinition.newBuilder()
                        .setName(group)
                        .addAllMembers(Groups.names(Groups.members(state, group)))
                        .build())
                .toList();
    }

    private static List<String> namesOf(List<Definition> definitions) {
        return definitions.stream()
                .map(definition -> definition.getSpec().getName())
                .toList();
    }

    /** Creates a dataset as it was saved. Throws CONFLICT if one of that name differs. */
    public static void recreate(Admin admin, Definition saved, Consumer<String> notes) {
        Restore.restore(admin, Restore.withKnownHome(admin, saved, notes));
    }

    @Command(
            name = "save",
            description = "Save datasets' settings, schemas, quotas and groups to a new file. It needs no log.")
    static final class Save extends DefinitionsCommand {
        @Override
        protected void run(Admin admin) throws IOException {
            StateAge age = StateAge.ask(admin, cluster());
            List<Definition> saved = chosen(new TreeMap<>(admin.state().getDatasetsMap())
                    .values().stream().map(States::definition).toList());
            Definitions all = Definitions.newBuilder()
                    .setFormat(FORMAT)
                    .addAllDatasets(saved)
                    .addAllGroups(groupsOf(admin.state(), saved))
                    .build();
            Files.writeString(
                    file,
                    TextFormat.printer().escapingNonAscii(false).printToString(all),
                    StandardOpenOption.CREATE_NEW,
                    StandardOpenOption.SYNC);
            report(saved, "Saved the definitions of %s in %s.");
            age.doubt().ifPresent(this::note);
            if (age.mayLackChanges()) {
                note("The other regions may have datasets or schemas that the file lacks.");
                markFailed();
            }
        }
    }

    @Command(
            name = "restore",
            description = "Create the datasets that a saved file or a .backup defines, without rows.")
    static final class Restore extends DefinitionsCommand {
        @Override
        protected void run(Admin admin) throws IOException {
            Definitions saved = read();
            List<Definition> wanted = chosen(saved.getDatasetsList());
            List<Definition> restored = new ArrayList<>();
            for (Definition definition : wanted) {
                String name = definition.getSpec().getName();
                note("Restoring " + name);
                try {
                    recreate(admin, definition, this::note);
                    restored.add(definition);
                } catch (TarnException e) {
                    if (e.code() != ErrorCode.CONFLICT && e.code() != ErrorCode.INVALID) {
                        throw e;
                    }
                    note(name + " is not restored: " + e.getMessage());
                    markFailed();
                }
            }
            saved.getGroupsList().forEach(group -> restoreGroup(admin, group, namesOf(restored)));
            report(restored, "Restored %s from %s.");
        }

        /** A home only speeds up writes, so a cluster with other regions does without it. */
        private static Definition withKnownHome(Admin admin, Definition saved, Consumer<String> notes) {
            String home = saved.getSpec().getHomeRegion();
            if (home.isEmpty()
                    || await(admin.currentState(Duration.ofMinutes(1)))
                            .getMembers()
                            .getLogRegionsList()
                            .contains(home)) {
                return saved;
            }
            notes.accept("Its home region " + home
                    + " holds no copy of this cluster's log, so it gets none. Choose one with `tarn dataset set "
                    + saved.getSpec().getName() + " --home REGION`.");
            return saved.toBuilder()
                    .setSpec(saved.getSpec().toBuilder().clearHomeRegion())
                    .build();
        }

        private void restoreGroup(Admin admin, GroupDefinition group, List<String> restored) {
            List<String> members = group.getMembersList();
            if (restored.containsAll(members)) {
                await(admin.group(group.getName()).create(members));
                note("Restored the group " + group.getName() + ". Push its members, and then activate it.");
            } else if (!Collections.disjoint(restored, members)) {
                note("The group " + group.getName() + " is not restored, since it needs all of " + members + ".");
            }
        }

        private static void restore(Admin admin, Definition definition) {
            DatasetSpec spec = definition.getSpec();
            Dataset dataset = await(admin.restoreDataset(definition, found -> requireFit(found, definition)));
            if (!dataset.getQuota().equals(definition.getQuota())) {
                await(admin.setQuota(spec.getName(), definition.getQuota()));
            }
        }

        /** One that was never loaded may be left from an interrupted run, and gets the rest of its definition. */
        private static void requireFit(Dataset found, Definition saved) {
            requireSameSettings(
                    found.getSpec().toBuilder()
                            .clearCountsDurations()
                            .clearRewindMs()
                            .build(),
                    saved.getSpec().toBuilder()
                            .clearCountsDurations()
                            .clearRewindMs()
                            .build());
            if (States.neverLoaded(found)) {
                return;
            }
            requireSameSettings(found.getQuota(), saved.getQuota());
            // A saved schema that it lacks would become the newest, and hide the columns of its own.
            if (!hasAll(saved.getSchemasList(), found.getSchemasList())
                    && !hasAll(found.getSchemasList(), saved.getSchemasList())) {
                throw new TarnException(
                        ErrorCode.CONFLICT,
                        "A dataset of that name exists with other schemas. To replace it, delete it first");
            }
        }

        private static boolean hasAll(List<String> schemas, List<String> others) {
            return schemas.containsAll(others) || AbandonedSchemas.continues(schemas, others);
        }

        private static void requireSameSettings(Message found, Message saved) {
            List<String> differing = found.getDescriptorForType().getFields().stream()
                    .filter(field -> !found.getField(field).equals(saved.getField(field)))
                    .map(field -> field.getName() + " is " + found.getField(field) + ", not " + saved.getField(field))
                    .toList();
            if (!differing.isEmpty()) {
                throw new TarnException(
                        ErrorCode.CONFLICT,
                        "A dataset of that name exists with other settings: " + String.join("; ", differing));
            }
        }

        private Definitions read() throws IOException {
            if (file.toString().endsWith(BackupFile.ENDING)) {
                try (InputFiles files = InputFiles.find(List.of(file))) {
                    BackupFile backup = files.backup()
                            .orElseThrow(() ->
                                    new TarnException(ErrorCode.INVALID, file + " is not a backup of `tarn export`"));
                    return Definitions.newBuilder()
                            .addDatasets(backup.definition())
                            .build();
                }
            }
            Definitions saved;
            try {
                saved = TextFormat.parse(TextFile.read(file), Definitions.class);
            } catch (TextFormat.ParseException e) {
                throw new TarnException(
                        ErrorCode.INVALID,
                        file + " is not what this release's `dataset save` writes: " + e.getMessage(),
                        e);
            }
            if (saved.getFormat() != FORMAT) {
                throw new TarnException(
                        saved.getFormat() > FORMAT ? ErrorCode.NEWER_FORMAT : ErrorCode.INVALID,
                        file + " is in format " + saved.getFormat() + "; this release reads format " + FORMAT);
            }
            return saved;
        }
    }
}
