package dev.tarn.client;

import dev.tarn.client.write.Stretches;
import dev.tarn.log.StreamMarks;
import dev.tarn.log.Topic;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;

/** For the rare read that may lack no saved write at all. One is enough for a client. */
@Internal
public final class StreamEnds {
    private final TarnClient client;
    private final Stretches stretches;

    public StreamEnds(TarnClient client) {
        this.client = client;
        stretches = new Stretches(client.loop, client.log());
    }

    /**
     * From then on the session's reads of these keys show every write that was saved before this call. It appends a heartbeat
     * to each of their partitions, so it takes as long as a write, and needs that right.
     */
    public CompletableFuture<StreamEnd> reach(String dataset, Function<Dataset, List<byte[]>> keys, Session session) {
        return client.admin().describe(dataset).thenCompose(found -> {
            session.bind(found);
            byte[] heartbeat = StreamMarks.heartbeat(found);
            Reached end = new Reached(found);
            List<CompletableFuture<Void>> marks = keys.apply(found).stream()
                    .map(end.placement::partition)
                    .distinct()
                    .map(partition -> client.log()
                            .append(Topic.stream(found), partition, heartbeat)
                            .thenAccept(offset -> {
                                session.demand(partition, offset + 1);
                                end.positions.put(partition, offset + 1);
                            }))
                    .toList();
            return StreamMarks.all(marks).handle((done, failure) -> {
                if (failure != null) {
                    throw Cut.unanswered(failure);
                }
                return end;
            });
        });
    }

    private final class Reached implements StreamEnd {
        private final Dataset dataset;
        private final KeyPlacement placement;
        private final Map<Integer, Long> positions = new ConcurrentHashMap<>();

        Reached(Dataset dataset) {
            this.dataset = dataset;
            placement = KeyPlacement.of(dataset.getSpec());
        }

        @Override
        public Dataset dataset() {
            return dataset;
        }

        @Override
        public long seenBy(Session session, byte[] key) {
            return session.position(placement.partition(key));
        }

        @Override
        public CompletableFuture<?> readOthers(List<OwnWrite> own, ObjLongConsumer<StreamRecord> reader) {
            Dataset now = States.requireDataset(
                    client.admin().state(), dataset.getSpec().getName(), dataset.getId());
            if (!KeyPlacement.of(now.getSpec()).equals(placement)) {
                throw new TarnException(ErrorCode.UNAVAILABLE, "The dataset has grown meanwhile");
            }
            Map<Integer, LongSummaryStatistics> written = new HashMap<>();
            own.forEach(write -> written.computeIfAbsent(
                            placement.partition(write.key()), unused -> new LongSummaryStatistics())
                    .accept(write.position()));
            List<CompletableFuture<Void>> reads = new ArrayList<>();
            written.forEach((partition, writes) -> {
                Long from = positions.get(partition);
                if (from != null && writes.getMax() - from >= writes.getCount()) {
                    reads.add(stretches.read(Topic.stream(dataset), partition, from, writes.getMax(), reader));
                }
            });
            return StreamMarks.all(reads);
        }
    }
}
