package dev.tarn.broker.supervisor;

import static java.util.stream.Collectors.toMap;

import dev.tarn.proto.Call;
import dev.tarn.proto.LogVitals;
import dev.tarn.proto.NodeReport;
import dev.tarn.proto.Nothing;
import dev.tarn.proto.RegionLink;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.runtime.Transport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/** A voter's timed calls to every other log node. Calls overlap, so answers keep coming over a slow link. */
final class Probes {
    private static final Call ASK =
            Call.newBuilder().setDescribeNode(Nothing.getDefaultInstance()).build();
    private static final long TIMEOUT_MS = 2_500;

    /** Three calls, and as long as TCP takes to resend a packet. */
    private static final long SILENT_MS = 700;

    private record Answer(long atMs, long roundTripMs, LogVitals vitals, boolean leadsQuorum) {}

    private final Transport transport;
    private final LongSupplier clockMs;
    private final Map<NodeConfig, Answer> answers = new ConcurrentHashMap<>();
    private volatile List<NodeConfig> probed = List.of();

    Probes(Transport transport, LongSupplier clockMs) {
        this.transport = transport;
        this.clockMs = clockMs;
    }

    void send(List<NodeConfig> others) {
        probed = others;
        answers.keySet().retainAll(others);
        for (NodeConfig node : others) {
            long sentMs = clockMs.getAsLong();
            transport.call(node.guardAddress(), ASK, TIMEOUT_MS).thenAccept(reply -> {
                long nowMs = clockMs.getAsLong();
                NodeReport report = reply.getNodeReport();
                answers.put(node, new Answer(nowMs, nowMs - sentMs, report.getVitals(), report.hasSupervision()));
            });
        }
    }

    Map<NodeConfig, LogVitals> heard() {
        Map<NodeConfig, LogVitals> heard = new HashMap<>();
        answers.forEach((node, answer) -> {
            if (isRecent(answer)) {
                heard.put(node, answer.vitals);
            }
        });
        return heard;
    }

    /** For longer than packet loss explains, though Kafka may not have noticed yet. */
    boolean isGone(NodeConfig node) {
        Answer answer = answers.get(node);
        return answer != null && clockMs.getAsLong() - answer.atMs > 2 * SILENT_MS;
    }

    /** Whether it led Kafka's quorum when it last answered. */
    boolean lastLed(NodeConfig node) {
        Answer answer = answers.get(node);
        return answer != null && answer.leadsQuorum;
    }

    /** A region is as near as its nearest node, so one dead or busy node says nothing about a link. */
    RegionLink linkTo(String region) {
        Map<NodeConfig, Answer> recent = answers.entrySet().stream()
                .filter(answer -> answer.getKey().region().equals(region) && isRecent(answer.getValue()))
                .collect(toMap(Map.Entry::getKey, Map.Entry::getValue));
        long nearestMs =
                recent.values().stream().mapToLong(Answer::roundTripMs).min().orElse(0);
        return RegionLink.newBuilder()
                .setRegion(region)
                .setSilent(recent.isEmpty())
                .addAllUnheard(probed.stream()
                        .filter(node -> node.region().equals(region))
                        .filter(node -> !answers.containsKey(node) || isGone(node))
                        .map(NodeConfig::name)
                        .toList())
                .addAllSlow(recent.entrySet().stream()
                        .filter(answer -> answer.getValue().roundTripMs > nearestMs + Survey.SLOW_LINK_MS)
                        .map(answer -> answer.getKey().name())
                        .toList())
                .setRoundTripMs((int) nearestMs)
                .build();
    }

    private boolean isRecent(Answer answer) {
        return clockMs.getAsLong() - answer.atMs < SILENT_MS;
    }
}
