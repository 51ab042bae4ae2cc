package dev.tarn.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Strings;
import dev.tarn.client.TarnClient;
import dev.tarn.local.LocalCluster;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.ClusterFile;
import dev.tarn.protocol.runtime.NativeLibraries;
import dev.tarn.records.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.apache.commons.io.output.CloseShieldWriter;
import org.apache.commons.io.output.WriterOutputStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** What every command needs: the cluster, the caller's region, and a way to print. To fail, throw a TarnException. */
public abstract class Subcommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    private @Nullable ClusterConfig cluster;
    private int exitCode = ExitCode.OK;

    protected abstract void run() throws Exception;

    /** Where native libraries may be unpacked if the temporary folder is unusable. */
    protected String[] ownFolders() {
        return new String[0];
    }

    @Override
    public final Integer call() throws Exception {
        // Brotli's library takes its folder from nowhere else.
        System.setProperty("java.io.tmpdir", NativeLibraries.load(ownFolders()).toString());
        run();
        return exitCode;
    }

    protected final ClusterConfig cluster() {
        if (cluster == null) {
            ClusterConfig read = ClusterFile.read(clusterFile());
            String user = options().user;
            cluster = user == null ? read : read.asUser(user);
        }
        return cluster;
    }

    protected final Path clusterFile() {
        return namedClusterFile().orElseGet(Subcommand::localClusterFile);
    }

    /** The file that --cluster or TARN_CLUSTER names. */
    protected final Optional<Path> namedClusterFile() {
        return Optional.ofNullable(options().clusterFile)
                .or(() -> Optional.ofNullable(Strings.emptyToNull(System.getenv("TARN_CLUSTER")))
                        .map(Path::of));
    }

    protected final String region() {
        String region = options().region;
        return region == null ? cluster().regions().getFirst() : knownRegion(region);
    }

    protected final boolean regionGiven() {
        return options().region != null;
    }

    protected final String knownRegion(String region) {
        if (!cluster().regions().contains(region)) {
            throw wrongUsage("The cluster has no region named " + region + "; its regions are "
                    + String.join(", ", cluster().regions()));
        }
        return region;
    }

    protected final TarnClient connect() {
        return TarnClient.connectWithoutPractice(cluster(), region());
    }

    protected final boolean json() {
        return options().json;
    }

    /** The command's result: the document with --json, else the text. Call it once. */
    protected final void print(JsonNode document, Object text) {
        print(String.valueOf(json() ? document : text));
    }

    /** A result that is JSON with or without --json. Throws if it can't be written. */
    protected final void print(String document) {
        spec.commandLine().getOut().println(document);
        Output.requireWritten(spec.commandLine().getOut());
    }

    /** Prints a line of JSON as it is made, since that may be far larger than its source. Throws if it can't be written. */
    protected final void print(Json.Content document) throws IOException {
        Json.write(
                document,
                WriterOutputStream.builder()
                        .setWriter(CloseShieldWriter.wrap(spec.commandLine().getOut()))
                        .setCharset(UTF_8)
                        .get());
        print("");
    }

    /** Progress and remarks, on standard error. */
    protected final void note(String message) {
        spec.commandLine().getErr().println(message);
    }

    /** Exits with 1 once the command returns: for a failure that the printed result already describes. */
    protected final void markFailed() {
        exitCode = ExitCode.SOFTWARE;
    }

    /** Throw it to exit with 2. */
    protected final ParameterException wrongUsage(String message) {
        return new ParameterException(spec.commandLine(), message);
    }

    /** Builds a value from the command's arguments, and treats a refusal as wrong usage. */
    protected final <T> T checkUsage(Supplier<T> build) {
        try {
            return build.get();
        } catch (TarnException e) {
            throw wrongUsage(e.getMessage());
        }
    }

    private Tarn options() {
        return (Tarn) spec.root().userObject();
    }

    private static Path localClusterFile() {
        if (!LocalCluster.existsIn(LocalCluster.defaultDir())) {
            throw new TarnException(
                    ErrorCode.NOT_FOUND,
                    "There is no cluster to use. Start one with `tarn local up`, "
                            + "or name its file with --cluster or TARN_CLUSTER");
        }
        return LocalCluster.defaultDir().resolve(LocalCluster.FILE_NAME);
    }
}
