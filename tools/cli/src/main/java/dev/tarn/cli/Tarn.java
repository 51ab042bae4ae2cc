package dev.tarn.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import dev.tarn.cli.cluster.ClusterCommand;
import dev.tarn.cli.cluster.LocalCommand;
import dev.tarn.cli.cluster.RegionCommand;
import dev.tarn.cli.cluster.SecurityCommand;
import dev.tarn.cli.cluster.StatusCommand;
import dev.tarn.cli.cluster.TargetsCommand;
import dev.tarn.cli.dataset.DatasetCommand;
import dev.tarn.cli.dataset.GroupCommand;
import dev.tarn.cli.dataset.RollbackCommand;
import dev.tarn.cli.dataset.SizeCommand;
import dev.tarn.cli.dataset.VerifyCommand;
import dev.tarn.cli.dataset.VersionsCommand;
import dev.tarn.cli.demo.DemoCommand;
import dev.tarn.cli.erase.EraseCommand;
import dev.tarn.cli.export.ExportCommand;
import dev.tarn.cli.node.NodeCommand;
import dev.tarn.cli.push.CutCommand;
import dev.tarn.cli.push.PushCommand;
import dev.tarn.cli.push.RunningPushCommand;
import dev.tarn.cli.read.ChangesCommand;
import dev.tarn.cli.read.ExplainCommand;
import dev.tarn.cli.read.GetCommand;
import dev.tarn.cli.read.ListCommand;
import dev.tarn.cli.restore.RestoreCommand;
import dev.tarn.cli.write.FeedsCommand;
import dev.tarn.cli.write.IngestCommand;
import dev.tarn.cli.write.WriteCommand;
import dev.tarn.protocol.TarnException;
import dev.tarn.server.Scheduling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.ServiceLoader;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExecutionException;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.RunLast;
import picocli.CommandLine.ScopeType;

/** The root of the command line, and the options that every command takes. */
@Command(
        name = "tarn",
        description = "A serving store for machine-generated data.",
        versionProvider = Tarn.Release.class,
        synopsisSubcommandLabel = "COMMAND")
public final class Tarn {
    private static final List<Class<?>> COMMANDS = List.of(
            DemoCommand.class,
            TestCommand.class,
            LocalCommand.class,
            DatasetCommand.class,
            GetCommand.class,
            ListCommand.class,
            ChangesCommand.class,
            ExplainCommand.class,
            FeedsCommand.class,
            SizeCommand.class,
            CutCommand.class,
            PushCommand.class,
            RestoreCommand.class,
            WriteCommand.class,
            IngestCommand.class,
            ExportCommand.class,
            EraseCommand.class,
            GroupCommand.class,
            StatusCommand.class,
            VersionsCommand.class,
            RollbackCommand.class,
            RunningPushCommand.Activate.class,
            RunningPushCommand.Abort.class,
            VerifyCommand.class,
            TargetsCommand.class,
            RegionCommand.class,
            ClusterCommand.class,
            SecurityCommand.class,
            NodeCommand.Log.class,
            NodeCommand.Controller.class,
            NodeCommand.Server.class,
            NodeCommand.Gateway.class,
            HelpCommand.class);

    @Option(
            names = "--cluster",
            paramLabel = "FILE",
            scope = ScopeType.INHERIT,
            description = "The cluster file. Default: TARN_CLUSTER, else the local cluster's.")
    @Nullable
    Path clusterFile;

    @Option(
            names = "--region",
            paramLabel = "REGION",
            scope = ScopeType.INHERIT,
            description = "The caller's region. Default: the first in the cluster file.")
    @Nullable
    String region;

    @Option(
            names = "--user",
            paramLabel = "USER",
            scope = ScopeType.INHERIT,
            description = "Whose certificate to use on a secure cluster. Default: TARN_USER, else admin.")
    @Nullable
    String user;

    @Option(names = "--json", scope = ScopeType.INHERIT, description = "Print one JSON document.")
    boolean json;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    boolean help;

    @Option(names = "--version", versionHelp = true, description = "Show Tarn's version.")
    boolean version;

    static final class Release implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"tarn " + release()};
        }
    }

    /** This release's number. */
    public static String release() {
        try {
            return Resources.toString(Resources.getResource(Tarn.class, "version.txt"), UTF_8)
                    .strip();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static void main(String[] args) {
        Scheduling.rankByName();
        // Reading every command's options takes a tenth of a server's start.
        boolean server = args.length > 0 && args[0].equals("server");
        System.exit(commandLine(server ? List.of(NodeCommand.Server.class) : COMMANDS)
                .execute(args));
    }

    public static CommandLine commandLine() {
        return commandLine(COMMANDS);
    }

    /** No command succeeds with its output lost, whatever printed that. */
    private static int execute(ParseResult parsed) {
        int exitCode = new RunLast().execute(parsed);
        CommandLine command = parsed.asCommandLineList().getLast();
        try {
            if (exitCode == ExitCode.OK) {
                Output.requireWritten(command.getOut());
            }
            return exitCode;
        } catch (TarnException e) {
            throw new ExecutionException(command, String.valueOf(e.getMessage()), e);
        }
    }

    private static CommandLine commandLine(List<Class<?>> commands) {
        Tarn tarn = new Tarn();
        Failures failures = new Failures(tarn);
        CommandLine commandLine = new CommandLine(tarn);
        commands.forEach(commandLine::addSubcommand);
        ServiceLoader.load(Lab.class)
                .findFirst()
                .orElseGet(MissingLab::new)
                .commands()
                .forEach(commandLine::addSubcommand);
        // These settings reach only the commands that have been added.
        commandLine
                .setCaseInsensitiveEnumValuesAllowed(true)
                // A key may start with '@'.
                .setExpandAtFiles(false)
                .registerConverter(Duration.class, new DurationConverter())
                .setUsageHelpAutoWidth(true)
                .setExecutionStrategy(Tarn::execute)
                .setParameterExceptionHandler(failures)
                .setExecutionExceptionHandler(failures);
        commandLine.setOut(Output.utf8(System.out));
        return commandLine;
    }
}
