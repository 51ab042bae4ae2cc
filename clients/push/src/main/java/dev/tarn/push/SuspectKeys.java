package dev.tarn.push;

import com.google.common.collect.Maps;
import dev.tarn.client.Internal;
import dev.tarn.protocol.ErasedKeys;
import dev.tarn.protocol.KeyPlacement;
import java.io.Serializable;
import java.util.List;
import java.util.Map;

/**
 * The erased keys of the datasets that an export may be of, if it doesn't name its own.
 *
 * @param erased the keys that the load leaves out anyway
 */
@Internal
public record SuspectKeys(KeyPlacement placement, Map<Long, Suspect> byLedger, ErasedKeys erased)
        implements Serializable {
    /** A key's print depends on how its own dataset is placed. */
    public record Suspect(KeyPlacement placement, ErasedKeys keys) implements Serializable {}

    public boolean isEmpty() {
        return byLedger.isEmpty();
    }

    /** The ledgers that have the key. */
    public List<Long> ledgersOf(byte[] key) {
        return isEmpty() || erased.contains(placement, key)
                ? List.of()
                : List.copyOf(Maps.filterValues(byLedger, other -> other.keys().contains(other.placement(), key))
                        .keySet());
    }
}
