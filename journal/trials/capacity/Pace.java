package dev.tarn.server;

import java.nio.file.*;

/** For a server of 0.6.0 that alone.sh patches. A file says what each get is to cost, in microseconds, and whether the new rests apply. */
public final class Pace {
    public static volatile int micros, cutoff;
    public static volatile boolean newRests;
    static { Thread.ofPlatform().daemon().start(() -> { while (true) try {
        Thread.sleep(50);
        String[] words = Files.readString(Path.of(System.getenv("PACE"))).split(" ");
        newRests = words[1].equals("A");
        micros = Integer.parseInt(words[0]);
    } catch (Exception e) { /* It is being written. */ } }); }

    public static void spend() { for (long end = System.nanoTime() + 1000L * micros; System.nanoTime() < end; ) Thread.onSpinWait(); }
}
