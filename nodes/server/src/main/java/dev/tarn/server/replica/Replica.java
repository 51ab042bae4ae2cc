package dev.tarn.server.replica;

import dev.tarn.protocol.runtime.Freshness;
import dev.tarn.server.rows.Layers;
import dev.tarn.store.base.Base;
import dev.tarn.store.stream.StreamState;
import dev.tarn.store.stream.StreamStore;
import dev.tarn.store.stream.StreamedPrefixes;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One replica as reads see it. Any thread may read it and report damage; the server's loop makes the changes. */
public final class Replica {
    private final ReplicaId id;
    private final StreamStore stream;
    private final Consumer<Damage> onDamage;
    private final Freshness freshness = new Freshness();
    private volatile HeldVersion[] versions = {};
    private volatile boolean caughtUp;
    private volatile @Nullable StreamedPrefixes prefixes;
    private volatile boolean stopped;
    private volatile boolean predatesLoss;
    private volatile boolean lacksKeys;
    private volatile int keptDoublings;
    private volatile long rationedMs = Freshness.NEVER;
    private volatile Shown shown = Shown.NOTHING;

    /** Damage in a base or, if that is null, in the stream store. */
    public record Damage(Replica replica, @Nullable Base base, String cause) {}

    /** {@code onDamage} is called on the thread that found the damage, perhaps more than once. */
    public Replica(ReplicaId id, StreamStore stream, Consumer<Damage> onDamage) {
        this.id = id;
        this.stream = stream;
        this.onDamage = onDamage;
    }

    public ReplicaId id() {
        return id;
    }

    public StreamStore stream() {
        return stream;
    }

    /** Null unless the dataset is placed by a prefix. */
    public @Nullable StreamedPrefixes prefixes() {
        return prefixes;
    }

    public void setPrefixes(StreamedPrefixes ofItsStream) {
        prefixes = ofItsStream;
    }

    /** Whether it has caught up since it started, lacks nothing below its position, and is sound. */
    public boolean serving() {
        return caughtUp && !stopped && !lacksKeys && stream.state().complete();
    }

    /** Whether it can answer for a version whose cut and lowest position are these. */
    public boolean canAnswer(long cut, long minPosition) {
        StreamState state = stream.state();
        return serving() && state.position() >= minPosition && state.trim() <= cut;
    }

    public boolean serves(long number) {
        HeldVersion version = version(number);
        return version != null && canAnswer(version.cut(), version.minPosition());
    }

    /** Whether any of its files are read directly. */
    public boolean isCold() {
        return Arrays.stream(versions).anyMatch(version -> version.source().isCold());
    }

    /** Null unless the version is kept and its base is whole here. Its former layers stand in until the stream has reached the new ones. */
    public @Nullable HeldVersion version(long number) {
        HeldVersion[] held = versions;
        for (int i = 0; i < held.length; i++) {
            if (held[i].number() == number) {
                boolean hasFormer = i + 1 < held.length && held[i + 1].number() == number;
                return hasFormer && stream.state().position() < held[i].minPosition() ? held[i + 1] : held[i];
            }
        }
        return null;
    }

    /** Of all versions that it holds. */
    public Stream<Base> bases() {
        return Arrays.stream(versions).flatMap(version -> version.layers().bases());
    }

    /** Null unless a version that it holds has that patch. */
    public Layers.@Nullable Beneath patch(long pushId) {
        return Arrays.stream(versions)
                .flatMap(version -> version.layers().patches().stream())
                .map(Layers::beneath)
                .filter(patch -> patch.pushId() == pushId)
                .findFirst()
                .orElse(null);
    }

    /**
     * Every write saved before this time is applied; {@link Freshness#NEVER} if no such time is known. Read it before
     * the look-up that it is to describe.
     */
    public long freshAsOfMs() {
        return freshness.asOfMs();
    }

    /** Ask before the look-up that it is to describe. Threads may lose each other's updates, which does no harm. */
    @SuppressWarnings("ReferenceEquality")
    public Shown shown(long nowMs) {
        Shown before = shown;
        long freshAsOfMs = freshAsOfMs();
        Shown now = before.at(nowMs, stream.state().position(), freshAsOfMs);
        if (now != before) {
            shown = now;
        }
        return now;
    }

    /** Stops it at once. Its stream store is then discarded, and copied again. */
    public void reportCorrupt(String cause) {
        if (!stopped) {
            stopped = true;
            onDamage.accept(new Damage(this, null, cause));
        }
    }

    /** Has a base, or with null the stream store, copied again. Versions that don't need it are served meanwhile. */
    public void reportDamage(@Nullable Base base, String cause) {
        if (base == null) {
            reportCorrupt(cause);
        } else {
            onDamage.accept(new Damage(this, base, cause));
        }
    }

    public Freshness freshness() {
        return freshness;
    }

    public boolean caughtUp() {
        return caughtUp;
    }

    public boolean stopped() {
        return stopped;
    }

    /** Whether it may hold records that have been given up, so that its position says nothing of a session's. */
    public boolean predatesLoss() {
        return predatesLoss;
    }

    /** It lacks keys if it has given them up in a growth that the control state doesn't show yet. */
    public void setKeptDoublings(int onDisk, int inState) {
        lacksKeys = onDisk > inState;
        keptDoublings = Math.max(onDisk, inState);
    }

    /** It may have only the keys that its partition has after so many. */
    public int keptDoublings() {
        return keptDoublings;
    }

    public void setPredatesLoss(boolean predates) {
        predatesLoss = predates;
    }

    /** When its source last held it back for want of budget. */
    public long rationedMs() {
        return rationedMs;
    }

    public void markRationed(long nowMs) {
        rationedMs = nowMs;
    }

    public void markCaughtUp() {
        caughtUp = true;
    }

    public void hold(List<HeldVersion> held) {
        versions = held.toArray(HeldVersion[]::new);
    }

    public void stop() {
        stopped = true;
    }
}
