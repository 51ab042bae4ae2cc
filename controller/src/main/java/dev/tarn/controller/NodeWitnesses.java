package dev.tarn.controller;

import dev.tarn.proto.Call;
import dev.tarn.proto.LogPosition;
import dev.tarn.proto.SyncState;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.runtime.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A note in the controller's directory, and the servers. A controller runs without either. */
final class NodeWitnesses implements Witnesses {
    private static final Logger LOG = LoggerFactory.getLogger(NodeWitnesses.class);
    private static final int SERVERS_PER_REGION = 16;
    private static final long TIMEOUT_MS = 2_000;

    private final ClusterConfig cluster;
    private final Transport transport;
    private final Path note;
    private final LogPosition lastSeen;
    private boolean warned;

    NodeWitnesses(ClusterConfig cluster, NodeConfig node, Transport transport) {
        this.cluster = cluster;
        this.transport = transport;
        note = Path.of(node.dir(), "log-position-" + cluster.id());
        lastSeen = read(note);
    }

    private static LogPosition read(Path note) {
        try {
            return LogPosition.parseFrom(Files.readAllBytes(note));
        } catch (NoSuchFileException firstStart) {
            return LogPosition.getDefaultInstance();
        } catch (IOException e) {
            LOG.warn("Starting without {}: {}", note, e.toString());
            return LogPosition.getDefaultInstance();
        }
    }

    @Override
    public LogPosition lastSeen() {
        return lastSeen;
    }

    /** Blocks. */
    synchronized void save(LogPosition position) {
        Path draft = note.resolveSibling("log-position.next");
        try {
            Files.createDirectories(note.getParent());
            Files.write(
                    draft,
                    position.toByteArray(),
                    StandardOpenOption.CREATE,
                    StandardOpenOption.TRUNCATE_EXISTING,
                    StandardOpenOption.SYNC);
            Files.move(draft, note, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            if (!warned) {
                LOG.warn("Can't write {}: {}", note, e.toString());
            }
            warned = true;
        }
    }

    @Override
    public CompletableFuture<Optional<String>> serverWithState() {
        Call call = Call.newBuilder()
                .setSyncState(SyncState.newBuilder().setNextOffset(Long.MAX_VALUE))
                .build();
        CompletableFuture<Optional<String>> first = new CompletableFuture<>();
        CompletableFuture.allOf(cluster.regions().stream()
                        .flatMap(region ->
                                cluster.nodes(Role.SERVER, region).stream().limit(SERVERS_PER_REGION))
                        .map(server -> transport
                                .call(server.address(), call, TIMEOUT_MS)
                                .thenAccept(reply -> {
                                    if (reply.getStateUpdate().getNextOffset() > 0) {
                                        first.complete(Optional.of(server.name()));
                                    }
                                }))
                        .toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, _) -> first.complete(Optional.empty()));
        return first;
    }
}
