package dev.tarn.cli.node;

import static dev.tarn.client.TarnClient.await;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tarn.cli.Listing;
import dev.tarn.cli.Output;
import dev.tarn.cli.Subcommand;
import dev.tarn.net.NettyTransport;
import dev.tarn.proto.Call;
import dev.tarn.proto.DiskHealth;
import dev.tarn.proto.NodeReport;
import dev.tarn.proto.Nothing;
import dev.tarn.proto.Reply;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.status.DiskRows;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** It calls the log nodes themselves, since while they wait no controller or server may be able to answer. */
@Command(
        name = "override",
        description = "Have the log go on without the saved writes that its nodes wait for or hold on to.")
final class LogOverride extends Subcommand {
    private static final long ASK_TIMEOUT_MS = 3_000;
    /** A node first copies aside what it gives up. */
    private static final long OVERRIDE_TIMEOUT_MS = 600_000;

    @Parameters(paramLabel = "NODE", description = "The log nodes to override. The default is all that need it.")
    List<String> names = List.of();

    @Option(
            names = "--confirm",
            description = "Do it, though saved writes may be lost. Without this it only lists them.")
    boolean confirm;

    @Override
    protected void run() {
        List<NodeConfig> nodes = names.isEmpty()
                ? cluster().nodes(Role.LOG)
                : names.stream().map(cluster()::node).toList();
        if (nodes.stream().anyMatch(node -> node.role() != Role.LOG)) {
            throw wrongUsage("Only log nodes can be overridden");
        }
        Listing held = new Listing("waits", "node", "state", "copy", "cause");
        List<NodeConfig> holding = new ArrayList<>();
        boolean stopped = false;
        int taken = 0;
        List<String> unheard = List.of();
        Call.Builder override = Call.newBuilder().setOverrideGuard(Nothing.getDefaultInstance());
        try (NettyTransport transport = new NettyTransport(cluster(), 1)) {
            for (NodeConfig node : nodes) {
                DiskHealth disk = describe(transport, node).getDisk();
                if (!disk.getWaiting().isEmpty() || disk.getRefusingCount() > 0) {
                    holding.add(node);
                    held.addAll(DiskRows.of(
                            node.name(), disk.toBuilder().clearRepaired().build()));
                }
            }
            List<NodeConfig> controllers = cluster().nodes(Role.CONTROLLER);
            for (NodeConfig node : controllers) {
                String lost = describe(transport, node).getLogLost();
                if (!lost.isEmpty()) {
                    stopped = true;
                    held.add(Output.object()
                            .put("node", node.name())
                            .put("state", "stopped")
                            .put("cause", lost));
                }
            }
            if (stopped || !holding.isEmpty()) {
                unheard = UnheardServers.of(cluster(), transport);
            }
            if (confirm) {
                // They learn only later whether the control log is among what the log nodes give up.
                controllers.forEach(node -> ask(transport, node, override));
                for (NodeConfig node : holding) {
                    taken += takes(transport, node, override) ? 1 : 0;
                }
            }
        }
        boolean needed = stopped || !holding.isEmpty();
        boolean overridden = confirm && (stopped || taken > 0);
        String outcome = overridden
                ? "Overridden. `tarn status` shows whether they have gone on, and which datasets then wait for"
                        + " servers or for `tarn dataset accept-loss`."
                : confirm
                        ? "None of them can be overridden."
                        : "Nothing was changed. If the disks that they need will never return, add --confirm.";
        String risk = unheard.isEmpty()
                ? ""
                : "These servers don't answer: " + String.join(", ", unheard)
                        + ". An override gives up any command that only they have read.\n";
        ObjectNode document = held.document().put("overridden", overridden);
        unheard.forEach(document.putArray("unheard")::add);
        print(document, needed ? held + "\n\n" + risk + outcome : "No log node that answers is waiting.");
        if (needed && !overridden) {
            markFailed();
        }
    }

    /** One that can't may yet be rebuilt from those that can. */
    private boolean takes(NettyTransport transport, NodeConfig node, Call.Builder override) {
        try {
            call(transport, node, override, OVERRIDE_TIMEOUT_MS);
            return true;
        } catch (TarnException failure) {
            if (failure.code() != ErrorCode.CONFLICT) {
                throw failure;
            }
            note(failure.getMessage() + ".");
            return false;
        }
    }

    private NodeReport describe(NettyTransport transport, NodeConfig node) {
        return ask(transport, node, Call.newBuilder().setDescribeNode(Nothing.getDefaultInstance()))
                .getNodeReport();
    }

    private Reply ask(NettyTransport transport, NodeConfig node, Call.Builder call) {
        try {
            return call(transport, node, call, ASK_TIMEOUT_MS);
        } catch (TarnException failure) {
            if (failure.code() != ErrorCode.UNAVAILABLE) {
                throw failure;
            }
            note(node.name() + " doesn't answer.");
            return Reply.getDefaultInstance();
        }
    }

    private static Reply call(NettyTransport transport, NodeConfig node, Call.Builder call, long timeoutMs) {
        String address = node.role() == Role.LOG ? node.guardAddress() : node.address();
        return await(transport.call(address, call.build(), timeoutMs));
    }
}
