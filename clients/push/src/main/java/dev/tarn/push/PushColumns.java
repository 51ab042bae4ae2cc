package dev.tarn.push;

import static dev.tarn.records.ColumnPaths.isWithin;
import static dev.tarn.records.ColumnPaths.lacking;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.Push;
import dev.tarn.proto.Version;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.Confirmed;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.records.ColumnPaths;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.FilledCells;
import dev.tarn.records.Schemas;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.avro.Schema;

/**
 * Keeps a push from serving nulls in place of a column that its job has lost or misspelt.
 *
 * <p>A column is served if the current version's push or one of its patches had it. Each manifest lists the columns that its push lacked, so
 * a column that was dropped with a confirmation holds up no later push, unless the stream has filled it since. A column
 * that only some files lacked, as a table's oldest do, is served. Some files of the next push may lack it too, but not all.
 */
public final class PushColumns {
    /** Beyond this, the next push that lacks them needs a confirmation again. */
    private static final int MAX_LISTED = 256;

    private final Dataset before;
    private final Schemas known;
    private final Schemas planned;
    /** What each input lacks. All rows of JSON are one input. */
    private final List<Set<String>> lackedByEach = new ArrayList<>();
    /** The same among the columns that the dataset had before the push. */
    private final List<Set<String>> knownLackedByEach = new ArrayList<>();
    /** Served columns whose lack was confirmed. */
    private final Set<String> givenUp = new TreeSet<>();

    private final Set<String> unservedInExport = new TreeSet<>();
    private final Set<String> handedOn = new TreeSet<>();
    private List<Integer> handedOnPercents = List.of();
    private boolean patch;
    private Manifest inputSigns = Manifest.getDefaultInstance();
    private final Consumer<List<String>> requireUnstreamed;
    /** Those that have passed that check, which reads the log. */
    private final Set<String> unstreamed = new TreeSet<>();

    /**
     * @param planned the dataset with the schemas that the push adds
     * @param requireUnstreamed throws if the push would erase streamed values of these columns
     */
    PushColumns(Dataset before, Dataset planned, Consumer<List<String>> requireUnstreamed) {
        this.requireUnstreamed = requireUnstreamed;
        this.before = before;
        this.known = DatasetCodec.of(before).schemas();
        this.planned = DatasetCodec.of(planned).schemas();
    }

    /** No share of nulls is checked in a patch, so none of its files may lack a column that some of the full push's had. */
    void ofPatch() {
        patch = true;
    }

    /** Refuses an input that lacks a served column, unless that is confirmed. The map gives each input's name. */
    public void check(Map<Schema, String> inputs, Confirmed confirmed) {
        // One confirmation covers all inputs, so the refusal names every column that any of them lacks.
        Map<Schema, List<String>> lacks =
                Maps.filterValues(Maps.toMap(inputs.keySet(), this::add), served -> !served.isEmpty());
        lacks.values().forEach(givenUp::addAll);
        if (!lacks.isEmpty() && !confirmed.has(Check.MISSING_COLUMN)) {
            Schema first = lacks.keySet().iterator().next();
            List<String> all =
                    lacks.values().stream().flatMap(List::stream).distinct().toList();
            throw refusal(
                    all.equals(lacks.get(first)) ? Objects.requireNonNull(inputs.get(first)) : "Some of the input",
                    all,
                    added(first));
        }
        if (!confirmed.has(Check.STREAMED_COLUMN) && known.currentId() != 0) {
            checkStream(inputs.keySet().stream()
                    .flatMap(input -> lacking(known.newestValue(), input).stream())
                    .toList());
        }
    }

    /**
     * The same for JSON, which declares no columns, and so shows what it lacks only once all rows are read.
     *
     * @param withinNulls the fields of records that were null in every row. They stay served, or not, as they were
     */
    public void checkJson(List<String> inNoRow, List<String> withinNulls, Confirmed confirmed) {
        Set<String> lacked = new TreeSet<>(inNoRow);
        lacked.addAll(Sets.difference(
                Set.copyOf(withinNulls), Set.copyOf(served(withinNulls, false, ColumnPaths::lackedBy))));
        lackedByEach.add(lacked);
        knownLackedByEach.add(Set.copyOf(inNoRow));
        List<String> served = served(inNoRow, false, ColumnPaths::lackedInPartBy);
        givenUp.addAll(served);
        if (!served.isEmpty() && !confirmed.has(Check.MISSING_COLUMN)) {
            throw refusal("Every row of JSON", served, List.of());
        }
        if (!confirmed.has(Check.STREAMED_COLUMN)) {
            checkStream(inNoRow);
        }
    }

    /** Refuses a push in which no input has a served column. Call it once all inputs are checked. */
    void checkTogether(Confirmed confirmed) {
        List<String> served = served(ColumnPaths.inAll(knownLackedByEach), false, ColumnPaths::lackedBy);
        if (!served.isEmpty() && !confirmed.has(Check.MISSING_COLUMN)) {
            throw refusal("All of the input", served, List.of());
        }
    }

    private List<String> lacked() {
        return Stream.concat(ColumnPaths.inAll(lackedByEach).stream(), unservedInExport.stream())
                .toList();
    }

