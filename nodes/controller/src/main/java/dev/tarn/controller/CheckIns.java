package dev.tarn.controller;

import dev.tarn.proto.CheckIn;
import dev.tarn.proto.CheckInResult;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Reply;
import dev.tarn.proto.Server;
import dev.tarn.protocol.config.Memberships;
import dev.tarn.protocol.control.FormatGate;
import dev.tarn.protocol.control.OldPrograms;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.ControlFold;
import java.util.Optional;

/** Whether a node that is starting belongs to the cluster. */
final class CheckIns {
    private CheckIns() {}

    /** @param isCurrent if not, the format may have risen since that state, and only one that requires stated roles is named */
    static Reply answer(ClusterState state, boolean isCurrent, CheckIn node) {
        int format = States.format(state);
        return Reply.newBuilder()
                .setCheckInResult(CheckInResult.newBuilder()
                        .setRefusal(refusal(state, node).orElse(""))
                        .setMembers(state.getMembers())
                        .setFormat(
                                isCurrent || format >= FormatGate.LAST_RELEASES_FORMAT
                                        ? format
                                        : States.format(ControlFold.EMPTY)))
                .build();
    }

    private static Optional<String> refusal(ClusterState state, CheckIn node) {
        if (OldPrograms.isOne(node.getKnownFormat())) {
            return Optional.of(OldPrograms.refusal().getMessage());
        }
        if (!States.upgraded(state)) {
            return Optional.empty();
        }
        return refusalOfRelease(state, node)
                .or(() -> Memberships.refusal(state.getMembers(), node.getMembers()))
                .or(() -> node.hasServer() ? refusal(state, node.getServer()) : Optional.empty());
    }

    /** A gateway is a client, and may stay on the last release. */
    private static Optional<String> refusalOfRelease(ClusterState state, CheckIn node) {
        boolean stores = node.hasServer()
                || state.getMembers().getLogNodesList().stream()
                        .anyMatch(member -> member.getName().equals(node.getNode()));
        return stores && States.format(state) > node.getKnownFormat()
                ? Optional.of("The cluster is in format " + States.format(state) + ". Upgrade " + node.getNode())
                : Optional.empty();
    }

    private static Optional<String> refusal(ClusterState state, Server server) {
        if (!state.containsRegions(server.getRegion())) {
            return Optional.of("Region " + server.getRegion() + " has no controllers, so a server can't join it");
        }
        Server known = Servers.named(state, server.getName());
        if (known.getUp()
                && States.alive(state, known.getRegion())
                && !known.getAddress().equals(server.getAddress())) {
            return Optional.of("A server named " + server.getName() + " is running at " + known.getAddress()
                    + ". Stop it first, or give this one another name");
        }
        return States.refusal(state, server.getRegion(), server.getName());
    }
}
