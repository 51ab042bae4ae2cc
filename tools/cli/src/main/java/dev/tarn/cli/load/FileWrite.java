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
import dev.tarn.push.write.IdReplay;
import dev.tarn.push.write.RowWrites;
import dev.tarn.push.write.WriteRules;
import dev.tarn.records.Row;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** Streams an input's rows. A file is checked whole before any of it is sent; a pipe is sent as it arrives. */
public final class FileWrite {
    private final Input input;
    private final SchemaPlan schemas;
    private final RowWrites writes;

    private FileWrite(Input input, Dataset dataset, WriteRules rules) {
        this.input = input;
        schemas = SchemaPlan.forWrites(dataset, rules, input::schemas);
        writes = new RowWrites(schemas.dataset(), rules);
    }

    /** Returns the number of rows, all saved. A failure says which were. */
    public static long run(TarnClient client, String name, InputFiles files, WriteRules rules, Consumer<String> notes) {
        Dataset dataset = await(client.admin().describe(name));
        return run(client, dataset, files, rules, new ReplayGuard(new IdReplay(client, dataset), dataset, notes));
    }

    static long run(TarnClient client, Dataset dataset, InputFiles files, WriteRules rules, ReplayGuard guard) {
        try (WriteSequence sequence = client.raw(dataset.getSpec().getName()).sequence()) {
            return run(client, dataset, sequence, files, rules, guard);
        }
    }

    private static long run(
            TarnClient client,
            Dataset dataset,
            WriteSequence sequence,
            InputFiles files,
            WriteRules rules,
            ReplayGuard guard) {
        boolean needsInference =
                PushSchemas.newestShown(dataset) == 0 && dataset.getSpec().getKeyColumnsCount() > 0;
        WriteWindow window = null;
        try {
            FileWrite write = new FileWrite(new Input(files.open(!needsInference), dataset), dataset, rules);
            if (files.canBeReadAgain()) {
                write = write.checked(dataset, rules, guard);
                files.requireUnchanged();
            }
            write.schemas.register(client.admin());
            window = new WriteWindow(sequence, write.schemas);
            RowWrites rows = write.writes;
            write.input.read(List.of(window.receiver(row -> guard.admit(rows.of(row)))), bytes -> {});
            return window.finish();
        } catch (TarnException e) {
            throw window == null ? WriteWindow.nothingSaved(e) : window.account(e);
        }
    }

    /** This, or the same with first types for columns that have had only nulls. */
    private FileWrite checked(Dataset dataset, WriteRules rules, ReplayGuard guard) {
        try {
            check(guard);
            return this;
        } catch (TarnException e) {
            FileWrite typed = new FileWrite(input.withNewTypes(false).orElseThrow(() -> e), dataset, rules);
            typed.check(guard);
            return typed;
        }
    }

    private void check(ReplayGuard guard) {
        Receiver<Row> encode = (row, place) -> guard.check(writes.of(row));
        input.read(Collections.nCopies(Input.threads(), encode), bytes -> {});
    }
}
