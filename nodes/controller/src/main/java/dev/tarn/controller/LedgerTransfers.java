package dev.tarn.controller;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.tarn.log.Ledger;
import dev.tarn.log.StreamMarks;
import dev.tarn.log.Topic;
import dev.tarn.proto.CarriedErasures;
import dev.tarn.proto.CheckLedgers;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.ErasureReport;
import dev.tarn.proto.KeyPrint;
import dev.tarn.proto.KeyPrints;
import dev.tarn.proto.Push;
import dev.tarn.proto.TakeOverLedger;
import dev.tarn.protocol.ErasedKeys;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.OtherLedgers;
import dev.tarn.protocol.control.PushState;
import dev.tarn.protocol.control.States;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Copies erasures from one dataset to another, and stops a load until an operator has decided about those that may apply. Call it on the loop. */
record LedgerTransfers(Erasures erasures) {
    /** Fails with CONFLICT if a doubtful ledger has keys that the dataset neither has erased nor will inherit. */
    CompletableFuture<ErasureReport> check(CheckLedgers call) {
        return erasures.current(call.getDatasetId())
                .thenCompose(dataset -> requireDecided(dataset, call.getInheritsList(), call.getDoubtedList()))
                .thenApply(_ -> ErasureReport.getDefaultInstance());
    }

    CompletableFuture<Void> requireDecided(Dataset dataset, List<Long> inherits, List<Long> doubted) {
        ClusterState state = erasures.control().state();
        Map<Long, DatasetSpec> all = OtherLedgers.all(state);
        Maps.filterKeys(all, inherits::contains)
                .values()
                .forEach(from -> OtherLedgers.requireFit(from, dataset.getSpec()));
        Set<Long> certain = Sets.union(Set.of(dataset.getId()), Set.copyOf(inherits));
        Set<Long> open = new TreeSet<>(doubted);
        open.addAll(OtherLedgers.predecessors(state, dataset));
        open.removeIf(id -> !all.containsKey(id)
                || certain.contains(id)
                || dataset.getSettledLedgersList().contains(id));
        List<CompletableFuture<Void>> intact = Sets.union(open, Set.copyOf(inherits)).stream()
                .filter(id -> id != dataset.getId()
                        && all.containsKey(id)
                        && !dataset.getSettledLedgersList().contains(id))
                .map(id -> requireIntact(dataset, id))
                .toList();
        return CompletableFuture.allOf(intact.toArray(CompletableFuture<?>[]::new))
                .thenCompose(
                        _ -> open.isEmpty() ? completedFuture(null) : requireNoNewKeys(state, dataset, certain, open));
    }

    /** Whether the command would have a held push served that {@link #requireFitToServe} may refuse. The state may be behind. */
    static boolean needsCheck(ClusterState state, Command command) {
        List<Long> ids = releasedBy(command);
        return isTrial(command)
                || datasetsOf(command).stream()
                                .flatMap(name -> States.dataset(state, name).stream())
                                .flatMap(dataset -> dataset.getPushesList().stream())
                                .filter(push -> ids.contains(push.getId())
                                        && push.getStage() != Push.Stage.WRITING
                                        && push.getOmitsOfCount() == 0)
                                .count()
                        < ids.size();
    }

    /** A canary takes nothing over, and yet is served, and may open the stream for good. No push takes over the erasures of an unproven source. */
    CompletableFuture<?> requireFitToServe(Command command) {
        boolean trial = isTrial(command);
        List<CompletableFuture<Void>> checks = new ArrayList<>();
        for (String name : datasetsOf(command)) {
            Dataset dataset = States.requireDataset(erasures.control().state(), name, 0);
            if (trial) {
                checks.add(requireDecided(dataset, List.of(), List.of()));
            }
            dataset.getPushesList().stream()
                    .filter(push -> releasedBy(command).contains(push.getId()))
                    .filter(push -> trial
                            ? PushState.of(push) == PushState.HELD
                            : PushState.of(push).awaitsUser())
                    .forEach(push -> checks.add(laterErasures(dataset, push, trial)
                            .thenAccept(found -> found.ifPresent(later -> {
                                throw new TarnException(
                                        ErrorCode.CONFLICT,
                                        later.describe("The push stays held. Abort it and push again, or"));
                            }))));
        }
        return StreamMarks.all(checks);
    }

    /** Whether {@link #objectionToServing} has anything to look at. A takeover begins only after that. */
    static boolean hasSources(Push push) {
        return push.getOmitsOfCount() > 0 && !push.hasTakeoverHeartbeats();
    }

    /** For the moment at which a loaded push would be served, whoever has asked for that. */
    CompletableFuture<Optional<String>> objectionToServing(Dataset dataset, Push push) {
        return laterErasures(dataset, push, !push.getCanaryRegion().isEmpty())
                .thenApply(found -> found.map(later -> later.describe(
                        "Nothing was served. Push again, with --hold if that keeps happening, or first")));
    }

