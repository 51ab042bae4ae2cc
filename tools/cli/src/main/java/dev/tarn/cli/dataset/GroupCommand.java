package dev.tarn.cli.dataset;

import static dev.tarn.client.TarnClient.await;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Strings;
import dev.tarn.cli.AdminCommand;
import dev.tarn.cli.Listing;
import dev.tarn.cli.Output;
import dev.tarn.client.Admin;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Version;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.Groups;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "group",
        description = "Have datasets change version together.",
        subcommands = {GroupCommand.Create.class, GroupCommand.ListAll.class, GroupCommand.Delete.class})
public final class GroupCommand {
    @Command(
            name = "create",
            description = "Make a group. Its datasets are then activated and rolled back by its name.")
    static final class Create extends AdminCommand {
        @Parameters(index = "0", paramLabel = "GROUP", description = "A name that no dataset has.")
        String group;

        @Parameters(index = "1..*", arity = "2..*", paramLabel = "NAME", description = "Its datasets.")
        List<String> members;

        @Override
        protected void run(Admin admin) {
            long version = await(admin.group(group).create(members));
            print(
                    Output.object().put("group", group).put("version", version),
                    "Group " + group + " serves version " + version + " of " + String.join(", ", members) + ".");
        }
    }

    @Command(name = "list", description = "List the groups.")
    static final class ListAll extends AdminCommand {
        @Override
        protected void run(Admin admin) {
            ClusterState state = admin.state();
            Listing groups = new Listing("groups", "group", "members", "version", "label");
            state.getDatasetsMap().values().stream()
                    .map(Dataset::getGroup)
                    .filter(group -> !group.isEmpty())
                    .distinct()
                    .sorted()
                    .forEach(group -> {
                        List<Dataset> members = Groups.members(state, group);
                        Version current = States.currentVersion(members.getFirst());
                        ObjectNode row = Output.object()
                                .put("group", group)
                                .put("version", current.getNumber())
                                .put("label", Strings.emptyToNull(current.getLabel()));
                        Groups.names(members).forEach(row.putArray("members")::add);
                        groups.add(row);
                    });
            print(groups.document(), groups);
        }
    }

    @Command(name = "delete", description = "End a group. Its datasets and their rows stay.")
    static final class Delete extends AdminCommand {
        @Parameters(paramLabel = "GROUP", description = "The group.")
        String group;

        @Override
        protected void run(Admin admin) {
            await(admin.group(group).delete());
            print(Output.object().put("deleted", group), "Deleted group " + group + ". Its datasets stay.");
        }
    }
}
