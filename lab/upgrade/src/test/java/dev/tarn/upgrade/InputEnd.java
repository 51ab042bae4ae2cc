package dev.tarn.upgrade;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** The end of a program's standard input, which tells it to finish. It also comes if the test dies. */
final class InputEnd {
    private final CountDownLatch ended = new CountDownLatch(1);

    InputEnd() {
        Thread.ofPlatform().daemon().start(() -> {
            IO.readln();
            ended.countDown();
        });
    }

    boolean comesWithin(long ms) throws InterruptedException {
        return ended.await(ms, TimeUnit.MILLISECONDS);
    }
}
