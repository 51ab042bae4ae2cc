package dev.tarn.testing;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ObjectArrays;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tarn.client.TarnClient;
import dev.tarn.local.Layout;
import dev.tarn.local.LocalCluster;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A three-region cluster of real processes, for {@code *IT} classes. Its logs stay in the module's target/clusters. */
public final class TestCluster implements AutoCloseable {
    private static @Nullable TestCluster shared;

    private final Path dir;
    private final LocalCluster local;

    private TestCluster(Path dir) {
        this.dir = dir;
        this.local = LocalCluster.open(dir);
        local.tieToThisProcess();
    }

    /**
     * The one cluster of this JVM, with every node up. Don't close it. Its datasets are deleted after each test class.
     * A test may stop nodes, as the next call starts them again.
     */
    public static synchronized TestCluster shared() {
        if (shared == null) {
            shared = create(Layout.DEFAULT_SERVERS);
            Runtime.getRuntime().addShutdownHook(new Thread(shared::close));
        }
        shared.local.up();
        return shared;
    }

    static synchronized void emptyShared() {
        if (shared == null) {
            return;
        }
        ClusterConfig config = shared().config();
        try (TarnClient client = TarnClient.connect(config, config.regions().get(0))) {
            for (String dataset : client.admin().state().getDatasetsMap().keySet()) {
                TarnClient.await(client.admin().deleteDataset(dataset));
            }
        }
    }

    /** A cluster of the caller's own, with nothing started yet. */
    public static TestCluster create(int serversPerRegion) {
        return create(serversPerRegion, UnaryOperator.identity());
    }

    /** As {@link #create(int)}, with certificates and the user admin. */
    public static TestCluster createSecure(int serversPerRegion) {
        TestCluster plain = create(serversPerRegion);
        plain.tarn("security", "init");
        return plain.reopen();
    }

    /** The same cluster, after its file has changed. */
    public TestCluster reopen() {
        return new TestCluster(dir);
    }

    /** As {@link #create(int)}, with a chance to change the cluster file. */
    public static TestCluster create(int serversPerRegion, UnaryOperator<ClusterConfig> adjust) {
        try {
            Path parent = Files.createDirectories(Path.of("target", "clusters").toAbsolutePath());
            Path dir = Files.createTempDirectory(parent, "cluster");
            LocalCluster.create(dir, Layout.onFreePorts(serversPerRegion), adjust);
            return new TestCluster(dir);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public LocalCluster local() {
        return local;
    }

    public ClusterConfig config() {
        return local.config();
    }

    public Path file() {
        return local.file();
    }

    /** Such as {@code http://127.0.0.1:24012}. */
    public URI gateway(String region) {
        NodeConfig gateway = config().nodes(Role.GATEWAY, region).get(0);
        return URI.create(local.node(gateway.name()).scheme() + gateway.address());
    }

    /** Runs {@code tarn ARGS --json}, which must succeed, and returns its document. */
    public JsonNode tarn(String... args) {
        CommandResult result = run(ObjectArrays.concat("--json", args));
        if (result.exitCode() != 0) {
            throw new AssertionError("tarn " + String.join(" ", args) + " failed: " + result);
        }
        return result.json();
    }

    /** Runs {@code tarn ARGS}, however it ends. */
    public CommandResult run(String... args) {
        return runWithInput("", args);
    }

    public CommandResult runWithInput(String input, String... args) {
        return CommandRunner.run(command(args), input);
    }

    /** {@code tarn ARGS} on this cluster, not yet started. */
    public ProcessBuilder command(String... args) {
        ProcessBuilder command = CommandRunner.tarn(args);
        command.environment().put("TARN_CLUSTER", file().toString());
        command.environment()
                .put(
                        LocalCluster.OWNER_VARIABLE,
                        String.valueOf(ProcessHandle.current().pid()));
        return command;
    }

    @Override
    public void close() {
        local.kill(local.nodes());
        Path data = dir.resolve("data");
        try {
            if (Files.exists(data)) {
                MoreFiles.deleteRecursively(data, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
