package dev.tarn.cli.node;

import com.google.common.base.Strings;
import java.io.IOException;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.slf4j.LoggerFactory;

/** Tells systemd when a unit of Type=notify is ready, so that `systemctl restart` returns only then. */
final class Systemd {
    private static final Duration POLL = Duration.ofMillis(200);
    private static final Duration RETRY = Duration.ofMinutes(1);

    private Systemd() {}

    /** Blocks until it has done so. Outside such a unit it returns at once. */
    static void announce(BooleanSupplier ready) throws InterruptedException {
        if (Strings.isNullOrEmpty(System.getenv("NOTIFY_SOCKET"))) {
            return;
        }
        while (!ready.getAsBoolean()) {
            Thread.sleep(POLL);
        }
        while (!sendReady()) {
            Thread.sleep(RETRY);
        }
    }

    /** The JDK has no datagram sockets of the Unix domain. */
    private static boolean sendReady() throws InterruptedException {
        String problem;
        try {
            int status = new ProcessBuilder("systemd-notify", "--ready")
                    .inheritIO()
                    .start()
                    .waitFor();
            if (status == 0) {
                return true;
            }
            problem = "systemd-notify exited with " + status;
        } catch (IOException e) {
            problem = e.toString();
        }
        LoggerFactory.getLogger(Systemd.class).warn("The node is ready, but can't tell systemd: {}", problem);
        return false;
    }
}
