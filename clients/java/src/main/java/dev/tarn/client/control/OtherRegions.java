package dev.tarn.client.control;

import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.state.StateFollower;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Takes the control state from the other regions too, one call to each at a time, while anyone waits for it. It lives on the loop. */
final class OtherRegions {
    /** Also before the first call, since our own region nearly always has the change by then. */
    private static final long PAUSE_MS = 100;

    private final Loop loop;
    private final StateFollower follower;
    private final List<String> regions;
    private final Function<String, List<String>> serversOf;
    private final Set<String> asked = new HashSet<>();
    private final Map<String, Integer> failures = new HashMap<>();
    private int waiting;
    private boolean scheduled;

    OtherRegions(Loop loop, StateFollower follower, List<String> regions, Function<String, List<String>> serversOf) {
        this.loop = loop;
        this.follower = follower;
        this.regions = regions;
        this.serversOf = serversOf;
    }

    /** Any thread may call. */
    void askUntil(CompletableFuture<?> done) {
        loop.execute(() -> {
            waiting++;
            var unused = done.whenCompleteAsync((result, failure) -> waiting--, loop);
            if (!scheduled) {
                scheduled = true;
                loop.schedule(PAUSE_MS, this::askAll);
            }
        });
    }

    private void askAll() {
        scheduled = waiting > 0;
        if (scheduled) {
            loop.schedule(PAUSE_MS, this::askAll);
            regions.forEach(this::ask);
        }
    }

    private void ask(String region) {
        List<String> servers = serversOf.apply(region);
        if (servers.isEmpty() || !asked.add(region)) {
            return;
        }
        String server = servers.get(Math.floorMod(failures.getOrDefault(region, 0), servers.size()));
        var unused = follower.catchUpFrom(server)
                .whenCompleteAsync(
                        (fresh, failure) -> {
                            asked.remove(region);
                            if (failure != null || !fresh) {
                                failures.merge(region, 1, Integer::sum);
                            }
                        },
                        loop);
    }
}
