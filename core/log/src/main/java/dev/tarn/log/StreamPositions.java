package dev.tarn.log;

import com.google.common.collect.Maps;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.control.Generations;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Translates between the log's offsets and streams' {@linkplain Generations positions}, by the latest control state. Thread-safe. */
final class StreamPositions {
    private final Supplier<ClusterState> state;
    private volatile Index index = new Index(ClusterState.getDefaultInstance(), Map.of());

    private record Index(ClusterState state, Map<Long, Dataset> byId) {}

    StreamPositions(Supplier<ClusterState> state) {
        this.state = state;
    }

    /** One without generations, for any other kind of topic. */
    @SuppressWarnings("ReferenceEquality") // Comparing two states would take longer than the look-up.
    Dataset dataset(Topic topic) {
        if (topic.kind() != Topic.Kind.STREAM) {
            return Dataset.getDefaultInstance();
        }
        ClusterState now = state.get();
        Index known = index;
        if (known.state != now) {
            known = new Index(now, Maps.uniqueIndex(now.getDatasetsMap().values(), Dataset::getId));
            index = known;
        }
        return known.byId.getOrDefault(topic.datasetId(), Dataset.getDefaultInstance());
    }

    long position(Topic topic, int partition, long offset) {
        return Generations.position(dataset(topic), partition, offset);
    }

    List<Long> positions(Topic topic, List<Long> offsets) {
        return IntStream.range(0, offsets.size())
                .mapToObj(partition -> position(topic, partition, offsets.get(partition)))
                .toList();
    }

    List<Long> offsets(Topic topic, List<Long> positions) {
        return IntStream.range(0, positions.size())
                .mapToObj(partition -> Generations.offset(dataset(topic), partition, positions.get(partition)))
                .toList();
    }
}
