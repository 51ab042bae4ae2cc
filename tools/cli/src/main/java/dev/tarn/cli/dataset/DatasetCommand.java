package dev.tarn.cli.dataset;

import static dev.tarn.client.TarnClient.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tarn.cli.AdminCommand;
import dev.tarn.cli.Listing;
import dev.tarn.cli.Output;
import dev.tarn.cli.Subcommand;
import dev.tarn.cli.TextFile;
import dev.tarn.client.Admin;
import dev.tarn.client.TarnClient;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Quota;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.DatasetSettings;
import dev.tarn.records.DatasetCodec;
import dev.tarn.status.DatasetRows;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "dataset",
        description = "Create, list, change, save, restore and delete datasets.",
        subcommands = {
            DatasetCommand.Create.class,
            DatasetCommand.ListAll.class,
            DatasetCommand.Schema.class,
            SetCommand.class,
            DatasetCommand.SetQuota.class,
            DatasetCommand.Replicas.class,
            ScatterCommand.class,
            GrowCommand.class,
            AcceptLossCommand.class,
            DefinitionsCommand.Save.class,
            DefinitionsCommand.Restore.class,
            DatasetCommand.Delete.class
        })
public final class DatasetCommand {

    @Command(name = "create", description = "Create a dataset of records (--key) or of opaque bytes (--bytes).")
    static final class Create extends Subcommand {
        @Parameters(paramLabel = "NAME", description = "Letters, digits, '_', '.' and '-'.")
        String name;

        @Option(names = "--key", paramLabel = "COL", split = ",", description = "The key's columns.")
        List<String> keyColumns = new ArrayList<>();

        /**
         * With it a server among 300 read 16,000 keys a second at a p99 under 15 ms, which no rate held without it. It is off
         * since a prefix must fit one partition, and a popular one loads only that one's servers. Turn it on where a batch-get's
         * keys share a prefix. See journal/fan-out.md and journal/hot-prefix.md.
         */
        @Option(
                names = "--place-by",
                paramLabel = "COL",
                split = ",",
                description = "Leading key columns. Rows that share them are in one partition, and are read together.")
        List<String> placeBy = new ArrayList<>();

        @Option(names = "--bytes", description = "Keys and values are opaque bytes.")
        boolean bytes;

        @Option(
                names = "--schema",
                paramLabel = "FILE",
                description = "The row's Avro schema, as a file or as JSON. Default: that of the first push.")
        @Nullable
        String schema;

        @Option(
                names = "--partitions",
                paramLabel = "N",
                description =
                        "It can only be doubled later. Default: 12, or as many as --size, --reads or --stream need.")
        @Nullable
        Integer partitions;

        @Option(
                names = "--size",
                paramLabel = "BYTES",
                converter = SizeConverter.class,
                description = "How large a version will grow, such as 30TB.")
        long size;

        @Option(names = "--reads", paramLabel = "N", description = "The most keys a second that one region will read.")
        long reads;

        @Option(
                names = "--stream",
                paramLabel = "BYTES",
                converter = SizeConverter.class,
                description = "The most that will be streamed in a second, such as 50MB.")
        long stream;

        @Option(
                names = "--replicas",
                paramLabel = "N",
                description = "Whole copies in each region. With more, a batch-get asks fewer servers. Default: 3.")
        int replicas = States.FEWEST_REPLICAS;

        @Option(
                names = "--ttl",
                paramLabel = "AGE",
                description = "How long a streamed write lives. Default: for ever.")
        Duration ttl = Duration.ZERO;

        @Option(
                names = "--order-by",
                paramLabel = "COL",
                description = "A column of event time. A write that is older there than its row is ignored.")
        String orderBy = "";

        @Mixin
        SettingFlags settings;

        @Override
        protected void run() throws IOException {
            DatasetSpec spec = spec();
            String schemaText = schema == null ? null : readSchema(schema);
            try (TarnClient client = connect()) {
                Dataset dataset = await(client.admin().createDataset(spec, schemaText));
                print(
                        DatasetRows.summary(dataset),
                        "Created " + name + " with " + dataset.getSpec().getPartitions() + " partitions.");
            }
        }

        private DatasetSpec spec() {
            if (bytes != keyColumns.isEmpty()) {
                throw wrongUsage("Give either --key COL[,COL] or --bytes");
            }
            if (bytes && schema != null) {
                throw wrongUsage("A dataset of opaque bytes takes no --schema");
            }
            DatasetSpec.Builder spec = DatasetSpec.newBuilder()
                    .setName(name)
                    .addAllKeyColumns(keyColumns)
                    .setPlacingColumns(checkUsage(() -> KeyPlacement.columns(keyColumns, placeBy)))
                    .setReplicas(replicas)
                    .setExpectedBytes(size)
                    .setExpectedKeysPerSecond(reads)
                    .setExpectedStreamBytesPerSecond(stream)
                    .setOrderBy(orderBy)
                    .setTtlMs(ttl.toMillis());
            if (reads < 0) {
                throw wrongUsage("--reads can't be negative");
            }
            if (partitions != null) {
                if (partitions < 1 || partitions > Limits.PARTITIONS) {
                    throw wrongUsage("--partitions must be from 1 to " + Limits.PARTITIONS);
                }
                spec.setPartitions(partitions);
            }
            if (replicas < States.FEWEST_REPLICAS || replicas > Limits.REPLICAS) {
                throw wrongUsage("--replicas must be from " + States.FEWEST_REPLICAS + " to " + Limits.REPLICAS);
            }
            return DatasetSettings.apply(checkUsage(() -> settings.given(name)), spec)
                    .build();
        }
    }

