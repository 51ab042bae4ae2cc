package dev.tarn.cli.erase;

import static dev.tarn.client.TarnClient.await;

import com.google.common.collect.Lists;
import com.google.common.primitives.Booleans;
import dev.tarn.cli.Output;
import dev.tarn.cli.Subcommand;
import dev.tarn.client.Admin;
import dev.tarn.client.ErasureAdmin;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.OtherLedgers;
import dev.tarn.status.ErasureRows;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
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

    @Option(
            names = "--take-over",
            paramLabel = "LEDGER",
            split = ",",
            description = "Erase all that another dataset has erased. A refused load names its ledger.")
    List<String> taken = new ArrayList<>();

    @Option(
            names = "--leave",
            paramLabel = "LEDGER",
            split = ",",
            description = "Let loads go on without that dataset's erasures.")
    List<String> left = new ArrayList<>();

    @Override
    protected void run() throws IOException {
        if (Booleans.countTrue(
                                !keys.isEmpty(),
                                status != null,
                                saveTo != null,
                                ledger != null,
                                !taken.isEmpty(),
                                !left.isEmpty())
                        != 1
                || (prefix && keys.isEmpty())) {
            throw wrongUsage("Give keys, or else one of --status, --save-ledger, --ledger, --take-over and --leave");
        }
        List<Long> others =
                Stream.concat(taken.stream(), left.stream()).map(this::ledgerId).toList();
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
                showErased(LedgerCopy.fromFile(ledger).applyTo(client, name));
            } else if (!others.isEmpty()) {
                decide(client.admin(), others);
            } else {
                erase(erasures);
            }
        }
    }

    private long ledgerId(String text) {
        if (!text.matches("\\p{XDigit}{16}")) {
            throw wrongUsage("A ledger is named by 16 hexadecimal digits, unlike " + text);
        }
        return HexFormat.fromHexDigitsToLong(text);
    }

    private void decide(Admin admin, List<Long> others) {
        Dataset dataset = await(admin.describe(name));
        Map<Long, DatasetSpec> known = OtherLedgers.all(admin.state());
        for (long id : others) {
            DatasetSpec from = known.get(id);
            if (from == null) {
                throw new TarnException(ErrorCode.NOT_FOUND, "There is no ledger " + OtherLedgers.spell(id));
            }
            if (left.isEmpty()) {
                OtherLedgers.requireFit(from, dataset.getSpec());
            }
        }
        if (left.isEmpty()) {
            showErased(others.stream()
                    .mapToLong(id -> await(admin.erasures(name).takeOver(id)))
                    .sum());
        } else {
            others.forEach(id -> await(admin.erasures(name).leave(id)));
            print(Output.object().put("left", others.size()), name + " can now be loaded without those erasures.");
        }
    }

    private void showErased(long added) {
        print(Output.object().put("erased", added), "Erased %,d more keys and prefixes.".formatted(added));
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
