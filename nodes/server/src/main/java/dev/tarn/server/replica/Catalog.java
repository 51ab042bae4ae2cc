package dev.tarn.server.replica;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetTraffic;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** What this server holds, as reads see it. Any thread may look a dataset up; the server's loop makes the changes. */
public final class Catalog {
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private volatile Map<Long, DatasetView> datasets = Map.of();
    private volatile List<Replica> replicas = List.of();

    public List<Replica> replicas() {
        return replicas;
    }

    public @Nullable DatasetView dataset(long id) {
        return datasets.get(id);
    }

    public @Nullable String nameOf(long id) {
        DatasetView view = dataset(id);
        return view == null ? null : view.dataset().getSpec().getName();
    }

    /** The listener runs on the server's loop after any replica's position, versions or readiness has changed. */
    public void onChange(Runnable listener) {
        listeners.add(listener);
    }

    public void publish(Collection<Dataset> all, Collection<Replica> replicas) {
        ListMultimap<Long, Replica> held =
                Multimaps.index(replicas, replica -> replica.id().datasetId());
        Map<Long, DatasetView> next = new HashMap<>();
        for (Dataset dataset : all) {
            next.put(dataset.getId(), new DatasetView(dataset, held.get(dataset.getId()), dataset(dataset.getId())));
        }
        datasets = next;
        this.replicas = List.copyOf(replicas);
        changed();
    }

    /** Records that the published datasets lack no activation saved before this time. */
    public void confirmCurrent(long asOfMs) {
        datasets.values().forEach(view -> view.confirmCurrent(asOfMs));
    }

    /** Of the datasets that were read or written lately. */
    public List<DatasetTraffic> traffic(long nowMs) {
        return datasets.entrySet().stream()
                .map(entry -> entry.getValue()
                        .writes()
                        .addTo(entry.getValue().reads().traffic(entry.getKey(), nowMs), entry.getKey(), nowMs))
                .filter(traffic -> traffic.getKeysPerSecond() + traffic.getWritesPerSecond() > 0)
                .toList();
    }

    public void changed() {
        listeners.forEach(Runnable::run);
    }
}