    /** Those that the push would serve, since it neither has left them out nor takes them over. */
    private record LaterErasures(String dataset, long source, long count) {
        String describe(String outcome) {
            return ("The exported dataset has erased %,d more keys or prefixes since the push to %s began, and the push may have their rows."
                            + " %4$s erase those keys here for good with `tarn erase %2$s --take-over %3$s`."
                            + " If they are other members, run `tarn erase %2$s --leave %3$s`")
                    .formatted(count, dataset, OtherLedgers.spell(source), outcome);
        }
    }

    private CompletableFuture<Optional<LaterErasures>> laterErasures(Dataset dataset, Push push, boolean trial) {
        return StreamMarks.all(push.getOmitsOfMap().keySet().stream()
                        .filter(source -> trial || !push.getInheritsList().contains(source))
                        .filter(source -> !dataset.getSettledLedgersList().contains(source))
                        .map(source -> laterErasures(dataset, push, source))
                        .toList())
                .thenApply(
                        each -> each.stream().filter(later -> later.count > 0).findFirst());
    }

    private static boolean isTrial(Command command) {
        return command.hasTryPush()
                || !command.getReleaseGroup().getCanaryRegion().isEmpty();
    }

    private static List<String> datasetsOf(Command command) {
        return command.hasReleaseGroup() ? command.getMembersList() : List.of(command.getDataset());
    }

    private static List<Long> releasedBy(Command command) {
        return switch (command.getActionCase()) {
            case TRY_PUSH -> List.of(command.getTryPush().getPushId());
            case RELEASE_PUSH -> List.of(command.getReleasePush());
            default -> command.getReleaseGroup().getPushIdsList();
        };
    }

    /** An operator may have left a ledger since the push was sealed. */
    private static List<Long> sources(Dataset dataset, Push push) {
        return push.getInheritsList().stream()
                .filter(source -> source == dataset.getId()
                        || !dataset.getSettledLedgersList().contains(source))
                .toList();
    }

    private CompletableFuture<LaterErasures> laterErasures(Dataset dataset, Push push, long source) {
        ErasedKeys.Builder later = new ErasedKeys.Builder();
        return erasures.read(source, entries -> {
                    entries.stream()
                            .filter(entry -> entry.number() > push.getOmitsOfOrDefault(source, 0))
                            .forEach(entry ->
                                    entry.record().getErasure().getPrintsList().forEach(later::add));
                    return completedFuture(true);
                })
                .thenCompose(_ -> erasures.keys(dataset.getId()))
                .thenApply(own -> new LaterErasures(
                        dataset.getSpec().getName(), source, later.build().countBeyond(own)));
    }

    private CompletableFuture<Void> requireIntact(Dataset dataset, long ledger) {
        return new LedgerRecovery(erasures).runIfDamaged(ledger).thenCompose(recovered -> {
            if (recovered.getWaitingForCount() > 0) {
                throw new TarnException(
                        ErrorCode.CONFLICT,
                        "Ledger %s, whose erasures may apply to %s, may have lost some that only the servers %s know. Start them, or first accept the loss that `tarn status` shows"
                                .formatted(
                                        OtherLedgers.spell(ledger),
                                        dataset.getSpec().getName(),
                                        recovered.getWaitingForList()));
            }
            return requireTopic(dataset, ledger);
        });
    }

    private CompletableFuture<Void> requireTopic(Dataset dataset, long ledger) {
        return erasures.world().admin().describe(Topic.ledger(ledger)).thenAccept(found -> {
            if (found.isEmpty()) {
                throw new TarnException(
                        ErrorCode.CONFLICT,
                        "The log has lost ledger %s, whose erasures may apply to %s. Repeat them or apply a saved ledger, and then run `tarn erase %2$s --leave %1$s`"
                                .formatted(
                                        OtherLedgers.spell(ledger),
                                        dataset.getSpec().getName()));
            }
        });
    }

    private CompletableFuture<Void> requireNoNewKeys(
            ClusterState state, Dataset dataset, Set<Long> certain, Set<Long> open) {
        return StreamMarks.all(OtherLedgers.all(state).keySet().stream()
                        .filter(certain::contains)
                        .map(erasures::keys)
                        .toList())
                .thenApply(each -> each.stream().reduce(ErasedKeys.NONE, ErasedKeys::and))
                .thenCompose(known -> StreamMarks.all(open.stream()
                        .map(id -> erasures.keys(id).thenApply(keys -> Map.entry(id, keys.countBeyond(known))))
                        .toList()))
                .thenAccept(counts ->
                        refuse(state, dataset, Maps.filterValues(ImmutableMap.copyOf(counts), keys -> keys > 0)));
    }

