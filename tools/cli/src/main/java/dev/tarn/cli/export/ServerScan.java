package dev.tarn.cli.export;

import static dev.tarn.client.TarnClient.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.client.PartitionScan;
import dev.tarn.client.TarnClient;
import dev.tarn.net.ElapsedClock;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.KeptKey;
import dev.tarn.proto.LaterRecord;
import dev.tarn.proto.RowPage;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.StreamRecords;
import dev.tarn.records.ValueCodec;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Exports the current version from the servers. As in a batch-get, partitions may stand at different positions. */
public final class ServerScan {
    static final long UNKNOWN_END = -1;
    static final String SCHEMA_CHANGED = "The dataset's schema changed during the export; try again";

    private static final Logger LOG = LoggerFactory.getLogger(ServerScan.class);
    private static final int PARTITIONS_AT_ONCE = 4;
    private static final int ROUNDS = 5;
    private static final Duration PAUSE = Duration.ofSeconds(3);
    private static final Duration PROOF_PATIENCE = Duration.ofSeconds(15);
    private static final Duration PROOF_PAUSE = Duration.ofMillis(100);

    /**
     * Where the log said that the stream ends. A leader that was deposed says too little, so only a replica's lag can
     * prove that nothing from before the question is missing.
     */
    public record StreamEnds(List<Long> offsets, long askedNanos) {}

    private final TarnClient client;
    private final Dataset dataset;
    private final @Nullable StreamEnds ends;
    private final ExportFile out;
    private final BackupGaps gaps;
    private final SavedMarks marks = new SavedMarks();
    private final LongAccumulator freshAsOfNanos = new LongAccumulator(Math::min, Long.MAX_VALUE);
    private final LongAccumulator highestMs = new LongAccumulator(Math::max, 0);
    private final Map<Integer, Long> rowsEnds = new ConcurrentHashMap<>();
    private final List<JsonNode> oversizedKeys = new CopyOnWriteArrayList<>();
    private final Set<Integer> partitionsBeforeLoss = new ConcurrentSkipListSet<>();
    private final Set<Integer> partitionsWithoutLost = new ConcurrentSkipListSet<>();
    private final Set<String> unheard = new ConcurrentSkipListSet<>();

    /** Without the stream's ends, it takes the furthest that any replica has got. */
    public ServerScan(TarnClient client, Dataset dataset, @Nullable StreamEnds ends, ExportFile out) {
        this.client = client;
        this.dataset = dataset;
        this.ends = ends;
        this.out = out;
        gaps = new BackupGaps(dataset);
    }

    public void run() {
        List<Integer> partitions = IntStream.range(0, Partitions.count(dataset))
                .filter(partition -> out.has(dataset, partition))
                .boxed()
                .collect(Collectors.toCollection(ArrayList::new));
        // Neighbouring partitions share their servers.
        Collections.shuffle(partitions);
        partitions.stream()
                .gather(Gatherers.mapConcurrent(PARTITIONS_AT_ONCE, this::export))
                .forEach(freshAsOfNanos::accumulate);
    }

    /** No saved write that is older than this is missing. */
    public long lagMs() {
        return Math.min(
                GetReply.UNKNOWN_LAG_MS,
                1 + TimeUnit.NANOSECONDS.toMillis(ElapsedClock.nowNanos() - freshAsOfNanos.get()));
    }

    /** Whether it is proven to have every write that was saved before it began. */
    public boolean isCurrent() {
        return ends != null && freshAsOfNanos.get() - ends.askedNanos() >= 0;
    }

    /** The log's time at the last record that a replica had read. */
    long lastRecordMs() {
        return highestMs.get();
    }

    /** Per partition: the rows have exactly the streamed writes below this. */
    List<Long> rowsEnds() {
        return IntStream.range(0, Partitions.count(dataset))
                .mapToObj(partition -> rowsEnds.getOrDefault(partition, UNKNOWN_END))
                .toList();
    }

    /** What a restore from the file would not bring back. */
    List<String> gaps() {
        return out.isBackup() ? List.of() : gaps.list();
    }

    /** The feeds of which a backup can't say how far they had come. */
    Set<String> feedsWithoutMarks() {
        return marks.missing(dataset.getSpec(), out.isPart());
    }

    /** Of the rows that are left out, because no reply could hold them, or no loader take them back. */
    public List<JsonNode> oversizedKeys() {
        return oversizedKeys;
    }

    /** Those that came from halted replicas, and for which the log didn't tell what it has saved since. */
    public Set<Integer> partitionsBeforeLoss() {
        return partitionsBeforeLoss;
    }

    /** Those that came from replicas which may lack what the log has lost, since no other gave them. */
    Set<Integer> partitionsWithoutLost() {
        return partitionsWithoutLost;
    }

    /** The servers that may have more of those partitions. */
    Set<String> unheard() {
        return unheard;
    }