    private void checkStream(List<String> paths) {
        List<String> unchecked = paths.stream().filter(unstreamed::add).toList();
        if (!unchecked.isEmpty()) {
            requireUnstreamed.accept(unchecked);
        }
    }

    private TarnException refusal(String input, List<String> served, List<String> added) {
        return new TarnException(
                ErrorCode.INVALID,
                input + " lacks " + show(served) + ", which the dataset serves"
                        + (added.isEmpty() ? "." : ", and has the new " + show(added) + ". Is a name misspelt?")
                        + " To serve nulls or defaults there, add "
                        + Check.MISSING_COLUMN.flagOrSparkOption(
                                States.currentVersion(before).getNumber()));
    }

    /** Returns the paths of the served columns that the input lacks. Only its names count, not its types. */
    private List<String> add(Schema input) {
        if (planned.currentId() == 0) {
            return List.of();
        }
        lackedByEach.add(new TreeSet<>(lacking(planned.newestValue(), input)));
        if (known.currentId() == 0) {
            return List.of();
        }
        List<String> lacked = lacking(known.newestValue(), input);
        knownLackedByEach.add(new TreeSet<>(lacked));
        return served(lacked, !added(input).isEmpty(), ColumnPaths::lackedInPartBy);
    }

    private List<String> served(
            List<String> paths, boolean hasNewColumns, BiFunction<Manifest, Schemas, Set<String>> lackedBy) {
        if (paths.isEmpty()) {
            return paths;
        }
        Version current = States.currentVersion(before);
        List<Long> pushes = new ArrayList<>(current.getPatchesList());
        // A first push serves what it likes. But a new column in place of a declared one is a misspelling.
        if (States.pushBeneath(before, current.getPushId()).isPresent() || before.getStreamed() || hasNewColumns) {
            pushes.add(current.getPushId());
        }
        List<Set<String>> lacked = pushes.stream()
                .map(push -> States.pushBeneath(before, push)
                        .map(beneath -> patch && !beneath.getPatch()
                                ? ColumnPaths.lackedBy(beneath.getManifest(), known)
                                : lackedBy.apply(beneath.getManifest(), known))
                        .orElse(Set.of()))
                .toList();
        return paths.stream()
                .filter(path -> lacked.stream().anyMatch(unserved -> !isWithin(path, unserved)))
                .toList();
    }

    /** The columns that the push beneath a version lacked, by their names of today. */
    public static Set<String> unserved(Dataset dataset, long pushId) {
        return States.pushBeneath(dataset, pushId)
                .map(push -> ColumnPaths.lackedBy(
                        push.getManifest(), DatasetCodec.of(dataset).schemas()))
                .orElse(Set.of());
    }

    /** For an export, which has every column, though these are empty and its version's push lacked them. */
    public void leaveUnserved(List<String> paths) {
        unservedInExport.addAll(paths);
    }

    /**
     * For a backup, which stands in for its version's push when the next is compared with it. Without that push's shares, as in a backup
     * of release 0.6.0, its own rows are the norm.
     */
    public void handOn(Manifest norms) {
        if (known.currentId() == 0) {
            return;
        }
        Manifest partly = norms.getSchemaId() > 0
                ? norms
                : States.pushBeneath(before, States.currentVersion(before).getPushId())
                        .orElse(Push.getDefaultInstance())
                        .getManifest();
        handedOn.addAll(ColumnPaths.lackedInPartBy(partly, known));
        if (norms.getFilledPercentsCount() > 0) {
            handedOnPercents = Arrays.stream(FilledCells.inNewest(
                            planned, norms.getSchemaId(), Longs.toArray(norms.getFilledPercentsList())))
                    .mapToObj(Math::toIntExact)
                    .toList();
        }
    }

    /** What else the manifest should say of the input, for the next push to compare its own with. */
    public void noteInput(Manifest signs) {
        inputSigns = signs;
    }

    void checkNulls(Collection<TaskResult> results) {
        shares(results).requireLikeServed(before, Sets.union(givenUp, Set.copyOf(lacked())));
    }

    private NullShares shares(Collection<TaskResult> results) {
        return new NullShares(planned, results.stream().map(TaskResult::cells).toList());
    }

    Manifest describe(Manifest manifest, Collection<TaskResult> results) {
        Set<String> lacked = new TreeSet<>(lacked());
        Set<String> inPart = new TreeSet<>(handedOn);
        lackedByEach.forEach(inPart::addAll);
        inPart.removeAll(lacked);
        return manifest.toBuilder()
                .addAllPartlyLackedColumns(inPart.stream().limit(MAX_LISTED).toList())
                .mergeFrom(inputSigns)
                .setSchemaId(planned.currentId())
                .addAllFilledPercents(
                        handedOnPercents.isEmpty() ? shares(results).percents() : handedOnPercents)
                .addAllLackedColumns(lacked.stream().limit(MAX_LISTED).toList())
                .build();
    }

    private List<String> added(Schema input) {
        return lacking(input, known.newestRow());
    }

    static String show(List<String> columns) {
        return (columns.size() == 1 ? "column '" : "columns '")
                + Ascii.truncate(String.join("', '", columns), 300, "...") + "'";
    }
}
