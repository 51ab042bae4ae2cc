package dev.tarn.cli.load;

import static dev.tarn.client.TarnClient.await;

import dev.tarn.client.TarnClient;
import dev.tarn.client.WriteSequence;
import dev.tarn.input.Input;
import dev.tarn.input.InputFiles;
import dev.tarn.input.Receiver;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.PushSchemas;
import dev.tarn.push.SchemaPlan;
import dev.tarn.push.write.Change;
import dev.tarn.push.write.FlagCheck;
import dev.tarn.push.write.IdRules;
import dev.tarn.push.write.RowWrites;
import dev.tarn.push.write.WriteRules;
import dev.tarn.records.Row;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;

/** Streams an input's rows. A file is checked whole before any of it is sent; a pipe is sent as it arrives. */
public final class FileWrite {
    /** A quarter of the heap, at about 80 bytes an id. */
    private static final long MOST_IDS = Runtime.getRuntime().maxMemory() / 4 / 80;

    private final Input input;
    private final SchemaPlan schemas;
    private final RowWrites writes;
    private final IdRules ids;
    private final FlagCheck flag;

    private FileWrite(Input input, Dataset dataset, WriteRules rules, FlagCheck flag) {
        this.flag = flag;
        this.input = input;
        schemas = SchemaPlan.forWrites(dataset, rules, input::schemas);
        writes = new RowWrites(schemas.dataset(), rules);
        ids = IdRules.of(dataset, rules);
    }

    /**
     * Returns the number of rows, all saved. A failure says which were.
     *
     * @param confirmed whether to go on where the log can't tell what an earlier run has sent
     */
    public static long run(TarnClient client, String name, InputFiles files, WriteRules rules, boolean confirmed) {
        Dataset dataset = await(client.admin().describe(name));
        UnaryOperator<List<Change>> unsent = rules.id() != null && rules.merges() && dataset.getTakesIds()
                ? new Rerun(new LoggedIds(client, dataset, confirmed), MOST_IDS)::admit
                : UnaryOperator.identity();
        try (WriteSequence sequence = client.raw(name).sequence()) {
            return run(client, dataset, sequence, files, rules, confirmed, unsent);
        }
    }

    private static long run(
            TarnClient client,
            Dataset dataset,
            WriteSequence sequence,
            InputFiles files,
            WriteRules rules,
            boolean confirmed,
            UnaryOperator<List<Change>> unsent) {
        boolean needsInference =
                PushSchemas.newestShown(dataset) == 0 && dataset.getSpec().getKeyColumnsCount() > 0;
        WriteWindow window = null;
        try {
            IdRules.of(dataset, rules).requireSafe();
            Input input = new Input(files.open(!needsInference), dataset);
            FlagCheck flag = new FlagCheck(dataset, rules, confirmed);
            if (!flag.isKnown() && files.canBeReadAgain()) {
                FlagCheck.requireDeclared(rules.deleteIf(), input.declaredColumns());
            }
            FileWrite write = new FileWrite(input, dataset, rules, flag);
            if (files.canBeReadAgain()) {
                write = write.checked(dataset, rules);
                flag.requireNoDoubt();
                files.requireUnchanged();
            }
            write.schemas.register(client.admin());
            window = new WriteWindow(sequence, write.schemas, rules.id() != null);
            FileWrite rows = write;
            write.input.read(
                    List.of(window.receiver(row -> {
                        List<Change> changes = rows.changes(row);
                        flag.requireNoDoubt();
                        return unsent.apply(changes);
                    })),
                    bytes -> {});
            return window.finish();
        } catch (TarnException e) {
            throw window == null ? WriteWindow.nothingSaved(e) : window.account(e);
        }
    }

    private List<Change> changes(Row row) {
        flag.note(row);
        List<Change> changes = writes.of(row);
        ids.requireSafe(changes);
        return changes;
    }

    /** This, or the same with first types for columns that have had only nulls. */
    private FileWrite checked(Dataset dataset, WriteRules rules) {
        try {
            check();
            return this;
        } catch (TarnException e) {
            FileWrite typed = new FileWrite(input.withNewTypes(false).orElseThrow(() -> e), dataset, rules, flag);
            typed.check();
            return typed;
        }
    }

    private void check() {
        Receiver<Row> encode = (row, place) -> {
            var _ = changes(row);
        };
        input.read(Collections.nCopies(Input.threads(), encode), bytes -> {});
    }
}
