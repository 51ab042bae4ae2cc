package dev.tarn.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.SecurityConfig;
import dev.tarn.security.Keyring;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import javax.net.ssl.HttpsURLConnection;
import org.jspecify.annotations.Nullable;

/** One node of a local cluster, and its process, which this or an earlier command may have started. */
public final class LocalNode {
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(30);
    private static final int PROBE_TIMEOUT_MS = 1000;
    private static final int LOG_TAIL_BYTES = 16 << 10;

    private final NodeConfig config;
    private final @Nullable SecurityConfig security;
    private final Path logFile;
    private final Path pidFile;
    private final List<String> clusterOption;

    private volatile @Nullable Process child;
    private volatile @Nullable NodeOptions options;

    LocalNode(NodeConfig config, @Nullable SecurityConfig security, Path clusterFile) {
        this.config = config;
        this.security = security;
        this.logFile = clusterFile.resolveSibling("logs").resolve(config.name() + ".log");
        this.pidFile = clusterFile.resolveSibling("pids").resolve(config.name() + ".pid");
        this.clusterOption = List.of("--cluster", clusterFile.toString());
    }

    public NodeConfig config() {
        return config;
    }

    public String name() {
        return config.name();
    }

    /** Of its URLs. */
    public String scheme() {
        return security == null ? "http://" : "https://";
    }

    public Path logFile() {
        return logFile;
    }

    /** Applies from the next start by this object, and gives the node a process of its own. */
    public void setOptions(NodeOptions options) {
        this.options = options;
    }

    boolean hasOptions() {
        return options != null;
    }

    /** Empty while the node is down. Another program that has been given its old pid doesn't count. */
    public Optional<ProcessHandle> process() {
        Process started = child;
        if (started != null && started.isAlive()) {
            return Optional.of(started.toHandle());
        }
        try {
            return ProcessHandle.of(Long.parseLong(Files.readString(pidFile).strip()))
                    .filter(this::runsThisNode);
        } catch (IOException | NumberFormatException e) {
            return Optional.empty();
        }
    }

    /** A paused node is up too. */
    public boolean isUp() {
        return process().isPresent();
    }

    public boolean isReady() {
        return isUp() && fetch("/ready?ignore=drain").isPresent();
    }

    /** In Prometheus's text format; empty if the node doesn't answer. */
    public Optional<String> metrics() {
        return isUp() ? fetch("/metrics") : Optional.empty();
    }

    /** As {@code kill -9}. Returns once the process is gone, with any servers that {@linkplain Processes share} it. */
    public void kill() {
        process().ifPresent(ProcessHandle::destroyForcibly);
        if (!Poll.until(EXIT_TIMEOUT, () -> !isUp())) {
            throw new TarnException(ErrorCode.UNAVAILABLE, name() + " is still there after kill -9");
        }
    }

    /** Freezes the process, as a long garbage collection would. */
    public void pause() {
        signal("STOP");
    }

    public void resume() {
        signal("CONT");
    }

    void askToStop() {
        process().ifPresent(ProcessHandle::destroy);
        // A paused process acts on the request only once it runs.
        resume();
    }

    /** Starts a process for this node and the others, which all write to this one's log. */
    void launch(Launcher launcher, List<LocalNode> others) {
        try {
            Files.createDirectories(logFile.getParent());
            Files.createDirectories(pidFile.getParent());
            List<String> arguments = new ArrayList<>(List.of(config.role().toString(), name()));
            others.forEach(other -> arguments.add(other.name()));
            arguments.addAll(clusterOption);
            Process started = launcher.launch(
                    arguments, 1 + others.size(), Objects.requireNonNullElse(options, NodeOptions.DEFAULT), logFile);
            runsIn(started);
            for (LocalNode other : others) {
                other.runsIn(started);
                Files.writeString(
                        other.logFile,
                        "It shares a process, whose log is " + logFile + "\n",
                        StandardOpenOption.CREATE,
                        StandardOpenOption.APPEND);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("Can't start " + name(), e);
        }
    }

    private void runsIn(Process started) throws IOException {
        child = started;
        Files.writeString(pidFile, started.pid() + "\n");
    }

    /** The last line that it logged, stack frames aside. A node that fails to start ends with the cause. */
    String lastWords() {
        try (InputStream log = Files.newInputStream(logFile)) {
            log.skipNBytes(Math.max(0, Files.size(logFile) - LOG_TAIL_BYTES));
            return Lists.reverse(new String(log.readAllBytes(), UTF_8).lines().toList()).stream()
                    .filter(line -> !line.isBlank() && !line.startsWith("\t"))
                    .findFirst()
                    .orElse("it logged nothing");
        } catch (IOException e) {
            return "its log can't be read";
        }
    }

    private boolean runsThisNode(ProcessHandle process) {
        List<String> actual = Arrays.asList(process.info().arguments().orElse(new String[0]));
        int role = actual.lastIndexOf(config.role().toString());
        int end = actual.size() - clusterOption.size();
        return role >= 0
                && role < end
                && actual.subList(role, end).contains(name())
                && actual.subList(end, actual.size()).equals(clusterOption);
    }

    private void signal(String signal) {
        process().ifPresent(process -> {
            try {
                new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid())
                        .start()
                        .onExit()
                        .join();
            } catch (IOException e) {
                throw new UncheckedIOException("Can't signal " + name(), e);
            }
        });
    }

    private Optional<String> fetch(String path) {
        // A certificate names the host.
        URI uri = URI.create(
                scheme() + (security == null ? config.listen() : config.host()) + ":" + config.metricsPort() + path);
        try {
            HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
            if (security != null && connection instanceof HttpsURLConnection https) {
                https.setSSLSocketFactory(Keyring.of(security).keys().context().getSocketFactory());
            }
            connection.setConnectTimeout(PROBE_TIMEOUT_MS);
            connection.setReadTimeout(PROBE_TIMEOUT_MS);
            try (InputStream body = connection.getInputStream()) {
                return Optional.of(new String(body.readAllBytes(), UTF_8));
            } finally {
                connection.disconnect();
            }
        } catch (IOException e) {
            return Optional.empty();
        }
    }
}
