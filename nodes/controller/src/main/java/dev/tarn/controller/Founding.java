package dev.tarn.controller;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tarn.log.Log;
import dev.tarn.log.LogAdmin;
import dev.tarn.log.Topic;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Found;
import dev.tarn.proto.LogPosition;
import dev.tarn.proto.Members;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Lineage;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.ControlFold;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the control log, or founds it. A cluster's log is founded once: where anything shows that there was one, an
 * empty log is a lost log.
 *
 * @param members by this controller's cluster file
 * @param refusal completes, with the difference, if that file disagrees with the log that the controller finds
 */
record Founding(Log log, LogAdmin admin, Witnesses witnesses, Members members, CompletableFuture<String> refusal) {
    /** Completes with a topic that has records. Fails with CONFLICT if there is none, and none may be founded. */
    CompletableFuture<Topic> open(ClusterState held) {
        return admin.describe(Topic.CONTROL)
                .thenCompose(status -> status.isEmpty()
                        ? found(held)
                        : admin.endOffsets(Topic.CONTROL, 1)
                                .thenCompose(end -> end.getFirst() == 0
                                        ? found(held)
                                        : completedFuture(Topic.CONTROL.withIdentity(
                                                status.get().identity()))));
    }

    private CompletableFuture<Topic> found(ClusterState held) {
        return signOfEarlierLog(held)
                .thenAccept(sign -> {
                    if (sign.isPresent()) {
                        throw new TarnException(ErrorCode.CONFLICT, "The control log is gone, though " + sign.get());
                    }
                })
                .thenCompose(_ -> admin.create(Topic.CONTROL, 1))
                .thenApply(Topic.CONTROL::withIdentity)
                .thenCompose(topic ->
                        log.append(topic, 0, record(topic, ControlFold.FORMAT)).thenApply(_ -> topic));
    }

    /** Gives an identity to a log that began in format 1. */
    CompletableFuture<Long> adopt(Topic topic) {
        return admin.checkMembers(members).thenCompose(_ -> log.append(topic, 0, record(topic, 2)));
    }

    private byte[] record(Topic topic, int format) {
        return ControlFold.record(
                        Found.newBuilder()
                                .setLogId(topic.identity())
                                .setMembers(members)
                                .setKnownFormat(ControlFold.FORMAT)
                                .build(),
                        format)
                .toByteArray();
    }

    private CompletableFuture<Optional<String>> signOfEarlierLog(ClusterState held) {
        long offset = Math.max(held.getNextOffset(), witnesses.lastSeen().getNextOffset());
        if (offset > 0) {
            return completedFuture(Optional.of("this controller has read it up to offset " + offset));
        }
        return admin.topics()
                .thenCompose(topics -> topics.stream().anyMatch(topic -> topic.kind() != Topic.Kind.CONTROL)
                        ? completedFuture(Optional.of("the topics of its datasets are there"))
                        : witnesses.ask().thenCompose(this::checkFile).thenApply(Founding::sign));
    }

    /** Before it waits for more servers, since a wrong file may list the wrong ones. */
    private CompletableFuture<Witnesses.Survey> checkFile(Witnesses.Survey servers) {
        if (!servers.holders().isEmpty()) {
            return completedFuture(servers);
        }
        return admin.checkMembers(members)
                .whenComplete((_, failure) -> {
                    if (failure != null && TarnException.from(failure).code() == ErrorCode.CONFLICT) {
                        refusal.complete(TarnException.from(failure).getMessage());
                    }
                })
                .thenApply(_ -> servers);
    }

    static Optional<String> sign(Witnesses.Survey servers) {
        if (servers.holders().isEmpty() && !servers.isConclusive(ControlFold.EMPTY)) {
            throw new TarnException(
                    ErrorCode.UNAVAILABLE,
                    "There is none yet. It is founded once half of the servers in most regions say that they know of no"
                            + " earlier one");
        }
        return servers.holders().stream()
                .findFirst()
                .map(holder -> "server " + holder.server().getName() + " holds a state from it");
    }

    /** Why a state that was read to the topic's end is not the cluster's, if it isn't. */
    Optional<String> mismatch(Topic topic, ClusterState state) {
        LogPosition lastSeen = witnesses.lastSeen();
        if (States.upgraded(state) && state.getLogId() != topic.identity()) {
            return Optional.of("The control log's records were copied from another topic");
        }
        if (state.getRewound()) {
            return Optional.of("The control log has lost its end");
        }
        Optional<String> conflict = Lineage.conflict(state, lastSeen);
        if (conflict.isEmpty() && state.getNextOffset() < lastSeen.getNextOffset()) {
            return Optional.of("The control log ends at offset " + state.getNextOffset()
                    + ", though this controller has read it up to " + lastSeen.getNextOffset());
        }
        return conflict.map(how -> "The control log doesn't match what this controller read before: " + how);
    }

    /** Why the topic can no longer be followed, if it can't. */
    CompletableFuture<Optional<String>> vanished(Topic topic) {
        return admin.describe(Topic.CONTROL)
                .thenApply(status -> status.isEmpty() || status.get().identity() != topic.identity()
                        ? Optional.of("The control log is gone: its topic was deleted, or the log's disks were emptied")
                        : Optional.empty());
    }
}
