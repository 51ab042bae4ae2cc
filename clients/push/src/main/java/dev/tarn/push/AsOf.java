package dev.tarn.push;

import dev.tarn.client.Cut;
import dev.tarn.client.Internal;
import dev.tarn.client.TarnClient;
import dev.tarn.proto.BeginPush;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Exported;
import dev.tarn.proto.Nothing;
import dev.tarn.proto.Push;
import dev.tarn.protocol.AsOfRefusals;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.Confirmed;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.migrate.OldPushes;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The moment up to which a push's data reflects the world. Streamed writes from then on win over it. */
public final class AsOf {
    /** No moment. It is refused for a patch, and in a dataset that has streamed writes or patches. */
    public static final AsOf DEFAULT = fixed(BeginPush.newBuilder());

    /** The stream's end when the push begins. The controllers take it only from a restore. */
    private static final AsOf NOW = fixed(BeginPush.newBuilder().setNow(Nothing.getDefaultInstance()));

    private static final Pattern MOVING = Pattern.compile("(?i)now|0|(\\d{1,9}(ms|[smhdw])){1,6}");

    private final BiFunction<TarnClient, Dataset, CompletableFuture<BeginPush>> request;

    private final @Nullable Instant namedTime;

    private AsOf(BiFunction<TarnClient, Dataset, CompletableFuture<BeginPush>> request) {
        this(null, request);
    }

    private AsOf(@Nullable Instant namedTime, BiFunction<TarnClient, Dataset, CompletableFuture<BeginPush>> request) {
        this.namedTime = namedTime;
        this.request = request;
    }

    /** Null unless it was given as a time. */
    @Nullable
    Instant namedTime() {
        return namedTime;
    }

    private static AsOf fixed(BeginPush.Builder request) {
        BeginPush built = request.build();
        return new AsOf((client, dataset) -> CompletableFuture.completedFuture(built));
    }

    /** The data's own time, such as the midnight up to which a nightly job has read. Most pushes want this. */
    public static AsOf time(Instant time) {
        return new AsOf(time, fixed(at(time)).request);
    }

    /** For the rows of an export. Its time gives no cut, so a dataset that has taken streamed writes refuses the push. */
    public static AsOf exported(Exported exported) {
        return new AsOf((client, dataset) -> {
            requireEventTimes(exported, client, dataset);
            if (dataset.getStreamed()) {
                throw new TarnException(
                        ErrorCode.INVALID,
                        "Dataset " + dataset.getSpec().getName() + " takes streamed writes, so the push must say which"
                                + " of them the export has. " + advice(exported)
                                + ", or restore it into a new dataset");
            }
            return claims(exported, client, dataset)
                    .thenApply(
                            events -> BeginPush.newBuilder().setExported(events).build());
        });
    }

    private static String advice(Exported exported) {
        Instant time = Instant.ofEpochMilli(exported.getAsOfMs());
        if (!exported.hasWrites()) {
            return "It has only the rows of a push, so give "
                    + (exported.hasAsOfMs() ? "--as-of " + time : "that push's --as-of");
        }
        return (exported.hasAsOfMs() ? "It has none after " + time + ". " : "")
                + "Give --as-of a `tarn cut` from just before the export, or the time when that began";
    }

    /** The same moment, for the rows of an export, which says by itself which events they have. */
    public AsOf withEventsOf(Exported exported) {
        return new AsOf(namedTime, (client, dataset) -> {
            requireEventTimes(exported, client, dataset);
            return request(client, dataset)
                    .thenCombine(
                            claims(exported, client, dataset),
                            (begin, events) -> pastWritesOf(exported, dataset, begin).toBuilder()
                                    .setExported(events)
                                    .addAllDiscardsFrom(hasEnds(exported, dataset) ? exported.getEndsList() : List.of())
                                    .build());
        });
    }

    /** For a restore's push, which discards all streamed writes that the backup isn't known to have. See {@link RestoreJob}. */
    static AsOf restoring(Exported backup, Optional<Cut> taken, BeginPush ofRestore) {
        return new AsOf((client, dataset) -> discardingAllBut(
                        backup, taken.map(AsOf::cut).orElse(NOW))
                .request(client, dataset)
                .thenApply(begin -> begin.toBuilder()
                        .clearRowCuts()
                        .setOfRestore(true)
                        .mergeFrom(ofRestore)
                        .build()));
    }

    private static AsOf discardingAllBut(Exported backup, AsOf cut) {
        return new AsOf((client, dataset) -> {
            if (!dataset.getStreamed()) {
                return exported(backup).request(client, dataset);
            }
            return cut.withEventsOf(backup)
                    .request(client, dataset)
                    .thenApply(begin -> hasEnds(backup, dataset)
                            ? begin
                            : begin.toBuilder()
                                    .addDiscardsFrom(0)
                                    .setExported(begin.getExported().toBuilder().clearDiscards())
                                    .build());
        });
    }

    /** Whether the export says exactly which of this dataset's streamed writes it has. */
    public static boolean namesWrites(Exported exported, Dataset dataset) {
        return hasEnds(exported, dataset) && exported.getLossesAccepted() == dataset.getLossesAccepted();
    }

    private static boolean hasEnds(Exported exported, Dataset dataset) {
        return exported.getWrites().getDatasetId() == dataset.getId()
                && exported.getEndsCount() >= dataset.getSpec().getPartitions()
                && exported.getEndsList().stream().allMatch(end -> end >= 0);
    }

