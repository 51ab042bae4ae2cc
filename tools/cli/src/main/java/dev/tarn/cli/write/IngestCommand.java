package dev.tarn.cli.write;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.cli.ConfirmFlag;
import dev.tarn.cli.Output;
import dev.tarn.cli.Subcommand;
import dev.tarn.cli.TextFile;
import dev.tarn.cli.node.MonitoringServer;
import dev.tarn.client.TarnClient;
import dev.tarn.input.kafka.Ingest;
import dev.tarn.input.kafka.SchemaRegistry;
import dev.tarn.records.Schemas;
import io.micrometer.core.instrument.Tags;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

@Command(name = "ingest", description = "Feed a dataset from a Kafka topic of your own. A null value is a delete.")
public final class IngestCommand extends Subcommand {
    private static final Duration STOP_WAIT = Duration.ofSeconds(20);

    @Parameters(paramLabel = "NAME", description = "The dataset.")
    String name;

    @Option(names = "--brokers", required = true, paramLabel = "HOST:PORT[,...]", description = "The topic's cluster.")
    String brokers;

    @Option(names = "--topic", required = true, paramLabel = "TOPIC", description = "The topic to read.")
    String topic;

    @Option(
            names = "--avro",
            paramLabel = "SCHEMA",
            description = "Values are Avro binary of the schema in this file. Repeat it while producers differ,"
                    + " oldest first. Default: JSON objects.")
    List<Path> avro = new ArrayList<>();

    @Option(
            names = "--schema-registry",
            paramLabel = "URL[,...]",
            description =
                    "Values are Avro, and name their schemas in this registry. New fields are added to the dataset.")
    @Nullable
    String registry;

    @Option(
            names = "--consumer-config",
            paramLabel = "FILE",
            description = "Properties for Kafka's consumer, such as group.id or security settings.")
    @Nullable
    Path consumerConfig;

    @Option(names = "--skip-bad", description = "Report a message that doesn't fit and go on, rather than stop at it.")
    boolean skipBad;

    @Option(
            names = "--ignore-unknown",
            description = "Leave out a message's fields that the dataset lacks, rather than stop at them.")
    boolean ignoreUnknown;

    @Option(
            names = "--grown-at",
            paramLabel = "OFFSETS",
            converter = Offsets.class,
            description = "After the topic has gained partitions: for each partition in turn, the offset at which the"
                    + " producers switched, such as 120,95,0. Repeat it for each growth.")
    List<Ingest.Switch> grownAt = List.of();

    @Option(
            names = "--replay-from",
            paramLabel = "OFFSETS",
            converter = Offsets.class,
            description =
                    "Count the messages again from these offsets on, one for each partition in turn. A restart with the same"
                            + " offsets goes on where it stopped.")
    Ingest.@Nullable Switch replayFrom;

    @Option(names = "--once", description = "Stop after the messages that the topic has now.")
    boolean once;

    @Option(
            names = "--from-beginning",
            description = "Without offsets, read the whole topic even if the dataset may have its messages already.")
    boolean fromBeginning;

    @Option(
            names = "--keys",
            paramLabel = "text|json|long|avro|struct|bytes",
            description = "How a message's key names a row. Default: as the messages with key columns show.")
    Ingest.@Nullable KeyFormat keys;

    @Option(
            names = "--tombstones",
            paramLabel = "timestamp|skip",
            description = "What a null value means: a delete at the message's timestamp, or nothing. Default: a delete,"
                    + " but a dataset with --order-by stops at it.")
    Ingest.@Nullable Tombstones tombstones;

    @Option(
            names = "--unwrap",
            paramLabel = "debezium",
            description = "Values are Debezium's change events. Save their rows and deletes.")
    @Nullable
    Envelope unwrap;

    @Option(
            names = "--metrics",
            paramLabel = "[HOST:]PORT",
            description = "Serve /metrics here, without TLS. The default host is 127.0.0.1.")
    @Nullable
    String metrics;

    @Mixin
    ConfirmFlag confirm;

    @Mixin
    WriteFlags writes;

    enum Envelope {
        DEBEZIUM
    }

    static final class Offsets implements ITypeConverter<Ingest.Switch> {
        @Override
        public Ingest.Switch convert(String text) {
            if (!text.matches("[0-9]{1,18}(?:,[0-9]{1,18})*+")) {
                throw new TypeConversionException("give an offset for each partition, such as 120,95,0");
            }
            return new Ingest.Switch(
                    Splitter.on(',').splitToStream(text).map(Long::valueOf).toList());
        }
    }

    @Override
    protected void run() throws IOException {
        List<Schema> schemas = new ArrayList<>();
        for (Path file : avro) {
            schemas.add(Schemas.parse(TextFile.read(file)));
        }
        String urls = registry;
        if (urls != null && !avro.isEmpty()) {
            throw wrongUsage("Give --avro or --schema-registry, not both");
        }
        if (urls == null && avro.isEmpty() && keys == Ingest.KeyFormat.AVRO) {
            throw wrongUsage("--keys avro needs --schema-registry or --avro");
        }
        Map<String, String> settings = KafkaSettings.of(brokers, consumerConfig);
        Ingest.Options options = new Ingest.Options(
                topic,
                settings,
                schemas,
                urls == null ? null : checkUsage(() -> new SchemaRegistry(urls, settings, confirm.checks())),
                keys,
                tombstones,
                checkUsage(writes::rules).with(confirm.checks()),
                grownAt,
                replayFrom == null ? null : replayFrom.offsets(),
                skipBad,
                ignoreUnknown,
                once,
                fromBeginning,
                confirm.checks(),
                unwrap != null);
        AtomicBoolean stop = new AtomicBoolean();
        CountDownLatch stopped = new CountDownLatch(1);
        // Stopping between batches spares the next run sending the last one again.
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            stop.set(true);
            var _ = Uninterruptibles.awaitUninterruptibly(stopped, STOP_WAIT);
        }));
        try (MonitoringServer monitoring = monitoring();
                TarnClient client = connect()) {
            Ingest ingest = new Ingest(client, name, options);
            note("Feeding " + name + " from " + topic + ".");
            if (monitoring != null) {
                monitoring.setReadiness(() -> !stop.get());
            }
            report(ingest.run(stop::get, monitoring == null ? null : monitoring.registry()));
        } finally {
            stopped.countDown();
        }
    }

    private @Nullable MonitoringServer monitoring() {
        String given = metrics;
        if (given == null) {
            return null;
        }
        HostAndPort address;
        try {
            address = HostAndPort.fromString(given.contains(":") ? given : "127.0.0.1:" + given);
        } catch (IllegalArgumentException e) {
            address = null;
        }
        if (address == null || !address.hasPort() || address.getHost().isEmpty()) {
            throw wrongUsage("--metrics takes a port, or a host and a port, such as 0.0.0.0:7500");
        }
        return new MonitoringServer(address, Tags.of("role", "ingest", "dataset", name, "topic", topic), null);
    }

    private void report(Ingest.Counts counts) {
        print(
                Output.object()
                        .put("messages", counts.messages())
                        .put("skipped", counts.skipped())
                        .put("writes", counts.writes()),
                "Read %s, skipped %,d, and saved %s."
                        .formatted(
                                Output.count(counts.messages(), "message"),
                                counts.skipped(),
                                Output.count(counts.writes(), "write")));
    }
}
