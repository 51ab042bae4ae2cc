package dev.tarn.client;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.Version;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Names the one version that a read takes. See {@link ReadOptions#withVersion} and {@link ReadOptions#withLabel}.
 *
 * @param number with a label, the lowest number that may be taken for it. A group's call raises that
 */
public record KeptVersion(long number, @Nullable String label) {
    /** No version has this number. */
    public static final long NONE = -1;

    public KeptVersion {
        if (number < 0 || "".equals(label)) {
            throw new TarnException(
                    ErrorCode.INVALID, "A read names a version by a number from 0 up, or by a label that isn't empty");
        }
    }

    /**
     * The number that this stands for, or {@link #NONE}. A label means a canary only where that is served, but any region
     * answers for a canary's number.
     *
     * @param dataset as it is served in the reader's region
     */
    @Internal
    public long in(Dataset dataset) {
        if (label == null) {
            boolean kept = States.version(dataset, number).isPresent()
                    || States.newestVersion(dataset).getNumber() == number;
            return kept ? number : NONE;
        }
        for (int index = dataset.getVersionsCount() - 1; index >= 0; index--) {
            Version version = dataset.getVersions(index);
            if (version.getLabel().equals(label)) {
                return version.getNumber() >= number ? version.getNumber() : NONE;
            }
        }
        return NONE;
    }

    @Internal
    public TarnException notKeptBy(Dataset dataset) {
        String kept = dataset.getVersionsList().stream()
                .map(version ->
                        version.getNumber() + (version.getLabel().isEmpty() ? "" : " (" + version.getLabel() + ")"))
                .collect(Collectors.joining(", "));
        return new TarnException(
                ErrorCode.NOT_FOUND,
                "Dataset " + dataset.getSpec().getName() + " keeps no version "
                        + (label == null ? Long.toString(number) : "with the label '" + label + "'") + ". It keeps "
                        + kept);
    }

    /**
     * The version that a replica must have heard of before its position may be compared with a session's. An accepted loss
     * gives offsets to other writes, and a plain read is safe from that by the version that it asks for.
     */
    @Internal
    public static long neededForPositions(Dataset dataset, long sessionFloor) {
        return sessionFloor > States.newestVersion(dataset).getNumber() ? sessionFloor : dataset.getLossVersion();
    }
}