    @Command(name = "list", description = "List the datasets.")
    static final class ListAll extends AdminCommand {
        @Override
        protected void run(Admin admin) {
            Listing datasets = DatasetReport.listing(admin);
            print(datasets.document(), datasets);
        }
    }

    @Command(name = "schema", description = "Show a dataset's latest schema, or add one that is compatible.")
    static final class Schema extends AdminCommand {
        @Parameters(index = "0", paramLabel = "NAME", description = "The dataset.")
        String name;

        @Parameters(index = "1", arity = "0..1", paramLabel = "FILE", description = "An Avro schema to add.")
        @Nullable
        String schema;

        @Override
        protected void run(Admin admin) throws IOException {
            Dataset dataset = await(admin.describe(name));
            if (schema != null) {
                String text = DatasetCodec.of(dataset).schemas().asNewest(readSchema(schema));
                dataset = await(admin.addSchema(name, text));
            }
            ObjectNode document = Output.object().put("schemas", dataset.getSchemasCount());
            int shown = DatasetCodec.of(dataset).schemas().currentId();
            if (shown == 0) {
                print(document.putNull("schema"), name + " has no schema.");
                return;
            }
            document.set("schema", new ObjectMapper().readTree(dataset.getSchemas(shown - 1)));
            print(document, document.get("schema").toPrettyString());
        }
    }

    @Command(name = "quota", description = "Show or set the limits on a dataset's reads and writes. 0 is no limit.")
    static final class SetQuota extends AdminCommand {
        @Parameters(paramLabel = "NAME", description = "The dataset.")
        String name;

        @Option(names = "--keys-per-second", paramLabel = "N", description = "Keys read from one server.")
        @Nullable
        Long keys;

        @Option(names = "--bytes-per-second", paramLabel = "N", description = "Bytes read from one server.")
        @Nullable
        Long bytes;

        @Option(
                names = "--write-bytes-per-second",
                paramLabel = "BYTES",
                converter = SizeConverter.class,
                description = "Bytes streamed to one log node, such as 20MB.")
        @Nullable
        Long writeBytes;

        @Option(
                names = "--log-bytes",
                paramLabel = "BYTES",
                converter = SizeConverter.class,
                description = "What its stream and pushes may take of one region's log, such as 5TB.")
        @Nullable
        Long logBytes;

        @Override
        protected void run(Admin admin) {
            Quota before = await(admin.describe(name)).getQuota();
            Quota quota = Quota.newBuilder()
                    .setKeysPerSecond(keys == null ? before.getKeysPerSecond() : keys)
                    .setBytesPerSecond(bytes == null ? before.getBytesPerSecond() : bytes)
                    .setWriteBytesPerSecond(writeBytes == null ? before.getWriteBytesPerSecond() : writeBytes)
                    .setLogBytes(logBytes == null ? before.getLogBytes() : logBytes)
                    .build();
            // Even if it changes nothing, since it must overtake an earlier command that is still on its way.
            if (keys != null || bytes != null || writeBytes != null || logBytes != null) {
                await(admin.setQuota(name, quota));
            }
            print(
                    Output.object()
                            .put("keys_per_second", quota.getKeysPerSecond())
                            .put("bytes_per_second", quota.getBytesPerSecond())
                            .put("write_bytes_per_second", quota.getWriteBytesPerSecond())
                            .put("log_bytes", quota.getLogBytes()),
                    "Each server gives " + name + " " + limit(quota.getKeysPerSecond()) + " keys and "
                            + limit(quota.getBytesPerSecond()) + " bytes a second. Each log node takes "
                            + limit(quota.getWriteBytesPerSecond())
                            + " streamed bytes a second, and each region's log holds " + limit(quota.getLogBytes())
                            + " bytes of it.");
        }

        private static String limit(long perSecond) {
            return perSecond == 0 ? "unlimited" : String.valueOf(perSecond);
        }
    }

    @Command(name = "replicas", description = "Show or set how many whole copies of a dataset each region keeps.")
    static final class Replicas extends AdminCommand {
        @Parameters(index = "0", paramLabel = "NAME", description = "The dataset.")
        String name;

        @Parameters(index = "1", arity = "0..1", paramLabel = "N", description = "From 3 to " + Limits.REPLICAS + ".")
        @Nullable
        Integer wanted;

        @Override
        protected void run(Admin admin) {
            Dataset dataset = await(wanted == null ? admin.describe(name) : admin.setReplicas(name, wanted));
            int replicas = States.replicas(dataset.getSpec());
            print(
                    Output.object().put("replicas", replicas),
                    "Each region keeps " + replicas + " copies of " + name
                            + ", or one on each server if it has fewer.");
        }
    }

    @Command(name = "delete", description = "Delete a dataset and all its data. This can't be undone.")
    static final class Delete extends AdminCommand {
        @Parameters(paramLabel = "NAME", description = "The dataset.")
        String name;

        @Option(names = "--confirm", description = "Even if it has been pushed or written to.")
        boolean confirmed;

        @Mixin
        WithoutFlag without = new WithoutFlag();

        @Override
        protected void run(Admin admin) {
            Dataset dataset = await(admin.describe(name));
            await(admin.deleteDataset(dataset, !confirmed, without.names));
            print(Output.object().put("deleted", name), "Deleted " + name + ".");
        }
    }

    private static String readSchema(String fileOrJson) throws IOException {
        if (fileOrJson.stripLeading().startsWith("{")) {
            return fileOrJson;
        }
        Path file = Path.of(fileOrJson);
        if (Files.isDirectory(file)) {
            throw new TarnException(ErrorCode.INVALID, file + " is a folder, not a schema file");
        }
        return TextFile.read(file);
    }
}
