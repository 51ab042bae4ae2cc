package dev.tarn.push;

import static dev.tarn.client.TarnClient.await;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.tarn.client.ErasureAdmin;
import dev.tarn.client.Internal;
import dev.tarn.client.TarnClient;
import dev.tarn.log.Ledger;
import dev.tarn.log.Topic;
import dev.tarn.proto.CheckLedgers;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Exported;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.Confirmed;
import dev.tarn.protocol.ErasedKeys;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.OtherLedgers;
import dev.tarn.protocol.control.States;
import dev.tarn.push.write.Change;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The erasures that come with a load's input. An export may be older than some erasures of its dataset, so the load leaves those keys out, and
 * takes the erasures over once it has succeeded. Only a dataset's id proves where an export is from. Where erasures may or may not apply, the load
 * is refused until an operator has decided. Its methods block.
 */
@Internal
public final class Inheritance {
    /** Is settled in place of a dataset's id by a saved ledger of release 0.4.0, which names none. */
    private static final long UNNAMED = 0;

    private final TarnClient client;
    private final ErasureAdmin admin;
    private final Dataset dataset;
    private final KeyPlacement placement;
    private final ClusterState state;
    private final Map<Long, DatasetSpec> ledgers;
    private final Set<Long> sources = new TreeSet<>();
    /** The exported datasets whose ledgers an operator has left. Their erased rows aren't loaded, but nothing is erased here. */
    private final Set<Long> left = new TreeSet<>();
    /** The live datasets that the input names, though its rows need not be theirs. */
    private final Set<Long> unproven = new TreeSet<>();
    /** By dataset: how far its ledger has been read. */
    private final Map<Long, Long> readThrough = new TreeMap<>();

    private final Set<Long> doubted = new TreeSet<>();
    private ErasedKeys keys = ErasedKeys.NONE;
    private ErasedKeys inherited = ErasedKeys.NONE;
    private final Set<Exported> met = new HashSet<>();
    private final boolean mayLack;
    private volatile SuspectKeys suspects;
    private boolean waived;

    private Inheritance(TarnClient client, Dataset dataset, Confirmed confirmed) {

        // No restore may bring erased keys back unasked.
        mayLack = confirmed.has(Check.MISSING_ERASURES) && !confirmed.equals(Confirmed.ALL);
        this.client = client;
        state = client.admin().state();
        this.dataset = States.requireDataset(state, dataset.getSpec().getName(), dataset.getId());
        admin = client.admin().erasures(name());
        placement = KeyPlacement.of(dataset.getSpec());
        ledgers = OtherLedgers.all(state);
        suspects = new SuspectKeys(placement, Map.of(), ErasedKeys.NONE);
    }

    /**
     * Changes nothing, and throws if the load is to be refused.
     *
     * @param exports the mark of each export among the input's files
     * @param isBackup whether the input itself lists the erasures up to its time
     */
    public static Inheritance of(
            TarnClient client, Dataset dataset, List<Exported> exports, boolean isBackup, Confirmed confirmed) {
        Inheritance found = new Inheritance(client, dataset, confirmed);
        found.met.addAll(exports);
        exports.forEach(export -> found.trace(export, isBackup));
        found.readSources();
        found.suspect(exports.stream()
                .filter(export -> OtherLedgers.sourceOf(export) == 0)
                .toList());
        return found;
    }

    /** The same for a job that has read exports. It may have made anything of their rows, so nothing is proven. */
    public static Inheritance ofJob(TarnClient client, Dataset dataset, List<Exported> exports, Confirmed confirmed) {
        Map<Long, DatasetSpec> known = OtherLedgers.all(client.admin().state());
        List<Exported> foreign = exports.stream()
                .filter(export -> export.getHasErasures() && !known.containsKey(namedBy(export)))
                .toList();
        Inheritance found = of(client, dataset, foreign, false, confirmed);
        found.suspect(exports);
        return found;
    }

    /** For exported JSON Lines in the midst of a file. Call it before their rows are loaded. Any thread may call. */
    public synchronized void meet(Exported lines) {
        if (!met.contains(lines)) {
            trace(lines, false);
            suspect(List.of(lines));
            met.add(lines);
        }
    }

    private static long namedBy(Exported export) {
        return export.getLinesOf() != 0 ? export.getLinesOf() : OtherLedgers.sourceOf(export);
    }

