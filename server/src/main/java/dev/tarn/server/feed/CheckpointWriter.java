package dev.tarn.server.feed;

import com.google.protobuf.ByteString;
import dev.tarn.log.Topic;
import dev.tarn.proto.BaseFeed;
import dev.tarn.proto.CheckpointPart;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.OffsetBlock;
import dev.tarn.proto.Push;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.Block;
import dev.tarn.protocol.batch.BlockBuilder;
import dev.tarn.protocol.control.States;
import dev.tarn.records.DatasetCodec;
import dev.tarn.server.replica.HeldVersion;
import dev.tarn.server.work.Activity;
import dev.tarn.server.work.Budget;
import dev.tarn.store.Base;
import dev.tarn.store.FeedChunk;
import dev.tarn.store.StreamEntry;
import dev.tarn.store.StreamState;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Writes what one partition reads as to a checkpoint's batch log, while its stream goes on.
 *
 * <p>The picture is therefore blurred: it may show writes from after the checkpoint's cut. Those are in the stream too,
 * and applying them again changes nothing, provided that a replica has reached all of them. So the checkpoint's
 * version asks for the position at which the writing ended.
 */
final class CheckpointWriter {
    private static final long PATIENCE_MS = 60_000;

    private final HostedReplica replica;
    private final Host host;
    private final Activity activity;
    private final int stepBytes;
    private final Push push;
    private final HeldVersion source;
    private final Manifest sourceManifest;
    private final VersionReader reader;
    private final BlockBuilder builder;
    private final Set<ByteString> streamedKeys = new LinkedHashSet<>();
    private final CompletableFuture<CheckpointPart> result = new CompletableFuture<>();
    private @Nullable Iterator<ByteString> keysLeft;
    private long baseOffset;
    private long endOffset;

    /** {@code position} is set in the last step. */
    private record Step(List<byte[]> blocks, @Nullable Long position) {
        long bytes() {
            return blocks.stream().mapToLong(block -> block.length).sum();
        }
    }

    CheckpointWriter(HostedReplica replica, HostedBase target) {
        this.replica = replica;
        host = replica.host();
        activity = target.activity();
        stepBytes = host.resources().sizes().bulkChunk();
        push = target.push();
        HeldVersion held = push.hasCheckpointOf() ? replica.view().version(push.getCheckpointOf()) : null;
        if (held == null || !replica.view().serving() || replica.position() < cut()) {
            throw new TarnException(ErrorCode.UNAVAILABLE, replica + " is not ready to write that checkpoint");
        }
        source = held;
        sourceManifest = States.version(replica.dataset(), source.number())
                .flatMap(version -> States.push(replica.dataset(), version.getPushId()))
                .map(Push::getManifest)
                .orElse(Manifest.getDefaultInstance());
        reader = new VersionReader(replica.stream(), source);
        builder = new BlockBuilder(push.getId());
    }

    CompletableFuture<CheckpointPart> run() {
        step();
        return result;
    }

    private void step() {
        DatasetCodec codec = DatasetCodec.of(replica.dataset());
        host.inbound()
                .run(
                        Budget.Use.PUSH,
                        replica.id().datasetId(),
                        PATIENCE_MS,
                        () -> replica.use(activity, host.resources().slowWork(), () -> nextBlocks(codec))
                                .thenCompose(this::append),
                        Step::bytes)
                .whenCompleteAsync(this::stepped, host.resources().loop());
    }

    private void stepped(Step step, @Nullable Throwable failure) {
        if (failure != null) {
            result.completeExceptionally(TarnException.from(failure));
        } else if (step.position() == null) {
            step();
        } else {
            result.complete(CheckpointPart.newBuilder()
                    .setManifest(builder.totals().toManifest(endOffset))
                    .setPosition(step.position())
                    .build());
        }
    }

