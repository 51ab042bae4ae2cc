package dev.tarn.cli.dataset;

import dev.tarn.proto.SetSettings;
import dev.tarn.protocol.AsOfRefusals;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The settings of a dataset that can be changed later. */
final class SettingFlags {
    /** It is only refused, with the advice that an unknown option would lack. */
    @Option(names = "--rewind", hidden = true)
    @Nullable
    String rewind;

    @Option(
            names = "--checkpoint",
            paramLabel = "AGE",
            description =
                    "After this long without a push, fold the stream into the served version's files. Default: 7d.")
    @Nullable
    Duration checkpoint;

    @Option(
            names = "--keep",
            paramLabel = "N",
            description = "How many versions are kept to roll back to, the current one included. Default: 2.")
    @Nullable
    Integer keep;

    @Option(
            names = "--retire-after",
            paramLabel = "AGE",
            description = "Give a version up this long after another replaced it. Default: once it is one too many.")
    @Nullable
    Duration retireAfter;

    @Option(
            names = "--purge-within",
            paramLabel = "AGE",
            description = "How soon the bytes of erased keys should leave the disks. Default: 30d.")
    @Nullable
    Duration purgeWithin;

    /**
     * It about halves a save's time from that region, and sends each write between regions 2 times in place of 2.67. It is off
     * since writers elsewhere then always have a far leader. Turn it on where one region does most of the writing. See
     * journal/log-windows.md.
     */
    @Option(
            names = "--home",
            paramLabel = "REGION",
            description = "The region that does most of the writing. Its writes are saved sooner. Default: none.")
    @Nullable
    String home;

    SetSettings given(String dataset) {
        if (rewind != null) {
            throw AsOfRefusals.rewind(dataset);
        }
        if (keep != null && (keep < 1 || keep > Limits.KEPT_VERSIONS)) {
            throw new TarnException(ErrorCode.INVALID, "--keep must be from 1 to " + Limits.KEPT_VERSIONS);
        }
        SetSettings.Builder settings = SetSettings.newBuilder();
        Optional.ofNullable(keep).ifPresent(settings::setKeep);
        Optional.ofNullable(checkpoint).map(Duration::toMillis).ifPresent(settings::setCheckpointMs);
        Optional.ofNullable(retireAfter).map(Duration::toMillis).ifPresent(settings::setRetireMs);
        Optional.ofNullable(purgeWithin).map(Duration::toMillis).ifPresent(settings::setPurgeMs);
        Optional.ofNullable(home).ifPresent(settings::setHomeRegion);
        return settings.build();
    }
}
