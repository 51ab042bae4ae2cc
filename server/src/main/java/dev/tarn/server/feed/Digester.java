package dev.tarn.server.feed;

import com.google.common.hash.Hashing;
import dev.tarn.proto.Digest;
import dev.tarn.proto.DigestResult;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.UpdateCodec;
import dev.tarn.server.replica.HeldVersion;
import dev.tarn.server.work.Resources;
import dev.tarn.store.Base;
import dev.tarn.store.StreamState;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sums up what a version reads as at one exact position. The sum doesn't depend on order, so the replica stands still
 * only while its stream's changes to the base are counted. The base itself is added afterwards.
 */
final class Digester {
    private static final long WAIT_MS = 30_000;

    private final HostedReplica replica;
    private final Resources resources;
    private final Digest request;
    private final UpdateCodec updates;
    private long keys;
    private long sum;

    Digester(HostedReplica replica, Digest request) {
        this.replica = replica;
        this.request = request;
        resources = replica.host().resources();
        updates = DatasetCodec.of(replica.dataset()).updates();
    }

    CompletableFuture<DigestResult> run() {
        HeldVersion version = replica.view().version(request.getVersion());
        if (version == null || !replica.view().serving()) {
            throw notServed();
        }
        long position = request.getPosition();
        replica.writer().hold(position);
        return replica.waiters()
                .until(() -> replica.position() >= position, WAIT_MS)
                .thenCompose(reached -> {
                    DatasetCodec codec = DatasetCodec.of(replica.dataset());
                    return replica.activity()
                            .run(
                                    resources.bulk().work(),
                                    () -> replica.writer().frozen(() -> addStream(version, codec)));
                })
                .whenComplete((done, failure) -> replica.writer().release(position))
                .thenCompose(done -> replica.activity().call(resources.slowWork(), () -> addBase(version.base())))
                .whenComplete((result, failure) -> reportDamage(failure));
    }

    private void reportDamage(@Nullable Throwable failure) {
        if (failure != null && TarnException.from(failure).code() == ErrorCode.CORRUPT) {
            replica.view().reportCorrupt(TarnException.from(failure).getMessage());
        }
    }

    private void addStream(HeldVersion version, DatasetCodec codec) {
        StreamState state = replica.stream().state();
        if (state.position() != request.getPosition()) {
            throw new TarnException(
                    state.position() > request.getPosition() ? ErrorCode.CONFLICT : ErrorCode.UNAVAILABLE,
                    "The replica is at position " + state.position() + ", not " + request.getPosition());
        }
        if (!state.complete() || state.trim() > version.cut()) {
            throw notServed();
        }
        VersionReader reader = new VersionReader(replica.stream(), version);
        replica.stream().forEach(entry -> {
            if (entry.offset() >= version.cut()) {
                count(entry.key(), reader.inBase(entry.key()), -1);
                count(entry.key(), reader.value(entry, state, codec), 1);
            }
        });
    }

    private DigestResult addBase(@Nullable Base base) {
        if (base != null) {
            base.forEach((key, value) -> count(key, value, 1));
        }
        return DigestResult.newBuilder().setKeys(keys).setDigest(sum).build();
    }

    private void count(byte[] key, byte @Nullable [] value, int sign) {
        if (value != null && !updates.isUnfinished(value, 0, value.length)) {
            keys += sign;
            sum += sign
                    * Hashing.farmHashFingerprint64()
                            .newHasher(2 * Long.BYTES)
                            .putLong(KeyHash.of(key))
                            .putLong(KeyHash.of(value))
                            .hash()
                            .asLong();
        }
    }

    private TarnException notServed() {
        return new TarnException(ErrorCode.UNAVAILABLE, "The replica doesn't serve version " + request.getVersion());
    }
}