    private static void refuse(ClusterState state, Dataset dataset, Map<Long, Long> keysByLedger) {
        if (keysByLedger.isEmpty()) {
            return;
        }
        String choices = Maps.filterKeys(OtherLedgers.all(state), keysByLedger::containsKey).entrySet().stream()
                .map(ledger -> choice(
                        state,
                        dataset.getSpec(),
                        ledger.getKey(),
                        ledger.getValue(),
                        keysByLedger.getOrDefault(ledger.getKey(), 0L)))
                .collect(Collectors.joining(". "));
        throw new TarnException(
                ErrorCode.CONFLICT,
                "Tarn can't tell whether another dataset's erasures apply to "
                        + dataset.getSpec().getName() + ". "
                        + (keysByLedger.size() > 1 ? "Decide about each of these ledgers by itself. " : "") + choices);
    }

    private static String choice(ClusterState state, DatasetSpec to, long id, DatasetSpec from, long keys) {
        String ledger = OtherLedgers.spell(id);
        return "Ledger %s, of the %sdataset %s, has %,d erased keys or prefixes that would be served here. "
                        .formatted(ledger, state.containsLeftLedgers(id) ? "deleted " : "", from.getName(), keys)
                + (OtherLedgers.fit(from, to)
                        ? "If they are the same members, erase them here for good with `tarn erase %s --take-over %s`. "
                                .formatted(to.getName(), ledger)
                        : "It has another --key or --place-by, so erase any that apply anew. ")
                + "To go on without that ledger, run `tarn erase %s --leave %s`".formatted(to.getName(), ledger);
    }

    /** For an operator. */
    CompletableFuture<ErasureReport> takeOver(TakeOverLedger call) {
        return erasures.current(call.getDatasetId()).thenCompose(dataset -> {
            DatasetSpec from = OtherLedgers.all(erasures.control().state()).get(call.getSourceId());
            if (from == null
                    || (call.getNamesake()
                            && !from.getName().equals(dataset.getSpec().getName()))) {
                throw new TarnException(
                        ErrorCode.NOT_FOUND, "There is no ledger " + OtherLedgers.spell(call.getSourceId()));
            }
            OtherLedgers.requireFit(from, dataset.getSpec());
            ErasureReport.Builder copied = ErasureReport.newBuilder();
            Function<Ledger.Entry, KeyPrints> asked = entry -> call.hasThrough() && entry.number() > call.getThrough()
                    ? KeyPrints.getDefaultInstance()
                    : entry.record().getErasure();
            return copy(dataset, call.getSourceId(), Long.MAX_VALUE, asked, copied)
                    .thenApply(_ -> copied.build());
        });
    }

    /** For a push whose {@linkplain Takeovers takeover} has begun. */
    CompletableFuture<CarriedErasures> takeOver(Dataset dataset, Push push) {
        Function<Ledger.Entry, KeyPrints> proposed =
                entry -> entry.record().getProposed().getPushId() == push.getId()
                        ? entry.record().getProposed().getKeys()
                        : KeyPrints.getDefaultInstance();
        ErasureReport.Builder copied = ErasureReport.newBuilder();
        CompletableFuture<Void> done = completedFuture(null);
        for (long source : sources(dataset, push)) {
            done = done.thenCompose(_ -> copy(
                    dataset,
                    source,
                    push.getOmitsOfOrDefault(source, 0),
                    source == dataset.getId()
                            ? proposed
                            : entry -> entry.record().getErasure(),
                    copied));
        }
        return done.thenApply(_ -> CarriedErasures.newBuilder()
                .addPushIds(push.getId())
                .putAllEnds(copied.getPositionsMap())
                .setLossesAccepted(dataset.getLossesAccepted())
                .build());
    }

    /** Adds the number of new keys, and their positions in the stream, to the report. Erasures past {@code omitted} are copied even if the ledger has them, since an earlier try may not have reached the stream. */
    private CompletableFuture<Void> copy(
            Dataset dataset,
            long source,
            long omitted,
            Function<Ledger.Entry, KeyPrints> keys,
            ErasureReport.Builder copied) {
        return erasures.keys(dataset.getId())
                .thenCompose(known -> erasures.read(source, entries -> {
                    List<KeyPrint> missing = entries.stream()
                            .flatMap(entry -> keys.apply(entry).getPrintsList().stream()
                                    .filter(print -> entry.number() > omitted || !known.contains(print)))
                            .distinct()
                            .toList();
                    CompletableFuture<Void> done = completedFuture(null);
                    for (List<KeyPrint> some : Lists.partition(missing, Limits.KEYS_PER_REQUEST)) {
                        KeyPrints prints =
                                KeyPrints.newBuilder().addAllPrints(some).build();
                        done = done.thenComposeAsync(
                                        _ -> erasures.takeOver(dataset.getId(), prints),
                                        erasures.world().loop())
                                .thenAccept(saved -> copied.setKeys(copied.getKeys() + some.size())
                                        .putAllPositions(saved.getPositionsMap()));
                    }
                    return done.thenApply(_ -> true);
                }));
    }
}
