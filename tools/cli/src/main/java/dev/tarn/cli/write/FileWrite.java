package dev.tarn.cli.write;

import static dev.tarn.client.TarnClient.await;

import dev.tarn.client.TarnClient;
import dev.tarn.client.WriteSequence;
import dev.tarn.input.Input;
import dev.tarn.input.InputFiles;
import dev.tarn.input.Receiver;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.Confirmed;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.rules.PushSchemas;
import dev.tarn.push.Inheritance;
import dev.tarn.push.SchemaPlan;
import dev.tarn.push.feed.FileRun;
import dev.tarn.push.write.Change;
import dev.tarn.push.write.FlagCheck;
import dev.tarn.push.write.IdRules;
import dev.tarn.push.write.RowWrites;
import dev.tarn.push.write.Sendable;
import dev.tarn.push.write.WriteRules;
import dev.tarn.records.Row;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Streams an input's rows. A file is checked whole before any of it is sent; a pipe is sent as it arrives. */
public final class FileWrite {
    private final Input input;
    private final SchemaPlan schemas;
    private final RowWrites writes;
    private final IdRules ids;
    private final FlagCheck flag;
    private final Inheritance erasures;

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
        try {
            FileRun run = feedName == null ? null : new FileRun(feedName.run(), files.fingerprint(rules.text()));
            write = prepare(
                    client,
                    dataset,
                    files,
                    rules,
                    IdRules.of(dataset, feedName == null ? rules : WriteRules.WHOLE_ROWS),
                    confirmed);
            if (feedName != null && run != null) {
                feed = new FileFeed(client, dataset, rules, feedName.feed(), run, confirmed);
            }
            write.schemas.register(client.admin());
            write.erasures.beforeWrites();
        } catch (TarnException e) {
            throw WriteWindow.nothingSaved(e);
        }
        WriteWindow window = new WriteWindow(sequence, write.schemas, files::requireUnchanged);
        long rows = write.send(window, files, feed == null ? UnaryOperator.identity() : feed::mark);
        if (feed != null) {
            feed.finish();
        }
        return new Result(rows, feed != null && feed.isRerun());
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

    private long send(WriteWindow window, InputFiles files, UnaryOperator<List<Change>> marking) {
        try {
            input.read(
                    List.of(window.receiver(row -> {
                        List<Change> changes = changes(row);
                        flag.requireNoDoubt();
                        return marking.apply(changes);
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

    private void check(ClusterState state) {
        Sendable sendable = new Sendable(state, schemas.dataset());
        Receiver<Row> encode = (row, place) -> changes(row).forEach(sendable::require);
        input.read(Collections.nCopies(Input.threads(), encode), bytes -> {});
    }
}
