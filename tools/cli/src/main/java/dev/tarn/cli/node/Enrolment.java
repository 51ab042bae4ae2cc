package dev.tarn.cli.node;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.UInt32Value;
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
import dev.tarn.protocol.config.Memberships;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.control.Lineage;
import dev.tarn.protocol.control.OldPrograms;
import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.security.Keyring;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the controllers whether a node may start. A whole cluster starts with none to ask, and by then a log node could
 * have changed Kafka's quorum. So a log node keeps a note of the members, and goes by that.
 *
 * <p>On a secure cluster, each node also says whether its certificate states its role, until it hears that the cluster is in the format
 * which requires that. It keeps a note of this too, and from then on refuses certificates that state none. Its disk may be empty
 * or old, so a node that has been renewed presumes that format at each start, until a controller tells it otherwise.
 */
final class Enrolment {
    private static final Logger LOG = LoggerFactory.getLogger(Enrolment.class);
    private static final long TIMEOUT_MS = 2_000;

    /** A controller may lack the latest change, or not yet know that a server has left its old address. */
    private static final int ATTEMPTS = 4;

    private static final Duration PAUSE = Duration.ofSeconds(1);
    private static final Duration NOTE_PERIOD = Duration.ofSeconds(3);

    private static final int STATED_ROLES_FORMAT = 6;

    /** What a controller answers until it has read the control log. */
    private static final int UNREAD_FORMAT = 1;

    private final ClusterConfig cluster;
    private final NodeConfig node;
    private final NoteFile<Members> note;
    private final NoteFile<UInt32Value> formatNote;
    private final Optional<Keyring> keyring;

    Enrolment(ClusterConfig cluster, NodeConfig node) {
        this.cluster = cluster;
        this.node = node;
        note = new NoteFile<>(Path.of(node.dir(), "members-" + cluster.id()), Members.getDefaultInstance());
        formatNote = new NoteFile<>(Path.of(node.dir(), "format-" + cluster.id()), UInt32Value.getDefaultInstance());
        keyring = Optional.ofNullable(cluster.security()).map(Keyring::of);
    }

    /** Throws CONFLICT with the reason. */
    void require() throws InterruptedException {
        if (hasUnstatedRole()) {
            LOG.warn(
                    "The certificate of {} states no role, so a cluster in format {} refuses it. Run `tarn security renew {}`",
                    node.name(),
                    STATED_ROLES_FORMAT,
                    node.name());
        }
        // A gateway's certificate stated its role before any renewal, and no node calls a gateway.
        keyring.ifPresent(ring -> ring.presumeStatedRoles(node.role() != Role.GATEWAY && !hasUnstatedRole()));
        heedFormat(formatNote.read().getValue());
        try (NettyTransport transport = new NettyTransport(cluster, 1)) {
            CompletableFuture<Optional<NodeConfig>> old = oldController(transport);
            for (int attempt = 1; ; attempt++) {
                Optional<CheckInResult> answer = ask(transport, cluster.nodes(Role.CONTROLLER));
                answer.ifPresent(this::heedAnswer);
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
                cluster.nodes(Role.CONTROLLER),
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

    /** Call it once the node has started. It goes on in a thread of its own, for as long as a note can change. */
    void keepNotes() {
        if (hasMoreToNote()) {
            Thread.ofPlatform().name("tarn-check-in").daemon().start(this::checkInAgainAndAgain);
        }
    }

    private boolean hasMoreToNote() {
        return node.role() == Role.LOG
                || (keyring.isPresent() && formatNote.read().getValue() < STATED_ROLES_FORMAT);
    }

    private void checkInAgainAndAgain() {
        List<NodeConfig> near = cluster.nodes(Role.CONTROLLER, node.region());
        List<NodeConfig> controllers =
                node.role() == Role.LOG || near.isEmpty() ? cluster.nodes(Role.CONTROLLER) : near;
        try (NettyTransport transport = new NettyTransport(cluster, 1)) {
            while (hasMoreToNote()) {
                ask(transport, controllers).ifPresent(this::takeNotes);
                Uninterruptibles.sleepUninterruptibly(NOTE_PERIOD);
            }
        }
    }

    @VisibleForTesting
    void takeNotes(CheckInResult answer) {
        Members members = answer.getMembers();
        if (node.role() == Role.LOG && members.getLogRegionsCount() > 0 && !members.equals(note.read())) {
            note.write(members);
        }
        heedAnswer(answer);
        if (keyring.isPresent() && answer.getFormat() > formatNote.read().getValue()) {
            formatNote.write(UInt32Value.of(answer.getFormat()));
        }
    }

    private void heedAnswer(CheckInResult answer) {
        heedFormat(answer.getFormat());
        if (answer.getFormat() != UNREAD_FORMAT) {
            keyring.ifPresent(ring -> ring.presumeStatedRoles(false));
        }
    }

    private void heedFormat(int format) {
        if (format >= STATED_ROLES_FORMAT) {
            keyring.ifPresent(Keyring::requireStatedRoles);
        }
    }

    private boolean hasUnstatedRole() {
        return keyring.filter(ring -> !ring.keys().own().statesRole()).isPresent();
    }

    /** The first answer of any of these controllers. */
    private Optional<CheckInResult> ask(NettyTransport transport, List<NodeConfig> controllers) {
        CheckIn.Builder checkIn = CheckIn.newBuilder()
                .setNode(node.name())
                .setMembers(Memberships.of(cluster))
                .setKnownFormat(ControlFold.FORMAT)
                .setUnstatedRole(hasUnstatedRole());
        if (node.role() == Role.SERVER) {
            checkIn.setServer(Server.newBuilder()
                    .setName(node.name())
                    .setRegion(node.region())
                    .setAddress(node.address()));
        }
        Call call = Call.newBuilder().setCheckIn(checkIn).build();
        return first(transport, controllers, call, (_, reply) -> Optional.of(reply.getCheckInResult()))
                .join();
    }

    private <T> CompletableFuture<Optional<T>> first(
            NettyTransport transport,
            List<NodeConfig> controllers,
            Call call,
            BiFunction<NodeConfig, Reply, Optional<T>> meaning) {
        CompletableFuture<Optional<T>> first = new CompletableFuture<>();
        CompletableFuture.allOf(controllers.stream()
                        .map(controller -> transport
                                .call(controller.address(), call, TIMEOUT_MS)
                                .thenAccept(reply -> first.complete(meaning.apply(controller, reply))))
                        .toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, _) -> first.complete(Optional.empty()));
        return first;
    }
}
