package dev.tarn.controller;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import dev.tarn.log.LogAdmin;
import dev.tarn.log.Topic;
import dev.tarn.proto.BeginPush;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.proto.CreateDataset;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.LogFault;
import dev.tarn.proto.LogNode;
import dev.tarn.proto.Push;
import dev.tarn.proto.SealPush;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.PartitionCount;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.AbortReasons;
import dev.tarn.protocol.control.FormatGate;
import dev.tarn.protocol.control.OtherLedgers;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.AbandonedSchemas;
import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.protocol.rules.Rewrites;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Schemas;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Carries out users' commands: does what needs the log or a clock, and leaves the verdict to the fold. */
final class Commands {
    private static final int COMMANDS_AT_ONCE = 256;
    /** Slow checks leave room for other commands. */
    private static final int CHECKS_AT_ONCE = COMMANDS_AT_ONCE / 2;

    private final Loop loop;
    private final Cuts cuts;
    private final StreamMarker marker;
    private final LastCopies lastCopies;
    private final Erasures erasures;
    private final ControlLog log;
    private final LogAdmin admin;
    private final Executor schemaChecks;
    private final Set<Long> opened = new HashSet<>();
    private int running;
    /** By dataset. */
    private final Multiset<Long> checking = HashMultiset.create();

    private final Map<Long, CompletableFuture<?>> lastChecks = new HashMap<>();

    Commands(
            Loop loop,
            Cuts cuts,
            StreamMarker marker,
            LastCopies lastCopies,
            Erasures erasures,
            ControlLog log,
            LogAdmin admin,
            Executor schemaChecks) {
        this.loop = loop;
        this.cuts = cuts;
        this.marker = marker;
        this.lastCopies = lastCopies;
        this.erasures = erasures;
        this.log = log;
        this.admin = admin;
        this.schemaChecks = schemaChecks;
    }

    /** Completes with an offset from which on the state holds the command's effect. Call it on the loop. */
    CompletableFuture<Long> execute(Command command) {
        if (running >= COMMANDS_AT_ONCE) {
            throw new TarnException(ErrorCode.OVERLOADED, "This controller is busy with other commands");
        }
        FormatGate.admit(log.state(), command);
        Bounds.check(log.state(), command);
        CompletableFuture<Long> done =
                startOnceDecided(withStreamPositions(command).clearTopicId().build());
        running++;
        return done.whenCompleteAsync((_, _) -> running--, loop);
    }

    /** A seal has a position for each partition of the rows. Those that share one of the stream's all need the highest. */
    private Command.Builder withStreamPositions(Command asked) {
        Command.Builder command = asked.toBuilder();
        int count = States.dataset(log.state(), asked.getDataset())
                .map(dataset -> dataset.getSpec().getPartitions())
                .orElse(Integer.MAX_VALUE);
        if (asked.hasSealPush() || asked.hasResealPush()) {
            SealPush.Builder seal = asked.hasSealPush() ? command.getSealPushBuilder() : command.getResealPushBuilder();
            Map<Integer, Long> highest = new TreeMap<>();
            for (int partition = 0; partition < seal.getMinPositionCount(); partition++) {
                highest.merge(partition % count, seal.getMinPosition(partition), Math::max);
            }
            seal.clearMinPosition().addAllMinPosition(highest.values());
        }
        return command;
    }

    /** No rows get into a dataset while another's erasures may apply to them. */
    private CompletableFuture<Long> startOnceDecided(Command command) {
        if (LedgerTransfers.needsCheck(log.state(), command)) {
            return log.catchUp()
                    .thenCompose(_ -> new LedgerTransfers(erasures).requireFitToServe(command))
                    .thenComposeAsync(_ -> start(command), loop);
        }
        boolean loads = switch (command.getActionCase()) {
            case SEAL_PUSH, OPEN_STREAM, TAKE_IDS, TAKE_EVENT_TIMES -> true;
            default -> false;
        };
        List<Long> inherits = command.getSealPush().getInheritsList();
        if (!loads || (inherits.isEmpty() && hasNoPredecessor(command))) {
            return start(command);
        }
        return log.catchUp()
                .thenCompose(
                        _ -> States.push(dataset(command), command.getSealPush().getPushId())
                                        .filter(Push::hasOver)
                                        .isPresent()
                                ? CompletableFuture.<Void>completedFuture(null)
                                : new LedgerTransfers(erasures).requireDecided(dataset(command), inherits, List.of()))
                .thenComposeAsync(_ -> start(command), loop);
    }