    private void trace(Exported export, boolean isBackup) {
        long source = namedBy(export);
        boolean proven = export.getLinesOf() == 0;
        if (source == 0 || source == dataset.getId()) {
            return;
        }
        Optional<DatasetSpec> live = States.dataset(state, source).map(Dataset::getSpec);
        DatasetSpec from = live.orElse(ledgers.get(source));
        List<Long> settled = dataset.getSettledLedgersList();
        waived |= mayLack || settled.contains(source);
        if (from != null && OtherLedgers.fit(from, dataset.getSpec())) {
            if (proven) {
                (settled.contains(source) ? left : sources).add(source);
            } else if (!mayLack
                    && !settled.contains(source)
                    && readIfAllowed(source).isEmpty()) {
                throw new TarnException(
                        ErrorCode.FORBIDDEN,
                        "The exported dataset has erased keys, and it takes the read right on that dataset to see which. Load the file as a user who has it, or add "
                                + Check.MISSING_ERASURES.flag());
            }
        } else if (!mayLack && !settled.contains(source)) {
            if (from != null && ledgers.containsKey(source)) {
                throw new TarnException(
                        ErrorCode.CONFLICT,
                        OtherLedgers.misfit(from, dataset.getSpec()) + ". Erase those keys in " + name()
                                + " too, and then run `tarn erase " + name() + " --leave " + OtherLedgers.spell(source)
                                + "`");
            }
            if (export.getHasErasures() && !isBackup && !settled.contains(UNNAMED)) {
                throw new TarnException(
                        ErrorCode.CONFLICT,
                        "The exported dataset has erased keys, and this cluster doesn't know which. First run `tarn erase "
                                + name() + " --ledger FILE` with its saved ledger, or add "
                                + Check.MISSING_ERASURES.flag());
            }
        }
        if (live.isEmpty() && proven) {
            doubted.addAll(successors(source, from == null ? export.getDatasetName() : from.getName()));
        }
    }

    /** The datasets that may have gone on from a deleted one, or from one of another cluster, since they had its name. */
    private Set<Long> successors(long source, String name) {
        List<Long> ended = state.getRetiredIdsList();
        return Sets.difference(
                OtherLedgers.named(state, name), Set.copyOf(ended.subList(0, ended.indexOf(source) + 1)));
    }

    private void readSources() {
        try {
            Sets.intersection(sources, ledgers.keySet()).forEach(source -> inherited = inherited.and(read(source)));
        } catch (TarnException e) {
            throw explained(e);
        }
        keys = left.stream().flatMap(source -> readIfAllowed(source).stream()).reduce(inherited, ErasedKeys::and);
        boolean bringsAny = !inherited.isEmpty() && inherited.countBeyond(own()) > 0;
        try {
            check(doubted);
        } catch (TarnException e) {
            if (bringsAny || !isDenial(e)) {
                throw explained(e);
            }
            // With nothing to erase, the right to write is enough. What those datasets erase later still stops the
            // load.
            unproven.addAll(sources);
            sources.clear();
            check(doubted);
        }
    }

    private void suspect(List<Exported> exports) {
        for (Exported export : exports) {
            long source = namedBy(export);
            if (source != dataset.getId()
                    && States.dataset(state, source)
                            .filter(from -> OtherLedgers.spellKeysAlike(from.getSpec(), dataset.getSpec()))
                            .isPresent()) {
                unproven.add(source);
            }
        }
        Map<Long, SuspectKeys.Suspect> byLedger = new TreeMap<>(suspects.byLedger());
        ledgers.forEach((id, spec) -> {
            if (id != dataset.getId()
                    && !dataset.getSettledLedgersList().contains(id)
                    && !byLedger.containsKey(id)
                    && OtherLedgers.spellKeysAlike(spec, dataset.getSpec())
                    && exports.stream().anyMatch(export -> mayBeOf(export, id, spec))) {
                readIfAllowed(id)
                        .ifPresent(erased -> byLedger.put(id, new SuspectKeys.Suspect(KeyPlacement.of(spec), erased)));
            }
        });
        if (!byLedger.isEmpty()) {
            suspects = new SuspectKeys(placement, byLedger, leftOut());
        }
    }

    private static boolean mayBeOf(Exported export, long id, DatasetSpec spec) {
        long source = OtherLedgers.sourceOf(export);
        return source == id
                || export.getDatasetName().equals(spec.getName())
                || (source == 0 && export.getDatasetName().isEmpty());
    }

