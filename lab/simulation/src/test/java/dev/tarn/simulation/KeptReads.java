package dev.tarn.simulation;

import com.google.common.collect.Multiset;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.ReadResult;
import dev.tarn.client.Session;
import dev.tarn.client.session.SessionToken;
import dev.tarn.proto.Version;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.avro.generic.GenericRecord;

/** Reads a simulated user's dataset at versions and labels that `tarn versions` shows or has shown, and has the answers judged. */
final class KeptReads {
    private final World world;
    private final UserReads reads;
    private final Multiset<String> done;
    private final Session own = new Session();

    /** By number: when the version was first seen in the list. */
    private final Map<Long, Long> listedMs = new HashMap<>();

    KeptReads(World world, UserReads reads, Multiset<String> done) {
        this.world = world;
        this.reads = reads;
        this.done = done;
    }

    void readOften() {
        if (!reads.isStopped()) {
            new Read().start();
        }
    }

    private final class Read {
        final long startMs = world.scheduler.nowMs();
        final long loss = reads.judge.lossAcceptedAs();
        final List<Version> listed = reads.dataset().getVersionsList();
        final Version wanted = world.pick(listed);
        final boolean byLabel = !wanted.getLabel().isEmpty() && world.oneIn(2);
        final boolean asWriter = world.oneIn(2);
        final int ownWrites = asWriter ? reads.judge.savedWrites() : 0;
        final Session session = asWriter ? Session.fromToken(reads.writes.session.token()) : own;
        final long floor = floor();

        /** Now and then one that is long gone. */
        final long number = world.oneIn(10) ? world.random.nextLong(wanted.getNumber() + 1) : wanted.getNumber();

        void start() {
            listed.forEach(version -> listedMs.putIfAbsent(version.getNumber(), startMs));
            ReadOptions options = ReadOptions.in(session);
            var result = reads.throughAnyone()
                    .getAllAsync(
                            world.keys.all(),
                            byLabel ? options.withLabel(wanted.getLabel()) : options.withVersion(number));
            world.scheduler.when(result, this::judge, failure -> judge(TarnException.from(failure)));
            var _ = result.whenComplete(
                    (_, _) -> world.scheduler.after(world.random.nextLong(1, 200), KeptReads.this::readOften));
        }

        private void judge(ReadResult<GenericRecord> result) {
            world.scheduler.check(floor() == floor, () -> "A read of a kept version moved its session's floor");
            if (byLabel) {
                judgeLabel(result);
            } else {
                world.scheduler.check(
                        result.version() == number, () -> "Version " + number + " was read as " + result.version());
            }
            if (loss < 0 || loss != reads.judge.lossAcceptedAs()) {
                return;
            }
            String reader = (asWriter ? "a copy of the writer's session from " + startMs : "a session") + " at version "
                    + result.version();
            reads.judge.addEvenIfEarlier(UserReads.answer(reader, result, startMs), ownWrites);
            boolean earlier = result.version() < listed.getLast().getNumber();
            done.add((earlier ? "earlier" : "served") + " version by " + (byLabel ? "label" : "number"));
            done.add("version below the session's floor", result.version() < floor ? 1 : 0);
            done.add("version from before a loss", result.version() < loss ? 1 : 0);
        }

        private void judgeLabel(ReadResult<GenericRecord> result) {
            world.scheduler.check(
                    wanted.getLabel().equals(result.label()),
                    () -> wanted.getLabel() + " was read as " + result.label());
            for (Version version : listed) {
                world.scheduler.check(
                        !version.getLabel().equals(wanted.getLabel())
                                || version.getNumber() <= result.version()
                                || listedMs.get(version.getNumber()) >= startMs - result.lagMs(),
                        () -> "The lag of version " + result.version() + " hides version " + version.getNumber());
            }
        }

        private void judge(TarnException failure) {
            if (failure.code() == ErrorCode.NOT_FOUND) {
                long named = byLabel ? wanted.getNumber() : number;
                world.scheduler.check(
                        reads.dataset().getVersionsList().stream().noneMatch(kept -> kept.getNumber() == named),
                        () -> "Version " + named + " is kept, but: " + failure.getMessage());
                done.add("refusal of a version that is gone");
            }
        }

        private long floor() {
            return SessionToken.parse(session.token()).versionFloor();
        }
    }
}
