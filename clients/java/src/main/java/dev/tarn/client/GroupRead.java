package dev.tarn.client;

import static java.util.Objects.requireNonNull;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.Version;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads some members of a group at one version. Each first reads as usual, which outside a swap is all that it takes. If their versions
 * differ, those that are behind read exactly the newest. If one can't, the others go back to the oldest, and so on in turn until the time
 * is up. One round runs at a time.
 *
 * <p>Members that are read by a label never go back. One that is behind reads the label again, from the others' number up.
 */
final class GroupRead {
    /** Servers hear of a version some milliseconds apart. A member that takes longer probably lacks it. */
    private static final long FIRST_PATIENCE_MS = 300;

    private final Dataset anyMember;
    private final Supplier<Dataset> asKnownNow;
    private final LongSupplier nowMs;
    private final boolean byLabel;
    private final List<Member<?>> members = new ArrayList<>();
    private long deadlineMs;
    private long patienceMs = FIRST_PATIENCE_MS;

    GroupRead(Dataset anyMember, Supplier<Dataset> asKnownNow, LongSupplier nowMs, boolean byLabel) {
        this.byLabel = byLabel;
        this.anyMember = anyMember;
        this.asKnownNow = asKnownNow;
        this.nowMs = nowMs;
    }

    <R> CompletableFuture<R> add(ReadOptions options, Function<ReadOptions, CompletableFuture<R>> read) {
        Member<R> member = new Member<>(options, read);
        members.add(member);
        return member.result;
    }

    void start() {
        deadlineMs = nowMs.getAsLong()
                + members.stream()
                        .mapToLong(member -> member.options.timeout().toMillis())
                        .min()
                        .orElseThrow();
        var unused = agree().thenRun(this::accept)
                .whenComplete((done, failure) -> members.forEach(member -> member.end(failure)));
    }

    /** One member's token may have led all of them to a canary, which the sessions that they share must not be led to. */
    private void accept() {
        long version = versions().getMax();
        List<TentativeSession> sessions = members.stream().map(Member::session).toList();
        if (!byLabel && sessions.stream().anyMatch(session -> session.tokensVersion() >= version)) {
            sessions.forEach(session -> session.followToken(version));
        }
        sessions.forEach(TentativeSession::accept);
    }

    private CompletableFuture<Void> agree() {
        return round(0, leftMs()).thenCompose(read -> {
            LongSummaryStatistics versions = versions();
            if (agreed()) {
                return CompletableFuture.completedFuture(null);
            }
            if (byLabel) {
                return round(versions.getMax(), leftMs())
                        .thenCompose(newest -> agreed() ? CompletableFuture.completedFuture(null) : again(versions));
            }
            return attempt(versions.getMax())
                    .thenCompose(newest -> attempt(mayFallBack(versions) ? versions.getMin() : versions.getMax()))
                    .thenCompose(oldest -> agreed() ? CompletableFuture.completedFuture(null) : again(versions));
        });
    }

    /** Not past a rollback, to the push that it rejected. A version that isn't known yet may be one. */
    private boolean mayFallBack(LongSummaryStatistics versions) {
        Dataset known = asKnownNow.get();
        return States.version(known, versions.getMax()).isPresent()
                && known.getVersionsList().stream()
                        .filter(Version::getRollback)
                        .map(Version::getNumber)
                        .noneMatch(number -> number > versions.getMin() && number <= versions.getMax());
    }

    private CompletableFuture<Void> again(LongSummaryStatistics versions) {
        if (nowMs.getAsLong() >= deadlineMs) {
            throw new TarnException(
                    ErrorCode.UNAVAILABLE,
                    "The datasets of group " + anyMember.getGroup() + " had no version in common in time. They served "
                            + versions.getMin() + " and " + versions.getMax());
        }
        patienceMs = Math.min(2 * patienceMs, leftMs());
        return agree();
    }

    private CompletableFuture<Void> attempt(long version) {
        return agreed()
                ? CompletableFuture.completedFuture(null)
                : round(Math.max(version, anyMember.getGroupFrom()), Math.min(patienceMs, (leftMs() + 1) / 2))
                        .exceptionally(failure -> null);
    }

    private CompletableFuture<Void> round(long version, long timeoutMs) {
        return CompletableFuture.allOf(members.stream()
                .filter(member -> version == 0 || member.version() != version)
                .map(member -> member.read(version, timeoutMs))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** Numbers from before the group was created mean nothing, so there only a label ties versions together. */
    private boolean agreed() {
        LongSummaryStatistics versions = versions();
        return versions.getMax() < anyMember.getGroupFrom() ? byLabel : versions.getMin() == versions.getMax();
    }

    private LongSummaryStatistics versions() {
        return members.stream().mapToLong(Member::version).summaryStatistics();
    }

    private long leftMs() {
        return Math.max(1, deadlineMs - nowMs.getAsLong());
    }

    private record Answer<R>(R value, TentativeSession session) {
        void discard() {
            if (value instanceof ValueViews views) {
                views.close();
            }
        }
    }

    private static final class Member<R> {
        final ReadOptions options;
        final CompletableFuture<R> result = new CompletableFuture<>();
        private final Function<ReadOptions, CompletableFuture<R>> read;
        private volatile @Nullable Answer<R> latest;

        Member(ReadOptions options, Function<ReadOptions, CompletableFuture<R>> read) {
            this.options = options;
            this.read = read;
        }

        CompletableFuture<Void> read(long version, long timeoutMs) {
            KeptVersion kept = options.kept();
            TentativeSession session = new TentativeSession(
                    Objects.requireNonNullElseGet(options.session(), Session::new), kept == null ? version : 0);
            ReadOptions named = kept == null ? options : options.withKept(new KeptVersion(version, kept.label()));
            return CompletableFuture.completedFuture(
                            named.withSession(session).withTimeout(Duration.ofMillis(timeoutMs)))
                    .thenCompose(read)
                    .thenAccept(value -> {
                        if (session.versionRead() < 0) {
                            throw new TarnException(
                                    ErrorCode.INVALID, "A read of a group must use the options that it is given");
                        }
                        Optional.ofNullable(latest).ifPresent(Answer::discard);
                        latest = new Answer<>(value, session);
                    });
        }

        long version() {
            return session().versionRead();
        }

        TentativeSession session() {
            return requireNonNull(latest).session();
        }

        void end(@Nullable Throwable failure) {
            if (failure == null) {
                result.complete(requireNonNull(latest).value());
            } else {
                Optional.ofNullable(latest).ifPresent(Answer::discard);
                result.completeExceptionally(TarnException.from(failure));
            }
        }
    }
}
