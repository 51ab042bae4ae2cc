package dev.tarn.protocol.rules;

import dev.tarn.proto.CarriedErasures;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetOrBuilder;
import dev.tarn.proto.LedgerState;
import dev.tarn.proto.Push;
import dev.tarn.proto.Version;
import dev.tarn.protocol.control.States;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Questions about erasures, and their rules. Replicas learn of erasures from the stream alone. So that a trim takes none away,
 * every push that can move the trim mark <em>carries</em> them: the ledger is copied into the stream after its cut. See
 * journal/erasure.md.
 */
public final class ErasureRules {
    private static final long DEFAULT_PURGE_MS = Duration.ofDays(30).toMillis();

    private ErasureRules() {}

    /** How soon erased bytes should leave the disks. There is no limit until the dataset has an erasure. */
    public static long purgeMs(DatasetOrBuilder dataset) {
        return dataset.hasLedger() ? purgeSettingMs(dataset) : Long.MAX_VALUE;
    }

    /** The limit that applies once the dataset has an erasure. */
    public static long purgeSettingMs(DatasetOrBuilder dataset) {
        long chosen = dataset.getSpec().getPurgeMs();
        return chosen > 0 ? chosen : DEFAULT_PURGE_MS;
    }

    /** A restore appends its backup's ids, with their keys, even if it then fails. */
    public static boolean streamMayHaveKeys(DatasetOrBuilder dataset) {
        return dataset.getStreamed() || dataset.getTakesIds();
    }

    /** Such a push is not ready, whatever else it has. A patch leaves the stream beneath it in place. */
    public static boolean awaitsErasures(DatasetOrBuilder dataset, Push push) {
        return dataset.hasLedger() && States.running(push) && !push.getPatch() && !push.getCarriesErasures();
    }

    /** Whether the stream may have lost erasures with its other records. */
    public static boolean awaitsMending(DatasetOrBuilder dataset) {
        return dataset.hasLedger() && dataset.getLedger().getLossesMended() < dataset.getLossesAccepted();
    }

    /** The highest number of an erasure that the state says anything of. */
    public static long highestNumber(DatasetOrBuilder dataset) {
        LedgerState ledger = dataset.getLedger();
        return dataset.getPushesList().stream()
                .mapToLong(Push::getOmitsThrough)
                .reduce(Math.max(ledger.getTrimmedThrough(), ledger.getPurgedThrough()), Math::max);
    }

    static void advance(ClusterState.Builder state, Dataset.Builder dataset, LedgerState given) {
        States.requireFormat(state, 4, "An erasure");
        if (!dataset.hasLedger()) {
            dataset.getLedgerBuilder().setTopicId(given.getTopicId()).setLossesMended(dataset.getLossesAccepted());
        } else if (given.getTopicId() != 0 && awaitsMending(dataset)) {
            dataset.getLedgerBuilder().setTopicId(given.getTopicId());
        }
        LedgerState.Builder ledger = dataset.getLedgerBuilder();
        ledger.setTrimmedThrough(Math.max(ledger.getTrimmedThrough(), given.getTrimmedThrough()))
                .setPurgedThrough(Math.max(ledger.getPurgedThrough(), given.getPurgedThrough()));
        if (given.getUnnotedBelowCount() > 0) {
            ledger.clearAwaitsUnnoted().putAllUnnotedBelow(given.getUnnotedBelowMap());
        }
        given.getDeletedBelowMap()
                .forEach((partition, end) -> ledger.putDeletedBelow(
                        partition, Math.max(end, ledger.getDeletedBelowOrDefault(partition, 0))));
    }

    /** For the record that starts format 5. */
    static void doubtEarlierWrites(ClusterState.Builder state) {
        state.build().getDatasetsMap().forEach((name, before) -> {
            if (before.hasLedger() && before.getStreamed()) {
                Dataset.Builder dataset = before.toBuilder();
                dataset.getLedgerBuilder().setAwaitsUnnoted(true);
                state.putDatasets(name, dataset.build());
            }
        });
    }

    static void requireNoLossSince(DatasetOrBuilder dataset, CarriedErasures carried) {
        if (carried.getLossesAccepted() != dataset.getLossesAccepted()) {
            throw Rejections.conflict("The stream has lost records while the erasures were copied into it");
        }
    }

    static Push.Builder servedOnlyAfter(CarriedErasures carried, Push push) {
        return push.toBuilder().clearMinPosition().addAllMinPosition(raised(States.minPosition(push), carried));
    }

    static void carried(Dataset.Builder dataset, CarriedErasures carried) {
        requireNoLossSince(dataset, carried);
        for (Push push : List.copyOf(dataset.getPushesList())) {
            if (States.running(push) && carried.getPushIdsList().contains(push.getId())) {
                Push.Builder next = servedOnlyAfter(carried, push).setCarriesErasures(true);
                // A rewrite begins only now, on replicas that have reached that position.
                boolean stamped = push.getRewrites() != 0 && !push.getCarriesErasures();
                PushRules.replace(dataset, stamped ? next.setOmitsThrough(omittedBy(push, dataset, carried)) : next);
            }
        }
        if (awaitsMending(dataset)) {
            dataset.getVersionsBuilderList().forEach(version -> raise(version, carried));
            if (dataset.hasCanary()) {
                raise(dataset.getCanaryBuilder(), carried);
            }
            dataset.getLedgerBuilder().setLossesMended(carried.getLossesAccepted());
        }
    }

    private static long omittedBy(Push rewrite, DatasetOrBuilder dataset, CarriedErasures carried) {
        return States.push(dataset, rewrite.getRewrites())
                .filter(Rewrites.layers(dataset)::contains)
                .map(original -> Math.min(carried.getThrough(), Rewrites.mayOmitThrough(dataset, original)))
                .orElse(0L);
    }

    private static void raise(Version.Builder version, CarriedErasures carried) {
        List<Long> positions = raised(version.getMinPositionList(), carried);
        version.clearMinPosition().addAllMinPosition(positions);
    }

    private static List<Long> raised(List<Long> positions, CarriedErasures carried) {
        return IntStream.range(0, positions.size())
                .mapToObj(partition -> Math.max(positions.get(partition), carried.getEndsOrDefault(partition, 0)))
                .toList();
    }
}
