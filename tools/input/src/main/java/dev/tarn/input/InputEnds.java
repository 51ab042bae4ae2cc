package dev.tarn.input;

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
 * Notices a copy that stopped early by comparing it with the served push. Many jobs write no marker or no last line break, but a job
 * that did so last time does it again.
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
                .setInputWasMarked(served.getInputWasMarked())
                .setInputEndedLines(served.getInputEndedLines())
                .setInputParts(served.getInputParts())
                .setInputPartBytes(served.getInputPartBytes())
                .setInputPartsUnsettled(served.getInputPartsUnsettled())
                .build();
    }

    /** Returns what this push's manifest should say of its input. The version is the served one, for refusals to name. */
    public Manifest requireLike(Manifest served, long version, Confirmed confirmed) {
        List<Path> folders = files.stream()
                .filter(file -> Shards.isNumbered(file.path()))
                .map(file -> file.path().toAbsolutePath().getParent())
                .distinct()
                .toList();
        Optional<Path> unmarked =
                folders.stream().filter(folder -> !isMarked(folder)).findFirst();
        if (served.getInputWasMarked() && !confirmed.has(Check.NO_MARKER)) {
            refuse(unmarked, " has no " + JobMarkers.SUCCESS, Check.NO_MARKER.flag());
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
                .setInputWasMarked(!folders.isEmpty() && unmarked.isEmpty())
                .setInputEndedLines(!tables.isEmpty() && tables.stream().allMatch(Csv::endsItsLine))
                .build();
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
