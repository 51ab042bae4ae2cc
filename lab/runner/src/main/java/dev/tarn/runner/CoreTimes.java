package dev.tarn.runner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Tells how busy each core has been with any program, from Linux's /proc/stat. */
final class CoreTimes {
    private static final Path STAT = Path.of("/proc/stat");

    private record Ticks(long idle, long all) {}

    private final Map<Integer, Ticks> last = new HashMap<>();

    /** By core, the share of the time since the last call. Empty at the first call, and on other systems. */
    Map<Integer, Double> busyShares() throws IOException {
        Map<Integer, Double> shares = new HashMap<>();
        for (String line : Files.exists(STAT) ? Files.readAllLines(STAT) : List.<String>of()) {
            if (line.matches("cpu\\d.*")) {
                // See proc_stat(5). The core's number is followed by eight times, of which two are idle.
                long[] fields = Arrays.stream(line.substring(3).split(" ", -1))
                        .mapToLong(Long::parseLong)
                        .toArray();
                Ticks now = new Ticks(
                        fields[4] + fields[5], Arrays.stream(fields, 1, 9).sum());
                Ticks before = last.put((int) fields[0], now);
                if (before != null && now.all() > before.all()) {
                    shares.put((int) fields[0], 1 - (double) (now.idle() - before.idle()) / (now.all() - before.all()));
                }
            }
        }
        return shares;
    }
}
