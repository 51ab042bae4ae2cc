package dev.tarn.cli.erase;

import static dev.tarn.client.TarnClient.await;

import com.google.common.collect.Lists;
import com.google.common.primitives.Booleans;
import dev.tarn.cli.Output;
import dev.tarn.cli.Subcommand;
import dev.tarn.client.ErasureAdmin;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.proto.Dataset;
import dev.tarn.status.ErasureRows;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "erase", description = "Erase keys for good, in every version and whatever is pushed or written later.")
public final class EraseCommand extends Subcommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "The dataset.")
    String name;

    @Parameters(
            index = "1..*",
            paramLabel = "KEY",
            description = "A composite key is a JSON array, or its parts joined by commas.")
    List<String> keys = new ArrayList<>();

    @Option(names = "--prefix", description = "Each KEY has only the --place-by columns, and all its rows are erased.")
    boolean prefix;

    @Option(
            names = "--status",
            paramLabel = "NUMBER",
            description = "Say whether that erasure's bytes have left the disks.")
    @Nullable
    Long status;

    @Option(
            names = "--save-ledger",
            paramLabel = "FILE",
            description = "Write all of the dataset's erasures to a file.")
    @Nullable
    Path saveTo;

    @Option(names = "--ledger", paramLabel = "FILE", description = "Erase the keys of a saved ledger.")
    @Nullable
    Path ledger;

    @Override
    protected void run() throws IOException {
        if (Booleans.countTrue(!keys.isEmpty(), status != null, saveTo != null, ledger != null) != 1
                || (prefix && keys.isEmpty())) {
            throw wrongUsage("Give keys, or else one of --status, --save-ledger and --ledger");
        }
        try (TarnClient client = connect()) {
            ErasureAdmin erasures = client.admin().erasures(name);
            if (status != null) {
                show(status, await(erasures.status(status)));
            } else if (saveTo != null) {
                Dataset dataset = await(client.admin().describe(name));
                LedgerCopy copy = LedgerCopy.fromLog(client, dataset.getId(), dataset.getSpec());
                copy.save(saveTo);
                print(
                        Output.object().put("saved", copy.size()),
                        "Saved %,d erased keys and prefixes in %s.".formatted(copy.size(), saveTo));
            } else if (ledger != null) {
                long added = LedgerCopy.fromFile(ledger).applyTo(client, name);
                print(Output.object().put("erased", added), "Erased %,d more keys and prefixes.".formatted(added));
            } else {
                erase(erasures);
            }
        }
    }

    private void erase(ErasureAdmin erasures) {
        Session session = new Session();
        long number = await(erasures.erase(
                codec -> Lists.transform(keys, (prefix ? codec.prefixes() : codec.keys())::fromText), session));
        print(
                ErasureRows.saved(number, session),
                "Erasure %d is saved. `tarn erase %s --status %d` says when its bytes have left the disks."
                        .formatted(number, name, number));
    }

    private void show(long number, ErasureAdmin.Status found) {
        print(
                ErasureRows.status(number, found),
                found.purged()
                        ? "Erasure " + number + " is purged."
                        : "Erasure " + number + " is not purged yet. It waits for:\n  "
                                + String.join("\n  ", found.waitingFor()));
    }
}
