package dev.tarn.controller;

import dev.tarn.log.Log;
import dev.tarn.log.StreamMarks;
import dev.tarn.log.Topic;
import dev.tarn.protocol.runtime.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Fills the offsets that the control log has lost with records that change nothing, so that no new record takes one of them. */
record Padding(Loop loop, Log log) {
    private static final int RECORDS_AT_ONCE = 8_192;

    /** Appends the filler to a partition that has reached {@code end}, until it reaches {@code target}. */
    CompletableFuture<Void> pad(Topic topic, int partition, byte[] filler, long end, long target) {
        if (end >= target) {
            return CompletableFuture.completedFuture(null);
        }
        return StreamMarks.all(Stream.generate(() -> log.append(topic, partition, filler))
                        .limit(Math.min(target - end, RECORDS_AT_ONCE))
                        .toList())
                .thenComposeAsync(offsets -> pad(topic, partition, filler, offsets.getLast() + 1, target), loop);
    }
}
