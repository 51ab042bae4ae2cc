package dev.tarn.input;

import static java.util.Objects.requireNonNull;

import dev.tarn.input.Folders.Found;
import dev.tarn.input.s3.S3Files;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.Push;
import dev.tarn.proto.Version;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.Confirmed;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Notices a copy that stopped early. Numbered parts need a marker. Their number and their last line breaks are compared with the served
 * push's, since jobs differ in those, but each does as it did last time.
 */
public final class InputEnds {
    /** A smaller file is written in one piece, and is more likely to have been edited by hand. */
    private static final long BLOCK_BYTES = 4096;

    /** Parts that have grown by more were dealt out anew, so their number says nothing. */
    private static final double REGROUPED_GROWTH = 1.25;

    /** A job whose number of parts follows its data may keep one for some nights, and shouldn't be stopped for that. */
    private static final int PUSHES_TO_SETTLE = 30;

    private record Csv(Found file, boolean endsItsLine) {}

    private final List<Found> files;

    InputEnds(List<Found> files) {
        this.files = files;
    }

    /** What the served full push, or the last patch, says of its input. A restore hands that on. */
    public static Manifest served(Dataset dataset, boolean patch) {
        Version version = States.currentVersion(dataset);
        Manifest served = (patch
                        ? version.getPatchesList().reversed().stream()
                                .findFirst()
                                .flatMap(id -> States.push(dataset, id))
                        : States.pushBeneath(dataset, version.getPushId()))
                .orElse(Push.getDefaultInstance())
                .getManifest();
        return Manifest.newBuilder()
                .setInputEndedLines(served.getInputEndedLines())
                .setInputParts(served.getInputParts())
                .setInputPartBytes(served.getInputPartBytes())
                .setInputPartsUnsettled(served.getInputPartsUnsettled())
                .build();
    }

    /** Returns what this push's manifest should say of its input. The version is the served one, for refusals to name. */
    public Manifest requireLike(Manifest served, long version, Confirmed confirmed) {
        if (!confirmed.has(Check.NO_MARKER)) {
            requireMarked();
        }
        List<Csv> tables = S3Files.lookAtEach(files, Found::path, InputEnds::csv).stream()
                .flatMap(Optional::stream)
                .toList();
        if (served.getInputEndedLines() && !confirmed.has(Check.OPEN_LINE)) {
            Optional<Path> open = tables.stream()
                    .filter(table -> !table.endsItsLine && table.file.bytes() >= BLOCK_BYTES)
                    .map(table -> table.file.path())
                    .findFirst();
            refuse(open, " ends within a line", Check.OPEN_LINE.flag(version));
        }
        return requireAsManyParts(served, version, confirmed)
                .setInputEndedLines(!tables.isEmpty() && tables.stream().allMatch(Csv::endsItsLine))
                .build();
    }

    /** Nothing else shows that parts which don't name their total are all there. A file that is named alone is no series. */
    private void requireMarked() {
        files.stream()
                .filter(file -> file.inFolder() || files.size() > 1)
                .map(Found::path)
                .filter(part -> Shards.isOpenEnded(part) && !JobMarkers.isListed(part))
                .map(part -> requireNonNull(part.toAbsolutePath().getParent()))
                .distinct()
                .filter(folder -> !isMarked(folder))
                .findFirst()
                .ifPresent(folder -> {
                    throw new TarnException(
                            ErrorCode.INVALID,
                            folder + " has numbered parts and no " + JobMarkers.SUCCESS + ", so its last parts may be"
                                    + " missing. Nothing was pushed. Copy the job's whole folder, or give --expect-rows"
                                    + " the job's own count. If the job writes no marker and has ended, add "
                                    + Check.NO_MARKER.flag());
                });
    }

    /** A lost last part leaves no hole, and the marker stays. But most jobs write the same number of parts each time. */
    private Manifest.Builder requireAsManyParts(Manifest served, long version, Confirmed confirmed) {
        List<Found> parts =
                files.stream().filter(file -> Shards.isOpenEnded(file.path())).toList();
        if (parts.isEmpty()) {
            return Manifest.newBuilder();
        }
        long partBytes = parts.stream().mapToLong(Found::bytes).max().orElseThrow();
        Path last = parts.getLast().path();
        if (parts.size() < served.getInputParts()
                && served.getInputPartsUnsettled() == 0
                && partBytes <= served.getInputPartBytes() * REGROUPED_GROWTH
                && !confirmed.has(Check.FEWER_PARTS)
                && !JobMarkers.isListed(last)) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    "The input ends with " + last + ", and has " + parts.size() + " parts where the served push had "
                            + served.getInputParts()
                            + ", so it seems cut short. Copy it again, or give --expect-rows the"
                            + " job's own count. To load it as it is, add " + Check.FEWER_PARTS.flag(version));
        }
        return Manifest.newBuilder()
                .setInputParts(parts.size())
                .setInputPartBytes(partBytes)
                .setInputPartsUnsettled(
                        served.getInputParts() > 0 && served.getInputParts() != parts.size()
                                ? PUSHES_TO_SETTLE
                                : Math.max(0, served.getInputPartsUnsettled() - 1));
    }

    /** A partitioned job keeps its marker above the name=value folders. */
    private static boolean isMarked(Path folder) {
        Path above = folder.getParent();
        return Files.exists(folder.resolve(JobMarkers.SUCCESS))
                || Files.exists(folder.resolve(Manifests.PARQUET_SUMMARY))
                || (Shards.isPartition(folder) && above != null && isMarked(above));
    }

    private static Optional<Csv> csv(Found file) {
        try {
            return file.bytes() > 0 && Format.ofPlain(file.path()) == Format.CSV
                    ? Optional.of(new Csv(file, Shards.endsWithLineBreak(file)))
                    : Optional.empty();
        } catch (IOException e) {
            throw InputSource.unreadable(file.path().toString(), e);
        }
    }

    private static void refuse(Optional<Path> path, String fault, String wayOn) {
        if (path.isPresent()) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    path.get() + fault
                            + ", unlike the input of the served push, so it seems cut short. Copy it again, or to"
                            + " load it as it is, add " + wayOn);
        }
    }
}
