package dev.tarn.cli.node;

import dev.tarn.net.NettyTransport;
import dev.tarn.proto.Call;
import dev.tarn.proto.CheckIn;
import dev.tarn.proto.CheckInResult;
import dev.tarn.proto.Members;
import dev.tarn.proto.Reply;
import dev.tarn.proto.Server;
import dev.tarn.proto.SyncState;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.NoteFile;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.ClusterFile;
import dev.tarn.protocol.config.Memberships;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.control.Lineage;
import dev.tarn.protocol.control.OldPrograms;
import dev.tarn.protocol.rules.ControlFold;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the controllers whether a node may start. A whole cluster starts with none to ask, and by then a log node could
 * have changed Kafka's quorum. So a log node keeps a note of the members, and goes by that.
 */
final class Enrolment {
    private static final Logger LOG = LoggerFactory.getLogger(Enrolment.class);
    private static final long TIMEOUT_MS = 2_000;

    /** A controller may lack the latest change, or not yet know that a server has left its old address. */
    private static final int ATTEMPTS = 4;

    private static final Duration PAUSE = Duration.ofSeconds(1);
    private static final Duration NOTE_PERIOD = Duration.ofSeconds(3);

    private final ClusterConfig cluster;
    private final NodeConfig node;
    private final NoteFile<Members> note;

    Enrolment(ClusterConfig cluster, NodeConfig node) {
        this.cluster = cluster;
        this.node = node;
        note = new NoteFile<>(Path.of(node.dir(), "members-" + cluster.id()), Members.getDefaultInstance());
    }

    /** Throws CONFLICT with the reason. */
    void require() throws InterruptedException {
        Members noted = note.read();
        if (noted.getLogRegionsCount() > 0 && noted.getLogNodesCount() == 0) {
            throw new TarnException(
                    ErrorCode.CONFLICT, node.name() + " may not start. By its folder, " + ClusterFile.HAD_KAFKA);
        }
        try (NettyTransport transport = new NettyTransport(cluster, 1)) {
            CompletableFuture<Optional<NodeConfig>> old = oldController(transport);
            for (int attempt = 1; ; attempt++) {
                Optional<CheckInResult> answer = ask(transport);
                old.join().ifPresent(controller -> {
                    throw OldPrograms.oldNode(node.name() + " may not start. Controller " + controller.name());
                });
                if (isRetired(answer.map(CheckInResult::getMembers).orElseGet(note::read))) {
                    LOG.warn("{} is retired, and starts only to hand over its copies and its vote", node.name());
                    return;
                }
                Optional<String> refusal = answer.map(
                                result -> Optional.of(result.getRefusal()).filter(reason -> !reason.isEmpty()))
                        .orElseGet(this::refusalByNote);
                if (refusal.isEmpty()) {
                    return;
                }
                if (attempt == ATTEMPTS) {
                    throw new TarnException(ErrorCode.CONFLICT, node.name() + " may not start. " + refusal.get());
                }
                Thread.sleep(PAUSE);
            }
        }
    }

    /** By the first controller that hands out its state. An old one can do so only while the cluster is in its format. */
    private CompletableFuture<Optional<NodeConfig>> oldController(NettyTransport transport) {
        SyncState.Builder sync =
                SyncState.newBuilder().setNextOffset(Long.MAX_VALUE).setPosition(Lineage.position(ControlFold.EMPTY));
        return first(
                transport,
                Call.newBuilder().setSyncState(sync).build(),
                (controller, reply) -> Optional.of(controller)
                        .filter(_ -> OldPrograms.isOne(reply.getStateUpdate().getPosition())));
    }

    /** Such a log node may have the only copy of a write, and no cluster file that names it can agree with the record. */
    private boolean isRetired(Members recorded) {
        return note.read().getLogRegionsCount() > 0
                && recorded.getLogNodesCount() > 0
                && recorded.getLogNodesList().stream()
                        .noneMatch(member -> member.getName().equals(node.name()));
    }

    private Optional<String> refusalByNote() {
        return Optional.of(note.read())
                .filter(members -> members.getLogRegionsCount() > 0)
                .flatMap(members -> Memberships.refusal(members, Memberships.of(cluster)));
    }

    /** Keeps the note up to date. It never returns. */
    void keepNote() throws InterruptedException {
        try (NettyTransport transport = new NettyTransport(cluster, 1)) {
            while (true) {
                ask(transport)
                        .map(CheckInResult::getMembers)
                        .filter(members -> members.getLogRegionsCount() > 0 && !members.equals(note.read()))
                        .ifPresent(note::write);
                Thread.sleep(NOTE_PERIOD);
            }
        }
    }

    /** The first answer of any controller. */
    private Optional<CheckInResult> ask(NettyTransport transport) {
        CheckIn.Builder checkIn = CheckIn.newBuilder()
                .setNode(node.name())
                .setMembers(Memberships.of(cluster))
                .setKnownFormat(ControlFold.FORMAT);
        if (node.role() == Role.SERVER) {
            checkIn.setServer(Server.newBuilder()
                    .setName(node.name())
                    .setRegion(node.region())
                    .setAddress(node.address()));
        }
        Call call = Call.newBuilder().setCheckIn(checkIn).build();
        return first(transport, call, (_, reply) -> Optional.of(reply.getCheckInResult()))
                .join();
    }

    private <T> CompletableFuture<Optional<T>> first(
            NettyTransport transport, Call call, BiFunction<NodeConfig, Reply, Optional<T>> meaning) {
        CompletableFuture<Optional<T>> first = new CompletableFuture<>();
        CompletableFuture.allOf(cluster.nodes(Role.CONTROLLER).stream()
                        .map(controller -> transport
                                .call(controller.address(), call, TIMEOUT_MS)
                                .thenAccept(reply -> first.complete(meaning.apply(controller, reply))))
                        .toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, _) -> first.complete(Optional.empty()));
        return first;
    }
}
