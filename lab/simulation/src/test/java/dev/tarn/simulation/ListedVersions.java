package dev.tarn.simulation;

import dev.tarn.protocol.control.States;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The numbers that `tarn versions` shows a user who runs it all the time. */
final class ListedVersions {
    private final Map<Long, List<Long>> before = new HashMap<>();
    private List<Long> now = List.of();

    ListedVersions(World world, String name) {
        world.truth.onChange(state -> States.dataset(state, name).ifPresent(dataset -> {
            before.putIfAbsent(States.currentVersion(dataset).getNumber(), now);
            now = dataset.getVersionsList().stream()
                    .map(version -> version.getNumber())
                    .toList();
        }));
    }

    List<Long> now() {
        return now;
    }

    /** Just before that version came to be served in all regions. */
    List<Long> before(long number) {
        return before.get(number);
    }
}
