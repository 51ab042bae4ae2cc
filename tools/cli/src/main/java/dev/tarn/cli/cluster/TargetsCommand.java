package dev.tarn.cli.cluster;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.net.HostAndPort;
import dev.tarn.cli.Output;
import dev.tarn.cli.Subcommand;
import dev.tarn.protocol.config.NodeConfig;
import picocli.CommandLine.Command;

@Command(name = "targets", description = "Print every node's monitoring address, for Prometheus's file discovery.")
public final class TargetsCommand extends Subcommand {
    @Override
    protected void run() {
        ArrayNode groups = Output.object().arrayNode();
        for (NodeConfig node : cluster().nodes()) {
            ObjectNode group = groups.addObject();
            group.putArray("targets")
                    .add(HostAndPort.fromParts(node.host(), node.metricsPort()).toString());
            group.putObject("labels")
                    .put("node", node.name())
                    .put("role", node.role().toString())
                    .put("region", node.region());
        }
        print(groups.toPrettyString());
    }
}
