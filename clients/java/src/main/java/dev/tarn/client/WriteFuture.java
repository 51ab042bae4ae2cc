package dev.tarn.client;

import java.util.concurrent.CompletableFuture;

/**
 * A write's outcome, for which {@link TarnClient#await} waits through an interrupt. The write goes on, so a caller that was told
 * of an unknown outcome sooner could write its keys again, and have that undone.
 */
final class WriteFuture extends CompletableFuture<WriteResult> {
    private WriteFuture() {}

    static CompletableFuture<WriteResult> of(CompletableFuture<WriteResult> write) {
        WriteFuture outcome = new WriteFuture();
        write.whenComplete((result, failure) -> {
            if (failure == null) {
                outcome.complete(result);
            } else {
                outcome.completeExceptionally(failure);
            }
        });
        return outcome;
    }
}