    /** Returns the time before which no saved write is missing. */
    private long export(int partition) {
        try {
            Spool spool = new Spool(out.newTemporary(), partition);
            try {
                long provenNanos = fetch(partition, spool);
                copy(spool.file);
                highestMs.accumulate(spool.last.getLatestMs());
                if (spool.last.hasRowsEnd()) {
                    rowsEnds.put(partition, spool.last.getRowsEnd());
                }
                if (spool.last.getMayLackLost()) {
                    partitionsWithoutLost.add(partition);
                }
                return PartitionScan.haltedOverLoss(spool.last)
                        ? spool.freshAsOfNanos
                        : Math.max(spool.freshAsOfNanos, provenNanos);
            } finally {
                Files.delete(spool.file);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The halted replica may have the only copy, so its rows are saved even if the log can't be read. */
    private List<LaterRecord> laterWrites(int partition, RowPage held) {
        if (ends != null) {
            try {
                return LaterWrites.read(
                        client.log(),
                        dataset,
                        Partitions.inStream(dataset, partition),
                        held,
                        Partitions.at(ends.offsets(), partition));
            } catch (TarnException e) {
                LOG.warn("Can't take partition {} of the log: {}", partition, e.getMessage());
            }
        }
        partitionsBeforeLoss.add(partition);
        return List.of();
    }

    private long fetch(int partition, Spool spool) {
        for (int round = 1; ; ) {
            try {
                PartitionScan scan = client.admin().scan(dataset, partition);
                if (out.isBackup()) {
                    scan.forBackup();
                }
                long provenNanos = awaitProof(scan);
                scan.run(client.region(), ends == null ? 0 : Partitions.at(ends.offsets(), partition), spool);
                if (PartitionScan.haltedOverLoss(spool.last) && !scan.unheard().isEmpty()) {
                    partitionsWithoutLost.add(partition);
                    unheard.addAll(scan.unheard());
                }
                return provenNanos;
            } catch (TarnException e) {
                if (round == ROUNDS
                        || isRetired()
                        || (e.code() != ErrorCode.UNAVAILABLE && e.code() != ErrorCode.OVERLOADED)) {
                    throw e;
                }
                // Servers that are busy with the other parts will have room in the end.
                round += e.code() == ErrorCode.OVERLOADED && out.isPart() ? 0 : 1;
                Uninterruptibles.sleepUninterruptibly(PAUSE);
            }
        }
    }

    /** Returns the time before which the furthest replica has every saved write. */
    private long awaitProof(PartitionScan scan) {
        while (true) {
            long nowNanos = ElapsedClock.nowNanos();
            long provenNanos = nowNanos - TimeUnit.MILLISECONDS.toNanos(scan.leastLagMs());
            if (ends == null
                    || provenNanos - ends.askedNanos() >= 0
                    || nowNanos - ends.askedNanos() > PROOF_PATIENCE.toNanos()) {
                return provenNanos;
            }
            Uninterruptibles.sleepUninterruptibly(PROOF_PAUSE);
        }
    }

    /** Whether the version, or the number of partitions, has been given up since the export began. */
    boolean isRetired() {
        long version = States.currentVersion(dataset).getNumber();
        return States.dataset(client.admin().state(), dataset.getId())
                .filter(now -> Partitions.count(now) != Partitions.count(dataset)
                        || now.getVersionsList().stream().noneMatch(kept -> kept.getNumber() == version))
                .isPresent();
    }

    private void add(DatasetCodec codec, byte[] key, byte[] value) {
        if (out.isAvro() && !BackupGaps.fits(value)) {
            oversizedKeys.add(codec.keys().toJson(key));
            return;
        }
        out.add(codec, key, value);
        if (!out.isBackup()) {
            gaps.addRow(codec, value);
        }
    }

    /** A follower may hold writes of a schema that it hasn't heard of, and no restore would take those. */
    private void keep(DatasetCodec codec, KeptKey key) {
        if (key.hasDelta()) {
            StreamRecords.restoring(key.getKey(), key.getDelta(), 0, dataset);
        }
        if (key.hasRow() && !codec.isBytes()) {
            codecWith(ValueCodec.schemaId(key.getRow().asReadOnlyByteBuffer()));
        }
        if (key.hasMarks()) {
            marks.add(key.getMarks());
        }
        out.add(key);
    }

    private void copy(Path spool) throws IOException {
        try (InputStream in = new BufferedInputStream(Files.newInputStream(spool))) {
            for (RowPage page = RowPage.parseDelimitedFrom(in); page != null; page = RowPage.parseDelimitedFrom(in)) {
                DatasetCodec codec = codecWith(page.getSchemas());
                page.getRowsList()
                        .forEach(row -> add(
                                codec,
                                row.getKey().toByteArray(),
                                row.getValue().toByteArray()));
                page.getKeptList().forEach(key -> keep(codec, key));
                gaps.addAbsent(page);
                page.getOversizedKeysList()
                        .forEach(key -> oversizedKeys.add(codec.keys().toJson(key.toByteArray())));
            }
        }
    }

    private DatasetCodec codecWith(int schemas) {
        if (schemas <= dataset.getSchemasCount()) {
            return DatasetCodec.of(dataset);
        }
        if (!out.isJson()) {
            throw new TarnException(ErrorCode.CONFLICT, SCHEMA_CHANGED);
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
    private final class Spool implements PartitionScan.Pages {
        final Path file;
        private final int partition;
        long freshAsOfNanos;
        RowPage last = RowPage.getDefaultInstance();
        private long askedNanos;

        Spool(Path file, int partition) {
            this.file = file;
            this.partition = partition;
        }

        @Override
        public void startOver() {
            partitionsBeforeLoss.remove(partition);
            askedNanos = ElapsedClock.nowNanos();
            write(null, StandardOpenOption.TRUNCATE_EXISTING);
        }

        @Override
        public void add(RowPage page) {
            freshAsOfNanos = askedNanos - TimeUnit.MILLISECONDS.toNanos(page.getLagMs());
            last = page;
            write(page, StandardOpenOption.APPEND);
        }

        @Override
        public List<LaterRecord> since(RowPage standing) {
            return laterWrites(partition, standing);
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
