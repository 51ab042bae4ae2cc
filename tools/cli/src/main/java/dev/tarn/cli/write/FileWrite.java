package dev.tarn.cli.write;

import static dev.tarn.client.TarnClient.await;

import dev.tarn.client.Cut;
import dev.tarn.client.TarnClient;
import dev.tarn.client.WriteSequence;
import dev.tarn.input.Input;
import dev.tarn.input.InputFiles;
import dev.tarn.input.Receiver;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Nothing;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.Confirmed;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.rules.PushSchemas;
import dev.tarn.push.Inheritance;
import dev.tarn.push.SchemaPlan;
import dev.tarn.push.feed.FeedEpoch;
import dev.tarn.push.write.Change;
import dev.tarn.push.write.FlagCheck;
import dev.tarn.push.write.IdRules;
import dev.tarn.push.write.RowWrites;
import dev.tarn.push.write.Sendable;
import dev.tarn.push.write.WriteRules;
import dev.tarn.records.Row;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Streams an input's rows. A file is checked whole before any of it is sent; a pipe is sent as it arrives. */
public final class FileWrite {
    /** A quarter of the heap, at about 80 bytes an id. */
    private static final long MOST_IDS = Runtime.getRuntime().maxMemory() / 4 / 80;

    private final Input input;
    private final SchemaPlan schemas;
    private final RowWrites writes;
    private final IdRules ids;
    private final FlagCheck flag;
    private final Inheritance erasures;
    /** What the check of the files has met. */
    private volatile boolean merges;

    private volatile boolean sets;

    private FileWrite(
            Input input, Dataset dataset, WriteRules rules, IdRules ids, FlagCheck flag, Inheritance erasures) {
        this.erasures = erasures;
        this.flag = flag;
        this.input = input;
        schemas = SchemaPlan.forWrites(dataset, rules, input::schemas);
        writes = new RowWrites(schemas.dataset(), rules);
        this.ids = ids;
    }

    /** All the rows are saved. In a feed's rerun, those that were saved before have not counted again. */
    record Result(long rows, boolean isRerun) {}

    /**
     * Returns once all rows are saved. A failure says which were.
     *
     * @param feed null unless the user has named one
     */
    static Result run(
            TarnClient client,
            String name,
            InputFiles files,
            WriteRules rules,
            FileFeed.@Nullable Name feed,
            Confirmed confirmed) {
        Dataset dataset = await(client.admin().describe(name));
        try (WriteSequence sequence = client.raw(name).sequence()) {
            return run(client, dataset, sequence, files, rules, feed, confirmed);
        }
    }

    private static Result run(
            TarnClient client,
            Dataset dataset,
            WriteSequence sequence,
            InputFiles files,
            WriteRules rules,
            FileFeed.@Nullable Name feedName,
            Confirmed confirmed) {
        FileWrite write;
        FileFeed feed = null;
        PipedIds pipe;
        boolean isSaved = false;
        try {
            FileFeed.Identity identity = feedName == null ? null : feedName.of(files, rules);
            boolean isUnnamed = feedName == null && rules.merges();
            Long fingerprint = isUnnamed && !files.hasPipe() ? files.fingerprint(rules.text()) : null;
            pipe = isUnnamed && files.hasPipe() && rules.id() != null
                    ? new PipedIds(client, dataset, rules, confirmed)
                    : null;
            write = prepare(
                    client,
                    dataset,
                    files,
                    rules,
                    IdRules.of(dataset, feedName == null ? rules : WriteRules.WHOLE_ROWS),
                    confirmed);
            if (feedName != null && identity != null) {
                feed = FileFeed.named(
                        client.admin(),
                        dataset,
                        rules,
                        feedName.feed(),
                        identity,
                        logTimeMs(client, dataset),
                        confirmed);
            } else if (fingerprint != null && write.merges) {
                UnnamedInput input = new UnnamedInput(
                        rules.id() == null ? UnnamedInput.Kind.FILES : UnnamedInput.Kind.FILES_WITH_IDS,
                        fingerprint,
                        files.written().map(Instant::toEpochMilli).orElse(0L),
                        logTimeMs(client, dataset),
                        confirmed);
                isSaved = rules.id() != null && input.isSaved(FeedEpoch.current(client.admin(), dataset));
                feed = isSaved ? null : FileFeed.unnamed(client.admin(), dataset, input);
                write.announceSets(client, dataset);
            }
            write.schemas.register(client.admin());
            write.erasures.beforeWrites();
        } catch (TarnException e) {
            throw WriteWindow.nothingSaved(e);
        }
        WriteWindow window = new WriteWindow(sequence, write.schemas, rules.id() != null, files::requireUnchanged);
        if (isSaved) {
            return new Result(write.send(window, files, _ -> List.of()), true);
        }
        boolean isRerun = feed != null && feed.isRerun();
        UnaryOperator<List<Change>> unsent = feedName == null && !isRerun && rules.id() != null && rules.merges()
                ? unsent(client, dataset, pipe, confirmed)
                : UnaryOperator.identity();
        long rows = write.send(window, files, feed == null ? unsent : unsent.andThen(feed::mark));
        if (feed != null) {
            feed.finish();
        } else if (pipe != null) {
            pipe.finish();
        }
        return new Result(rows, isRerun);
    }

