package dev.tarn.push.migrate;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Feed;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.Confirmed;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.control.FileRuns;
import dev.tarn.protocol.control.RunHistory;
import dev.tarn.protocol.rules.FeedRules;
import dev.tarn.push.feed.FileRun;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * Lets a numbered run follow the inputs that releases 0.4.0 and 0.5.0 stored. Those kept a list with the hash of each run's name, or the
 * checksum of an input without one. The list goes with the feed's first new run.
 */
public final class OldInputs {
    /** How far from a run's number to look for the numbers behind the hashes. Hours such as 2030123123 are 877,000 apart at a new year. */
    private static final long NEAR = 1_000_000;

    /** A shorter list began with its feed's first input. */
    private static final int INPUTS_KEPT = 100;

    private OldInputs() {}

    /** Gives the run's number to the feed's last input if the two are the same. Throws if the run may repeat another stored input. */
    public static void compare(Dataset dataset, Feed.Builder feed, FileRun run, Confirmed confirmed) {
        if (feed.hasRun() && run.number() <= feed.getRun().getNumber()) {
            return;
        }
        List<Long> inputs = List.copyOf(feed.getInputsList());
        OptionalLong highest = highestNumber(inputs, run);
        boolean isFirst = !feed.hasRun();
        if (isFirst && !inputs.isEmpty()) {
            boolean hasSameName = inputs.get(inputs.size() - 1) == hash(run.digits());
            if (hasSameName || (highest.isEmpty() && feed.getUnfinished() && endsWithBytesOf(feed.build(), run))) {
                feed.getRunBuilder()
                        .setNumber(run.number())
                        .setChecksum(hasSameName ? feed.getInputDetail() : run.checksum())
                        .setUnnumberedMarks(true);
                return;
            }
        }
        if (highest.isPresent() && highest.getAsLong() >= run.number()) {
            throw run.isLower(feed, highest.getAsLong());
        }
        if (highest.isEmpty() && !confirmed.has(Check.REPEATED_INPUT, run.number())) {
            requireOtherBytes(feed.build(), run, isFirst);
            dataset.getFeedsList().stream()
                    .filter(FeedRules::isUnnamed)
                    .forEach(old -> requireOtherBytes(old, run, isFirst));
        }
    }

    /** The highest number near this run's that was the name of one of the feed's inputs. */
    public static OptionalLong lastNumber(Feed feed, FileRun run) {
        return highestNumber(feed.getInputsList(), run);
    }

    /** A record of the run, if the inputs from before a restore show that it came right after the feed's last. */
    public static Optional<Feed.Run> asNext(List<Long> stored, Feed feed, OptionalLong last, FileRun run) {
        int index = stored.lastIndexOf(hash(run.digits()));
        boolean isNext = last.isPresent()
                ? index > 0 && hashesOf(last.getAsLong(), run).contains(stored.get(index - 1))
                : index == 0 && stored.size() < INPUTS_KEPT && !FileRuns.isOfFiles(feed);
        return Optional.of(Feed.Run.newBuilder()
                        .setNumber(run.number())
                        .addEarlierNumbers(last.orElse(RunHistory.START))
                        .addEarlierChecksums(0)
                        .build())
                .filter(unused -> isNext);
    }

    private static List<Long> hashesOf(long number, FileRun spelt) {
        String digits = Long.toString(number);
        return List.of(
                hash(digits), hash(Strings.padStart(digits, spelt.digits().length(), '0')));
    }

    private static void requireOtherBytes(Feed old, FileRun run, boolean isFirst) {
        boolean isLast = endsWithBytesOf(old, run);
        if (isLast && old.getUnfinished() && FeedRules.isUnnamed(old) && old.getTrust() != Feed.Trust.LOST) {
            throw FileRun.refusal(
                    old,
                    "has some of this input, from an earlier release. Finish it with --feed " + old.getName()
                            + " --run " + old.getRun().getNumber());
        }
        if (isFirst && (isLast || old.getInputsList().contains(run.checksum()))) {
            throw FileRun.refusal(
                    old,
                    "has had an input with these bytes, from an earlier release. A run that finished needs no retry. If this"
                            + " input is new, add " + Check.REPEATED_INPUT.flag(run.number()));
        }
    }

    private static boolean endsWithBytesOf(Feed old, FileRun run) {
        return old.getInputsCount() > 0
                && (old.getInputs(old.getInputsCount() - 1) == run.checksum()
                        || old.getInputDetail() == run.checksum());
    }

    /** Finds the highest run whose name was a number, so that the runs which have dropped out of the list are known to be lower. */
    private static OptionalLong highestNumber(List<Long> inputs, FileRun run) {
        if (inputs.isEmpty()) {
            return OptionalLong.empty();
        }
        Set<Long> hashes = new HashSet<>(inputs);
        int width = run.digits().length();
        return LongStream.rangeClosed(Math.max(0, run.number() - NEAR), run.number() + NEAR)
                .filter(number -> hashes.contains(hash(Long.toString(number)))
                        || hashes.contains(hash(Strings.padStart(Long.toString(number), width, '0'))))
                .max();
    }

    private static long hash(String name) {
        return KeyHash.of(name.getBytes(UTF_8));
    }

    /** See {@link FileRun#noteWithoutMarks}. */
    public static void noteWithoutMarks(Feed.Builder feed, Feed saved) {
        List<Long> own = List.copyOf(feed.getInputsList());
        if (own.isEmpty() && !feed.hasRun()) {
            feed.setInputDetail(saved.getInputDetail())
                    .setUnfinished(saved.getUnfinished())
                    .setTrust(Feed.Trust.LOST);
        }
        feed.clearInputs()
                .addAllInputs(saved.getInputsList().stream()
                        .filter(input -> !own.contains(input))
                        .toList())
                .addAllInputs(own);
    }
}
