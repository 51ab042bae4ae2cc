package dev.tarn.cli.erase;

import static dev.tarn.client.TarnClient.await;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.primitives.Booleans;
import dev.tarn.cli.Output;
import dev.tarn.cli.Subcommand;
import dev.tarn.client.Admin;
import dev.tarn.client.ErasureAdmin;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.KeyPrint;
import dev.tarn.protocol.ErasedKeys;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.OtherLedgers;
import dev.tarn.protocol.control.SameKeys;
import dev.tarn.records.DatasetCodec;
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
            names = "--also",
            paramLabel = "NAME",
            split = ",",
            description = "Erase the keys in these other datasets with the same key columns too, and in no more.")
    List<String> also = new ArrayList<>();

    @Option(
            names = "--only",
            description = "Erase the keys in no other dataset, though some have the same key columns.")
    boolean only;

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
                || ((prefix || only || !also.isEmpty()) && keys.isEmpty())) {
            throw wrongUsage("Give keys, or else one of --status, --save-ledger, --ledger, --take-over and --leave");
        }
        if (only && !also.isEmpty()) {
            throw wrongUsage("Give --only or --also, not both");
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
                erase(client.admin());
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

    private void erase(Admin admin) {
        Dataset dataset = await(admin.describe(name));
        DatasetCodec codec = DatasetCodec.of(dataset);
        codec.requireKeyTypes();
        List<byte[]> encoded = encode(codec, prefix);
        List<String> others = await(admin.erasures(name).datasetsWithSameKey(prefix));
        requireChoice(others);
        // An erasure can't be undone, so every dataset must take the keys before the first is touched.
        Map<String, List<byte[]>> more =
                Maps.toMap(also, other -> encodeFor(await(admin.describe(other)), dataset, encoded));

        Session session = new Session();
        long number = await(admin.erasures(name).erase(dataset, prints(dataset, encoded), session));
        ObjectNode answer = ErasureRows.saved(
                number,
                session,
                others.stream().filter(other -> !more.containsKey(other)).toList());
        ObjectNode numbers = answer.putObject("also");
        List<String> lines = Lists.newArrayList(saved(name, number));
        more.forEach((other, itsKeys) -> {
            try {
                Dataset target = await(admin.describe(other));
                long its = await(admin.erasures(other).erase(target, prints(target, itsKeys), new Session()));
                numbers.put(other, its);
                lines.add(saved(other, its));
            } catch (TarnException e) {
                throw new TarnException(
                        e.code(),
                        String.join("\n", lines) + "\nThe erasure in " + other
                                + " has failed, and the command is safe to repeat: " + e.getMessage(),
                        e);
            }
        });
        print(answer, String.join("\n", lines));
    }

    private void requireChoice(List<String> others) {
        String listed = String.join(",", others);
        for (String other : also) {
            if (!others.contains(other)) {
                throw new TarnException(
                        ErrorCode.INVALID,
                        "--also names " + other
                                + ", which is no other dataset with the same key columns. Nothing was erased. "
                                + (others.isEmpty() ? "There is none" : "Those are " + listed));
            }
        }
        if (!others.isEmpty() && !only && also.isEmpty()) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "Other datasets have the same key columns as " + name
                            + ", and a job may have copied the rows there: "
                            + String.join(", ", others)
                            + ". Nothing was erased. To erase the keys in them too, which can't be undone, add --also "
                            + listed
                            + " and leave out those whose keys mean something else. To erase them in " + name
                            + " alone, add --only");
        }
    }

    private List<byte[]> encode(DatasetCodec codec, boolean asPrefixes) {
        return keys.stream()
                .map((asPrefixes ? codec.prefixes() : codec.keys())::fromText)
                .toList();
    }

    /** A dataset that has no schema yet spells keys as this one does, as when it takes a ledger over. */
    private List<byte[]> encodeFor(Dataset other, Dataset own, List<byte[]> inOwn) {
        DatasetCodec codec = DatasetCodec.of(other);
        if (!codec.isBytes() && codec.schemas().currentId() == 0 && OtherLedgers.fit(own.getSpec(), other.getSpec())) {
            return inOwn;
        }
        try {
            codec.requireKeyTypes();
            return encode(
                    codec, !SameKeys.columns(other.getSpec(), false).equals(SameKeys.columns(own.getSpec(), prefix)));
        } catch (TarnException e) {
            throw new TarnException(
                    e.code(),
                    "The keys don't fit " + other.getSpec().getName() + ". Nothing was erased: " + e.getMessage(),
                    e);
        }
    }

    private static List<KeyPrint> prints(Dataset dataset, List<byte[]> encoded) {
        encoded.forEach(Limits::checkKey);
        KeyPlacement placement = DatasetCodec.of(dataset).placement();
        return encoded.stream().map(key -> ErasedKeys.print(placement, key)).toList();
    }

    private static String saved(String dataset, long number) {
        return "Erasure %d is saved. `tarn erase %s --status %d` says when its bytes have left the disks."
                .formatted(number, dataset, number);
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