    private boolean hasNoPredecessor(Command command) {
        return States.dataset(log.state(), command.getDataset())
                .filter(known -> command.getDatasetId() == 0 || command.getDatasetId() == known.getId())
                .filter(known -> OtherLedgers.predecessors(log.state(), known).isEmpty())
                .isPresent();
    }

    /** Servers give their own reasons, and name no state that they have seen. */
    private static Command withScreenedReason(Command abort) {
        Command.Builder screened = abort.toBuilder();
        screened.getAbortPushBuilder()
                .setFailure(AbortReasons.screened(abort.getAbortPush().getFailure()));
        return abort.hasSeen() ? screened.build() : abort;
    }

    private CompletableFuture<Long> start(Command command) {
        return switch (command.getActionCase()) {
            case CREATE_DATASET -> prepared(() -> create(command));
            case BEGIN_PUSH -> prepared(() -> beginPush(command));
            case SEAL_PUSH ->
                command.getSealPush().getMinPositionCount() == 0
                        ? append(command)
                        : prepared(() -> checkPositions(command, command.getSealPush()));
            case RESEAL_PUSH -> prepared(() -> checkPositions(command, command.getResealPush()));
            case ABORT_PUSH -> append(withScreenedReason(command));
            case ACCEPT_LOSS -> acceptLoss(command);
            case ADD_SCHEMA -> addSchema(command);
            case DELETE_DATASET ->
                command.getDatasetId() == 0 ? log.catchUp().thenCompose(_ -> delete(command)) : delete(command);
            case SET_MEMBERS -> prepared(() -> setMembers(command).thenComposeAsync(this::checkLastCopies, loop));
            case REMOVE_SERVER, SET_REPLICAS -> checkLastCopies(command).thenComposeAsync(this::append, loop);
            case OPEN_STREAM, TAKE_IDS, TAKE_EVENT_TIMES -> openStream(command);
            default -> append(command);
        };
    }

    /**
     * Deletes the stream's topic before it answers, so that a client that hasn't heard yet can save nothing there. If
     * that fails, a resend or the janitor's next sweep does it.
     */
    private CompletableFuture<Long> delete(Command command) {
        long id = command.getDatasetId() == 0 ? dataset(command).getId() : command.getDatasetId();
        Command deletion = command.toBuilder().setDatasetId(id).build();
        return new LedgerRecovery(erasures)
                .runBeforeDeletion(deletion)
                .thenComposeAsync(_ -> append(deletion), loop)
                .thenCompose(offset -> admin.delete(Topic.stream(id)).handle((_, failure) -> {
                    if (failure != null) {
                        throw new TarnException(
                                ErrorCode.OUTCOME_UNKNOWN,
                                "The dataset is deleted, but the log may still take writes to it: "
                                        + TarnException.from(failure).getMessage(),
                                failure);
                    }
                    return offset;
                }));
    }

    private CompletableFuture<Long> acceptLoss(Command command) {
        return log.catchUp()
                .thenCompose(_ -> new LedgerRecovery(erasures).runBefore(command, dataset(command)))
                .thenComposeAsync(_ -> append(command), loop)
                .thenCompose(_ -> marker.markLoss(log, dataset(command)));
    }

    /** A refusal from this controller's state may only mean that the state is behind, so it catches up and asks again. */
    private CompletableFuture<Long> prepared(Supplier<CompletableFuture<Command>> prepare) {
        CompletableFuture<Command> ready;
        try {
            ready = prepare.get();
        } catch (TarnException refused) {
            ready = log.catchUp().thenCompose(_ -> prepare.get());
        }
        return ready.thenComposeAsync(this::append, loop);
    }

    private CompletableFuture<Long> append(Command command) {
        return log.append(ControlFold.record(command));
    }

    private CompletableFuture<Command> setMembers(Command command) {
        rehearse(command);
        List<String> known = Lists.transform(log.state().getMembers().getLogNodesList(), LogNode::getName);
        for (LogNode node : command.getSetMembers().getLogNodesList()) {
            if (node.getHost().isEmpty() && !known.contains(node.getName())) {
                throw new TarnException(
                        ErrorCode.INVALID,
                        "Running nodes couldn't find " + node.getName()
                                + ", since this command gives no addresses. Use the tarn command of the cluster's release");
            }
        }
        return admin.checkChange(command.getSetMembers()).thenApply(_ -> command);
    }