    private CompletableFuture<Step> append(Step step) {
        Topic topic = Topic.batch(replica.id().datasetId(), push.getId());
        CompletableFuture<Long> end = CompletableFuture.completedFuture(endOffset);
        for (byte[] block : step.blocks()) {
            end = end.thenCombine(
                    host.resources().log().append(topic, replica.id().partition(), block),
                    (highest, offset) -> Math.max(highest, offset + 1));
        }
        return end.thenApply(reached -> {
            endOffset = reached;
            return step;
        });
    }

    /** First the keys that the stream has written, then the rest of the base. */
    private Step nextBlocks(DatasetCodec codec) {
        if (keysLeft == null) {
            collectStreamedKeys();
            keysLeft = streamedKeys.iterator();
            // With the source's coding, the source's values can be copied as they are stored.
            return new Step(source.coding().firstBlock().stream().toList(), null);
        }
        List<byte[]> blocks = new ArrayList<>();
        if (keysLeft.hasNext()) {
            while (keysLeft.hasNext() && blocks.size() * BlockBuilder.TARGET_BYTES < stepBytes) {
                addStreamed(keysLeft.next().toByteArray(), codec, blocks);
            }
            return new Step(blocks, null);
        }
        Base base = source.base();
        if (base != null && baseOffset < sourceEnd()) {
            addFromBase(base.read(baseOffset, stepBytes), blocks);
            return new Step(blocks, null);
        }
        if (!builder.isEmpty()) {
            blocks.add(builder.finish());
        }
        AtomicLong position = new AtomicLong();
        replica.writer().frozen(() -> position.set(soundState().position()));
        return new Step(blocks, position.get());
    }

    /** Reads on to the successors of whatever compaction drops meanwhile. */
    private void collectStreamedKeys() {
        long end = replica.position();
        for (long from = source.cut(); from < end; ) {
            FeedChunk chunk = replica.stream().readFeed(from, stepBytes);
            if (chunk == null) {
                throw changed();
            }
            chunk.entries().forEach(entry -> streamedKeys.add(ByteString.copyFrom(entry.key())));
            end = Math.max(end, chunk.end().completeAt());
            from = chunk.to();
        }
    }

    private void addStreamed(byte[] key, DatasetCodec codec, List<byte[]> blocks) {
        StreamState before = soundState();
        StreamEntry entry = replica.stream().get(key);
        if (entry == null) {
            throw changed();
        }
        byte[] value = reader.baseValue(entry, before, codec);
        if (value == null) {
            return;
        }
        if (entry.offset() < cut() && replica.dataset().getSpec().getTtlMs() > 0) {
            throw new TarnException(
                    ErrorCode.CONFLICT, "A write below the cut has yet to expire, and a base never does");
        }
        // Reads must know an unfinished row without decoding it.
        boolean unfinished = codec.updates().isUnfinished(value, 0, value.length);
        add(key, unfinished ? value : source.coding().encode(value), blocks);
    }

    private void addFromBase(BaseFeed feed, List<byte[]> blocks) {
        for (OffsetBlock logged : feed.getBlocksList()) {
            if (logged.getOffset() < sourceEnd()) {
                addFromBase(Block.parse(logged.getBlock().toByteArray()), blocks);
            }
        }
        baseOffset = feed.getTo();
    }

    private void addFromBase(Block block, List<byte[]> blocks) {
        if (sourceManifest.getAttemptsList().contains(block.attempt())) {
            block.forEach((key, value) -> {
                if (!streamedKeys.contains(ByteString.copyFrom(key))) {
                    add(key, value, blocks);
                }
            });
        }
    }

    private void add(byte[] key, byte[] value, List<byte[]> blocks) {
        if (!builder.fits(key, value)) {
            blocks.add(builder.finish());
        }
        builder.add(key, value);
    }

    private StreamState soundState() {
        StreamState state = replica.stream().state();
        if (!state.complete() || state.trim() > source.cut()) {
            throw changed();
        }
        return state;
    }

    private long cut() {
        return push.getCut(replica.id().partition());
    }

    private long sourceEnd() {
        return sourceManifest.getPartitions(replica.id().partition()).getEndOffset();
    }

    private TarnException changed() {
        return new TarnException(ErrorCode.UNAVAILABLE, "The replica stopped serving version " + source.number());
    }
}