    /** An export has writes that were saved while it ran. Below the cut they count once, and above it they would twice. */
    private static BeginPush pastWritesOf(Exported exported, Dataset dataset, BeginPush begin) {
        if (!namesWrites(exported, dataset) || !dataset.getStreamed() || !begin.hasTimeMs()) {
            return begin;
        }
        int partitions = dataset.getSpec().getPartitions();
        BeginPush.Builder past = begin.toBuilder();
        if (!begin.getTaken() && begin.getTimeMs() <= exported.getAsOfMs()) {
            past.setTaken(true)
                    .setLossesAccepted(exported.getLossesAccepted())
                    .addAllCut(Collections.nCopies(partitions, 0L));
        }
        if (!past.getTaken() || past.getCutCount() != partitions) {
            return begin;
        }
        List<Long> given = List.copyOf(past.getCutList());
        for (int partition = 0; partition < exported.getEndsCount(); partition++) {
            int inStream = Partitions.inStream(dataset, partition);
            past.addRowCuts(Math.max(given.get(inStream), exported.getEnds(partition)));
            past.setCut(inStream, Math.max(past.getCut(inStream), exported.getEnds(partition)));
        }
        return (exported.getEndsCount() == partitions ? past.clearRowCuts() : past).build();
    }

    /** JSON Lines of a version don't say which events they have, and any guess could drop a late one or count it twice. */
    private static void requireEventTimes(Exported exported, TarnClient client, Dataset dataset) {
        if (exported.hasWrites()
                && !exported.hasAsOfMs()
                && (exported.getTakesEventTimes()
                        || (dataset.getStreamed()
                                && States.mayTakeEventTimes(client.admin().state(), dataset)))) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    (exported.getTakesEventTimes()
                                    ? "The dataset that was exported"
                                    : "Dataset " + dataset.getSpec().getName())
                            + " may have writes with event times, and an export in JSON Lines can't say which events it"
                            + " has. A late one could be dropped, or count twice. Export to a .backup or .avro file, and"
                            + " push that. To push these lines as a job's rows, with all events before --as-of and no"
                            + " later one, pass them through `jq -c .`");
        }
    }

    /** Which events the version of that push has, as its export says it. */
    public static Exported.Builder eventsOf(ClusterState state, Dataset dataset, long pushId) {
        Exported.Builder events = Exported.newBuilder();
        States.push(dataset, pushId)
                .filter(Push::hasEventsFromMs)
                .map(Push::getEventsFromMs)
                .ifPresent(events::setEventsFromMs);
        OldPushes.eventsUnknownBeforeMs(state, dataset, pushId).ifPresent(events::setEventsUnknownBeforeMs);
        return events;
    }

    /** JSON Lines of a version may have any event up to now, so a write of one is refused should the dataset begin to take them. */
    private static CompletableFuture<Exported.Builder> claims(Exported exported, TarnClient client, Dataset dataset) {
        return exported.hasWrites() && !exported.hasAsOfMs()
                ? Cut.logTime(client, dataset)
                        .thenApply(now -> Exported.newBuilder().setEventsUnknownBeforeMs(now.toEpochMilli()))
                : CompletableFuture.completedFuture(
                        exported.toBuilder().clearUnservedColumns().clearNorms().clearEnds());
    }

    /** Right only if the job's input has every write from before the cut, which a lake that lags doesn't. It needs no clock. */
    public static AsOf cut(Cut cut) {
        return new AsOf((client, dataset) -> {
            if (cut.datasetId() != dataset.getId()) {
                throw new TarnException(
                        ErrorCode.INVALID,
                        "The cut was taken from another dataset than "
                                + dataset.getSpec().getName() + ", or from a deleted one of that name");
            }
            return CompletableFuture.completedFuture(at(cut.time())
                    .setTaken(true)
                    .setLossesAccepted(cut.lossesAccepted())
                    .addAllCut(cut.offsets())
                    .build());
        });
    }

    /** The same moment, with those confirmations that the controllers need as the push begins. The seal takes all others. */
    public AsOf confirming(Confirmed confirmed) {
        List<String> states = confirmed.states(Check.CLOSE_ADDITIONS).sorted().toList();
        return new AsOf(
                namedTime,
                (client, dataset) -> request(client, dataset)
                        .thenApply(begin ->
                                begin.toBuilder().addAllCloseAdditions(states).build()));
    }

    /** Reads the text of a cut, or an ISO-8601 time with its offset. */
    public static AsOf parse(String given) {
        return parse(given, "NAME");
    }

    /** As {@link #parse(String)}, with the dataset's name for a refusal's advice. */
    @Internal
    public static AsOf parse(String given, String dataset) {
        String text = given.strip();
        if (Cut.isText(text)) {
            return cut(Cut.parse(text));
        }
        if (MOVING.matcher(text).matches()) {
            throw AsOfRefusals.moving(text, dataset);
        }
        try {
            return time(OffsetDateTime.parse(text.replace(' ', 'T')).toInstant());
        } catch (DateTimeParseException | ArithmeticException e) {
            throw AsOfRefusals.unreadable(text, dataset);
        }
    }

    private static BeginPush.Builder at(Instant time) {
        return BeginPush.newBuilder().setTimeMs(time.toEpochMilli());
    }

    CompletableFuture<BeginPush> request(TarnClient client, Dataset dataset) {
        return request.apply(client, dataset);
    }
}
