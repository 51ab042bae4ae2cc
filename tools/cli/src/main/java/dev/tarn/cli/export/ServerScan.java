package dev.tarn.cli.export;

import static dev.tarn.client.TarnClient.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.client.PartitionScan;
import dev.tarn.client.TarnClient;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.RowPage;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.records.DatasetCodec;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Exports the current version from the servers. As in a batch-get, partitions may stand at different positions. */
public final class ServerScan {
    private static final int PARTITIONS_AT_ONCE = 4;
    private static final int ROUNDS = 5;
    private static final Duration PAUSE = Duration.ofSeconds(3);

    /**
     * Where the stream ended.
     *
     * @param askedNanos every write that was saved before then lies below the offsets
     */
    public record StreamEnds(List<Long> offsets, long askedNanos) {}

    private final TarnClient client;
    private final Dataset dataset;
    private final @Nullable StreamEnds ends;
    private final ExportFile out;
    private final LongAccumulator freshAsOfNanos = new LongAccumulator(Math::min, Long.MAX_VALUE);
    private final List<JsonNode> oversizedKeys = new CopyOnWriteArrayList<>();
    private final Set<Integer> partitionsBeforeLoss = new ConcurrentSkipListSet<>();

    /** Without the stream's ends, it takes the furthest that any replica has got. */
    public ServerScan(TarnClient client, Dataset dataset, @Nullable StreamEnds ends, ExportFile out) {
        this.client = client;
        this.dataset = dataset;
        this.ends = ends;
        this.out = out;
    }

    public void run() {
        IntStream.range(0, dataset.getSpec().getPartitions())
                .boxed()
                .gather(Gatherers.mapConcurrent(PARTITIONS_AT_ONCE, this::export))
                .forEach(freshAsOfNanos::accumulate);
    }

    /** No saved write that is older than this is missing. */
    public long lagMs() {
        return Math.min(
                GetReply.UNKNOWN_LAG_MS, 1 + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - freshAsOfNanos.get()));
    }

    /** Of the rows that are left out, because no reply could hold them. */
    public List<JsonNode> oversizedKeys() {
        return oversizedKeys;
    }

    /** Those that came from halted replicas, and lack whatever the log has saved since it lost records. */
    public Set<Integer> partitionsBeforeLoss() {
        return partitionsBeforeLoss;
    }

    /** Returns the time before which no saved write is missing. */
    private long export(int partition) {
        try {
            Spool spool = new Spool(out.newTemporary());
            try {
                fetch(partition, spool);
                copy(spool.file);
                if (spool.beforeLoss) {
                    partitionsBeforeLoss.add(partition);
                }
                return ends == null || spool.beforeLoss
                        ? spool.freshAsOfNanos
                        : Math.max(spool.freshAsOfNanos, ends.askedNanos());
            } finally {
                Files.delete(spool.file);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void fetch(int partition, Spool spool) {
        for (int round = 1; ; round++) {
            try {
                client.admin()
                        .scan(dataset, partition)
                        .run(client.region(), ends == null ? 0 : ends.offsets().get(partition), spool);
                return;
            } catch (TarnException e) {
                if (round == ROUNDS || (e.code() != ErrorCode.UNAVAILABLE && e.code() != ErrorCode.OVERLOADED)) {
                    throw e;
                }
                Uninterruptibles.sleepUninterruptibly(PAUSE);
            }
        }
    }

    private void copy(Path spool) throws IOException {
        try (InputStream in = new BufferedInputStream(Files.newInputStream(spool))) {
            for (RowPage page = RowPage.parseDelimitedFrom(in); page != null; page = RowPage.parseDelimitedFrom(in)) {
                DatasetCodec codec = codecWith(page.getSchemas());
                page.getRowsList()
                        .forEach(row -> out.add(
                                codec,
                                row.getKey().toByteArray(),
                                row.getValue().toByteArray()));
                page.getOversizedKeysList()
                        .forEach(key -> oversizedKeys.add(codec.keys().toJson(key.toByteArray())));
            }
        }
    }

    private DatasetCodec codecWith(int schemas) {
        if (schemas <= dataset.getSchemasCount()) {
            return DatasetCodec.of(dataset);
        }
        if (!out.takesNewSchemas()) {
            throw new TarnException(ErrorCode.CONFLICT, "The dataset's schema changed during the export; try again");
        }
        String name = dataset.getSpec().getName();
        return DatasetCodec.of(await(client.admin()
                        .awaitState(
                                state -> States.requireDataset(state, name, dataset.getId())
                                                .getSchemasCount()
                                        >= schemas,
                                Duration.ofMinutes(1)))
                .getDatasetsOrThrow(name));
    }

    /** Keeps a partition's pages aside until all have come, so that a failed replica leaves no row in the export. */
    private static final class Spool implements PartitionScan.Pages {
        final Path file;
        long freshAsOfNanos;
        boolean beforeLoss;
        private long askedNanos;

        Spool(Path file) {
            this.file = file;
        }

        @Override
        public void startOver() {
            askedNanos = System.nanoTime();
            write(null, StandardOpenOption.TRUNCATE_EXISTING);
        }

        @Override
        public void add(RowPage page) {
            freshAsOfNanos = askedNanos - TimeUnit.MILLISECONDS.toNanos(page.getLagMs());
            beforeLoss = page.getBeforeLoss();
            write(page, StandardOpenOption.APPEND);
        }

        private void write(@Nullable RowPage page, StandardOpenOption how) {
            try (OutputStream pages = Files.newOutputStream(file, how)) {
                if (page != null) {
                    page.writeDelimitedTo(pages);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