    /** The datasets whose erasures the load takes over. */
    Set<Long> sources() {
        return sources;
    }

    /** By each of those, and each other dataset that the input names: the number of the last erasure that the load knows. */
    synchronized Map<Long, Long> knownThrough() {
        // An operator has chosen to go on without a ledger that the load could not read.
        Set<Long> named = Sets.filter(unproven, source -> !mayLack || readThrough.containsKey(source));
        return Maps.toMap(Sets.union(sources, named), source -> readThrough.getOrDefault(source, 0L));
    }

    /** What the exported datasets have erased so far. */
    ErasedKeys keys() {
        return keys;
    }

    /** Those and the target's own. */
    public ErasedKeys leftOut() {
        return keys.and(own());
    }

    /** Whether an operator has chosen to go on without the erasures that a backup of such a dataset lists, since they don't fit. */
    public boolean goesWithout(DatasetSpec backedUp) {
        return waived && !OtherLedgers.fit(backedUp, dataset.getSpec());
    }

    public SuspectKeys suspects() {
        return suspects;
    }

    /** A sentence for the user, if the load will erase keys. */
    public Optional<String> notice() {
        long count = inherited.isEmpty() ? 0 : inherited.countBeyond(own());
        return count == 0
                ? Optional.empty()
                : Optional.of(
                        "The exported dataset has erased %,d keys or prefixes. Once this load is served, they are erased in %s too."
                                .formatted(count, name()));
    }

    /** The writes of keys that are not erased. Any thread may call. */
    public List<Change> admitted(List<Change> changes) {
        if (keys.isEmpty() && suspects.isEmpty()) {
            return changes;
        }
        changes.forEach(change -> requireUnsuspected(change.key()));
        return changes.stream()
                .filter(change -> !keys.contains(placement, change.key()))
                .toList();
    }

    /** Throws if an operator must decide whether the key is erased. */
    public void requireUnsuspected(byte[] key) {
        List<Long> found = suspects.ledgersOf(key);
        if (!found.isEmpty()) {
            synchronized (doubted) {
                if (!doubted.containsAll(found)) {
                    check(found);
                    doubted.addAll(found);
                }
            }
        }
    }

    /** A dataset that was made again takes no write until it has its predecessor's erasures. It has no row that those could take. */
    public void beforeWrites() {
        Sets.intersection(sources, OtherLedgers.predecessors(state, dataset))
                .forEach(source -> await(admin.takeOver(source)));
    }

    /** Call it once all streamed rows are saved. A push has the controllers do this. */
    public void takeOver() {
        sources.stream()
                .filter(OtherLedgers.all(client.admin().state())::containsKey)
                .forEach(source -> await(admin.takeOver(source)));
    }

    private void check(Collection<Long> doubts) {
        if (!sources.isEmpty()
                || !doubts.isEmpty()
                || !OtherLedgers.predecessors(state, dataset).isEmpty()) {
            await(admin.check(CheckLedgers.newBuilder()
                    .setDatasetId(dataset.getId())
                    .addAllInherits(sources)
                    .addAllDoubted(doubts)
                    .build()));
        }
    }

    private ErasedKeys own() {
        return dataset.hasLedger() ? readIfAllowed(dataset.getId()).orElse(ErasedKeys.NONE) : ErasedKeys.NONE;
    }

    private ErasedKeys read(long id) {
        long end = await(admin.ledgerEnd(id));
        readThrough.putIfAbsent(id, end);
        return await(new Ledger(client.log(), Topic.ledger(id)).keys(end));
    }

    private Optional<ErasedKeys> readIfAllowed(long id) {
        try {
            return Optional.of(read(id));
        } catch (TarnException e) {
            if (isDenial(e)) {
                return Optional.empty();
            }
            throw e;
        }
    }

    private TarnException explained(TarnException e) {
        return !isDenial(e)
                ? e
                : new TarnException(
                        e.code(),
                        name()
                                + " must take over the erasures of the exported dataset. That needs the admin right, and the read right on"
                                + " that dataset. " + e.getMessage(),
                        e);
    }

    /** A deleted dataset without a ledger is unknown to a user without a right on all datasets. */
    private static boolean isDenial(TarnException e) {
        return e.code() == ErrorCode.FORBIDDEN || e.code() == ErrorCode.NOT_FOUND;
    }

    private String name() {
        return dataset.getSpec().getName();
    }
}