    private CompletableFuture<Command> checkLastCopies(Command command) {
        return log.catchUp()
                .thenCompose(_ -> lastCopies.requireKept(log.state(), rehearse(command)))
                .thenApply(_ -> command);
    }

    private CompletableFuture<Command> create(Command asked) {
        CreateDataset.Builder create = asked.getCreateDataset().toBuilder();
        if (create.getSpec().getPartitions() == 0) {
            create.getSpecBuilder().setPartitions(PartitionCount.of(create.getSpec()));
        }
        Command command = asked.toBuilder().setCreateDataset(create).build();
        Dataset dataset = States.requireDataset(rehearse(command), command.getDataset(), 0);
        if (create.hasSchema()) {

            DatasetCodec.of(dataset.toBuilder().clearSchemas().build())
                    .schemas()
                    .checkNext(create.getSchema());
        }
        return admin.create(
                        Topic.stream(dataset.getId()),
                        dataset.getSpec().getPartitions(),
                        dataset.getSpec().getHomeRegion())
                .thenApply(topicId -> command.toBuilder().setTopicId(topicId).build());
    }

    private CompletableFuture<Long> addSchema(Command command) {
        int known = schemaCount(command);
        return prepared(() -> checkSchema(command)).exceptionallyCompose(failure -> {
            boolean raced = TarnException.from(failure).code() == ErrorCode.UNAVAILABLE && schemaCount(command) > known;
            return raced ? addSchema(command) : CompletableFuture.failedFuture(failure);
        });
    }

    private int schemaCount(Command command) {
        return States.dataset(log.state(), command.getDataset())
                .map(Dataset::getSchemasCount)
                .orElse(0);
    }

    private CompletableFuture<Command> checkSchema(Command asked) {
        Dataset dataset = dataset(asked);
        Command command = asked.toBuilder()
                .setDatasetId(dataset.getId())
                .setSchemasChecked(dataset.getSchemasCount())
                .clearDropsSchemas()
                .build();
        rehearse(command);
        if (asked.hasRestoredAsShown() || dataset.getSchemasList().contains(command.getAddSchema())) {
            return CompletableFuture.completedFuture(command);
        }
        if (asked.hasExtendsSchemas() && asked.getExtendsSchemas() != dataset.getSchemasCount()) {
            throw new TarnException(
                    ErrorCode.CONFLICT, "The dataset got another schema while the rows were read; try again");
        }

        return checkNext(dataset, command.getAddSchema())
                .thenApply(inTheWay ->
                        command.toBuilder().addAllDropsSchemas(inTheWay).build())
                .exceptionallyCompose(refused -> log.catchUp().thenCompose(_ -> {
                    Dataset now = dataset(asked);
                    boolean wasBehind = now.getId() != dataset.getId()
                            || now.getSchemasCount() != dataset.getSchemasCount()
                            || !AbandonedSchemas.of(now).equals(AbandonedSchemas.of(dataset));
                    return wasBehind ? checkSchema(asked) : CompletableFuture.failedFuture(refused);
                }));
    }

    /** Against a long history it takes seconds, in which the loop would send no heartbeat. */
    private CompletableFuture<List<Integer>> checkNext(Dataset dataset, String schema) {
        long id = dataset.getId();
        // A dataset gets at most half of the places that the others leave, and one check at a time.
        if (checking.size() + checking.count(id) >= CHECKS_AT_ONCE) {
            throw new TarnException(ErrorCode.OVERLOADED, "This controller is busy with other schemas");
        }
        checking.add(id);
        CompletableFuture<List<Integer>> check = lastChecks
                .getOrDefault(id, CompletableFuture.completedFuture(null))
                .handleAsync((_, _) -> schemasInTheWay(dataset, schema), schemaChecks);
        lastChecks.put(id, check);
        return check.whenCompleteAsync(
                (_, _) -> {
                    checking.remove(id);
                    lastChecks.remove(id, check);
                },
                loop);
    }

