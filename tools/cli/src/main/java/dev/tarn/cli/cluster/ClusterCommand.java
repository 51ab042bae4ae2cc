package dev.tarn.cli.cluster;

import static dev.tarn.client.TarnClient.await;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tarn.cli.AdminCommand;
import dev.tarn.cli.Output;
import dev.tarn.client.Admin;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.LogNode;
import dev.tarn.proto.Members;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.Memberships;
import dev.tarn.protocol.control.FormatGate;
import dev.tarn.protocol.control.Lineage;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "cluster",
        description = "Show or change the regions and log nodes that the cluster has recorded.",
        subcommands = {ClusterCommand.Show.class, ClusterCommand.Apply.class})
public final class ClusterCommand {
    @Command(name = "show", description = "Show the log's identity and members, and how the cluster file differs.")
    static final class Show extends AdminCommand {
        @Override
        protected void run(Admin admin) {
            ClusterState state = admin.state();
            FormatGate.requireOpen(state);
            Members members = state.getMembers();
            Optional<String> difference = Memberships.difference(members, Memberships.of(cluster()));
            ObjectNode document = Output.object()
                    .put("log", Lineage.name(state.getLogId()))
                    .put("file_difference", difference.orElse(null));
            members.getLogRegionsList().forEach(document.putArray("log_regions")::add);
            members.getServingRegionsList().forEach(document.putArray("serving_regions")::add);
            state.getRemovedServersList().forEach(document.putArray("removed_servers")::add);
            StringBuilder text = new StringBuilder("Log " + Lineage.name(state.getLogId()) + " has copies in "
                    + String.join(", ", members.getLogRegionsList()) + ".\n");
            ArrayNode nodes = document.putArray("log_nodes");
            for (LogNode node : members.getLogNodesList()) {
                nodes.addObject()
                        .put("name", node.getName())
                        .put("region", node.getRegion())
                        .put("voter", node.getVoter());
                text.append("  " + node.getName() + " in " + node.getRegion() + (node.getVoter() ? ", votes\n" : "\n"));
            }
            if (state.getRemovedServersCount() > 0) {
                text.append("Removed servers: " + String.join(", ", state.getRemovedServersList()) + ".\n");
            }
            print(document, text.append("The cluster file " + difference.orElse("agrees") + "."));
        }
    }

    @Command(name = "apply", description = "Record the cluster file's regions and log nodes as the cluster's.")
    static final class Apply extends AdminCommand {
        @Option(names = "--confirm", description = "Make the change. Without this it is only shown.")
        boolean confirmed;

        @Override
        protected void run(Admin admin) {
            FormatGate.requireOpen(admin.state());
            Members members = Memberships.of(cluster());
            Optional<String> difference = Memberships.difference(admin.state().getMembers(), members);
            if (difference.isPresent() && !confirmed) {
                throw new TarnException(
                        ErrorCode.CONFLICT,
                        "The cluster file " + difference.get() + ". If that is intended, confirm it (--confirm)");
            }
            // Addresses are recorded too, though files may differ in them.
            if (confirmed && !members.equals(admin.state().getMembers())) {
                await(admin.submit(dev.tarn.proto.Command.newBuilder()
                        .setSetMembers(members)
                        .build()));
            }
            print(
                    Output.object().put("change", difference.orElse(null)),
                    difference
                            .map(change -> "Recorded the file, which " + change + ". Give it to every node.")
                            .orElse("The cluster file agrees with the cluster."));
        }
    }
}
