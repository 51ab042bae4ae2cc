package dev.tarn.cli.load;

import static dev.tarn.client.TarnClient.await;

import dev.tarn.client.TarnClient;
import dev.tarn.input.Input;
import dev.tarn.input.InputFiles;
import dev.tarn.input.InputOptions;
import dev.tarn.input.Receiver;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.SchemaPlan;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Row;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;

/** Streams an input's rows as puts. A file is checked whole before any of it is sent; a pipe is sent as it arrives. */
public final class FileWrite {
    private FileWrite() {}

    /** Returns the number of rows, all saved. A failure says which were. */
    public static long run(TarnClient client, String name, Path path, InputOptions options) {
        Dataset dataset = await(client.admin().describe(name));
        boolean needsInference =
                dataset.getSchemasCount() == 0 && dataset.getSpec().getKeyColumnsCount() > 0;
        WriteWindow window = null;
        try (InputFiles files = new InputFiles(List.of(path), options).open(!needsInference)) {
            Input input = new Input(files, dataset);
            SchemaPlan schemas = new SchemaPlan(dataset, input.schemas());
            if (files.canBeReadAgain()) {
                check(input, DatasetCodec.of(schemas.dataset()));
            }
            schemas.register(client.admin());
            window = new WriteWindow(client.raw(name), schemas);
            input.read(List.of(window.receiver()), bytes -> {});
            return window.finish();
        } catch (TarnException e) {
            throw window == null ? WriteWindow.nothingSaved(e) : window.account(e);
        }
    }

    private static void check(Input input, DatasetCodec codec) {
        Receiver<Row> encode = (row, place) -> {
            Limits.checkKey(row.key(codec));
            Limits.checkValue(row.value(codec));
        };
        input.read(Collections.nCopies(Input.threads(), encode), bytes -> {});
    }
}
