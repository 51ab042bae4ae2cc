package dev.tarn.client.overload;

import dev.tarn.protocol.runtime.Loop;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What reads share that wait, retry and give up together. A dataset's popular prefixes are one tenant, and its other reads
 * another, so that the first can't use up what the second needs. Thread-safe.
 */
public final class Tenant {
    public final Patience patience;
    public final RetryBudget retries;

    private final Map<Loop, FlowWindow> windows = new ConcurrentHashMap<>();

    Tenant(long nowMs) {
        patience = new Patience(nowMs);
        retries = new RetryBudget(nowMs);
    }

    public FlowWindow windowOf(Loop lane) {
        FlowWindow known = windows.get(lane);
        return known != null ? known : windows.computeIfAbsent(lane, unused -> new FlowWindow(lane, patience));
    }
}