    private static long logTimeMs(TarnClient client, Dataset dataset) {
        return await(Cut.logTime(client, dataset)).toEpochMilli();
    }

    /** Leaves out the rows whose ids an earlier run has sent, where no marks do that. */
    private static UnaryOperator<List<Change>> unsent(
            TarnClient client, Dataset dataset, @Nullable PipedIds pipe, Confirmed confirmed) {
        return new Rerun(
                new LoggedIds(client, dataset, confirmed.has(Check.UNCHECKED_IDS)),
                MOST_IDS,
                pipe == null ? (_, nowMs) -> nowMs : pipe::firstRunMs)::admit;
    }

    /** Its sets have marks, so the client doesn't take them for another writer's. */
    private void announceSets(TarnClient client, Dataset dataset) {
        if (sets && !dataset.getSpec().getOrderBy().isEmpty()) {
            await(client.admin()
                    .submit(Command.newBuilder()
                            .setDataset(dataset.getSpec().getName())
                            .setDatasetId(dataset.getId())
                            .setOpenStream(Nothing.getDefaultInstance())
                            .setPlainRows(true)
                            .build()));
        }
    }

    private static FileWrite prepare(
            TarnClient client, Dataset dataset, InputFiles files, WriteRules rules, IdRules ids, Confirmed confirmed) {
        boolean needsInference =
                PushSchemas.newestShown(dataset) == 0 && dataset.getSpec().getKeyColumnsCount() > 0;
        ids.requireSafe();
        Input input = new Input(files.open(!needsInference), dataset);
        FlagCheck flag = new FlagCheck(dataset, rules, confirmed.has(Check.DELETE_FLAG));
        if (!flag.isKnown() && files.canBeReadAgain()) {
            FlagCheck.requireDeclared(rules.deleteIf(), input.declaredColumns());
        }
        FileWrite write = new FileWrite(
                input, dataset, rules, ids, flag, Inheritance.of(client, dataset, files.exports(), false, confirmed));
        files.onExportedLines(write.erasures::meet);
        if (files.canBeReadAgain()) {
            write = write.checked(dataset, rules, client.admin().state());
            flag.requireNoDoubt();
            files.requireUnchanged();
        }
        return write;
    }

    private long send(WriteWindow window, InputFiles files, Function<List<Change>, List<Change>> unsent) {
        try {
            input.read(
                    List.of(window.receiver(row -> {
                        List<Change> changes = changes(row);
                        flag.requireNoDoubt();
                        return unsent.apply(changes);
                    })),
                    bytes -> {});
            // A file that was cut short just ends early.
            files.requireListedUnchanged();
            long rows = window.finish();
            erasures.takeOver();
            return rows;
        } catch (TarnException e) {
            throw window.account(e);
        }
    }

    private List<Change> changes(Row row) {
        flag.note(row);
        List<Change> changes = erasures.admitted(writes.of(row));
        ids.requireSafe(changes);
        return changes;
    }

    /** This, or the same with first types for columns that have had only nulls. */
    private FileWrite checked(Dataset dataset, WriteRules rules, ClusterState state) {
        try {
            check(state);
            return this;
        } catch (TarnException e) {
            FileWrite typed =
                    new FileWrite(input.withNewTypes(false).orElseThrow(() -> e), dataset, rules, ids, flag, erasures);
            typed.check(state);
            return typed;
        }
    }

    private void note(Change.Kind kind) {
        if (!sets && kind == Change.Kind.SET) {
            sets = true;
        } else if (!merges && (kind == Change.Kind.ADD || kind == Change.Kind.APPEND)) {
            merges = true;
        }
    }

    private void check(ClusterState state) {
        Sendable sendable = new Sendable(state, schemas.dataset());
        Receiver<Row> encode = (row, place) -> changes(row).forEach(change -> {
            sendable.require(change);
            note(change.kind());
        });
        input.read(Collections.nCopies(Input.threads(), encode), bytes -> {});
    }
}