    /** Those of failed pushes, if the new one fits only without them. Throws if it doesn't fit even so. */
    private static List<Integer> schemasInTheWay(Dataset dataset, String schema) {
        Schemas all = DatasetCodec.of(dataset).schemas();
        try {
            all.checkNext(schema);
            return List.of();
        } catch (TarnException misfit) {
            Schemas rest = DatasetCodec.of(AbandonedSchemas.without(dataset)).schemas();
            if (AbandonedSchemas.of(dataset).isEmpty() || !rest.filesUpdatesAs(all)) {
                throw misfit;
            }
            rest.checkNext(schema);
            return AbandonedSchemas.of(dataset);
        }
    }

    private CompletableFuture<Command> beginPush(Command asked) {
        Dataset dataset = dataset(asked);
        if (dataset.getLogFault().getKind() == LogFault.Kind.STREAM_LOST) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "Dataset " + asked.getDataset() + " takes no pushes. "
                            + dataset.getLogFault().getMessage());
        }
        BeginPush begin = asked.getBeginPush();
        if (States.push(dataset, begin.getPushId()).isPresent()) {
            return CompletableFuture.completedFuture(asked);
        }
        if (dataset.getLossUnmarked()) {
            throw new TarnException(
                    ErrorCode.UNAVAILABLE, "A loss of the log of " + asked.getDataset() + " is being accepted");
        }
        if (States.lossReported(log.state(), dataset.getId())) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "Dataset " + asked.getDataset() + " takes no pushes: its log has lost records. See `tarn status`");
        }
        // Finding the cut may already make the push's topic.
        States.checkNewId(log.state(), begin.getPushId());
        CompletableFuture<Void> fits = admin.disks()
                .thenAccept(disks -> LogSpace.checkPush(disks, begin.getExpectedBytes(), Partitions.placed(dataset)));
        return cuts.resolve(dataset, begin)
                .thenCombine(fits, (resolved, _) -> resolved)
                .thenCompose(resolved -> withLedgerEnd(dataset, resolved))
                .thenComposeAsync(
                        resolved -> {
                            Command command = asked.toBuilder()
                                    .setDatasetId(dataset.getId())
                                    .setBeginPush(resolved)
                                    .build();
                            rehearse(command);
                            Topic batch = Topic.batch(dataset.getId(), begin.getPushId());
                            // A running growth may end before the push is recorded.
                            return admin.create(batch, Partitions.placed(dataset(command)), begin.getRegion())
                                    .thenApply(topicId -> command.toBuilder()
                                            .setTopicId(topicId)
                                            .build());
                        },
                        loop);
    }

    /** An end that is too low only has the push keep some rows that no read shows. */
    private CompletableFuture<BeginPush> withLedgerEnd(Dataset known, BeginPush begin) {
        boolean omits = begin.hasOmitsThrough()
                && States.dataset(log.state(), known.getId())
                        .filter(Dataset::hasLedger)
                        .isPresent();
        long most = begin.getPatch() ? Rewrites.omittedBeneath(known, begin.getPushId()) : Long.MAX_VALUE;
        return omits
                ? admin.endOffsets(Topic.ledger(known.getId()), 1)
                        .thenApply(ends -> begin.toBuilder()
                                .setOmitsThrough(Math.min(ends.getFirst(), most))
                                .build())
                : CompletableFuture.completedFuture(
                        begin.toBuilder().clearOmitsThrough().build());
    }

    private CompletableFuture<Command> checkPositions(Command command, SealPush seal) {
        return cuts.requireReached(dataset(command), seal.getMinPositionList()).thenApply(_ -> command);
    }

    private Dataset dataset(Command command) {
        return States.requireDataset(log.state(), command.getDataset(), command.getDatasetId());
    }

    /** Throws what the fold would say now, so that no topic is created for a command that must fail. */
    private ClusterState rehearse(Command command) {
        ClusterState state = log.state();
        ControlFold.Outcome outcome = ControlFold.apply(state, state.getNextOffset(), ControlFold.record(command));
        TarnException rejection = outcome.rejection();
        if (rejection != null) {
            throw rejection;
        }
        return outcome.state();
    }

    private CompletableFuture<Long> openStream(Command command) {
        boolean opens = States.dataset(log.state(), command.getDataset())
                .filter(Dataset::getStreamed)
                .isEmpty();
        return append(command).thenApply(offset -> {
            // Many writers may have asked at once.
            States.dataset(log.state(), command.getDataset())
                    .filter(dataset -> opens && opened.add(dataset.getId()))
                    .ifPresent(marker::markOpening);
            return offset;
        });
    }
}
