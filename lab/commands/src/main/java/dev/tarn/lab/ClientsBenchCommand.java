package dev.tarn.lab;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tarn.bench.clients.ClientsBench;
import dev.tarn.bench.peers.Cores;
import dev.tarn.cli.Output;
import dev.tarn.cli.Subcommand;
import dev.tarn.local.Layout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "clients",
        description = "Measure many Java clients under overload and faults, and what one client costs.")
final class ClientsBenchCommand extends Subcommand {
    private static final int SERVERS = 3;

    @Parameters(
            paramLabel = "PART",
            description = "overload, faults, restarts, blackout, uneven, cost or fleet. Default: all.")
    private Set<ClientsBench.Part> parts = EnumSet.allOf(ClientsBench.Part.class);

    @Option(names = "--clients", paramLabel = "N", split = ",", description = "For the overload. Default: 100,1000.")
    private List<Integer> clients = List.of(100, 1000);

    @Option(
            names = "--server-cores",
            paramLabel = "N",
            description = "The three measured servers share so many. Default: 3.")
    private int serverCores = SERVERS;

    @Option(names = "--regions", paramLabel = "N", description = "1 or 3. Default: 3.")
    private int regions = 3;

    @Option(
            names = "--peak",
            paramLabel = "N",
            description = "The peak in reads a second, so that runs compare. Default: it is searched for.")
    private int peak;

    @Override
    protected void run() throws IOException {
        if (serverCores < 1
                || serverCores > Math.min(SERVERS, Cores.allowed().size() - 1)
                || Collections.min(clients) < 1) {
            throw wrongUsage(
                    "--server-cores must be from 1 to 3 and leave a core free, and --clients must be at least 1");
        }
        Path dir = Files.createTempDirectory("tarn-bench-clients");
        List<String> lines = new ArrayList<>();
        try {
            ClientsBench.run(
                    dir,
                    Layout.onFreePorts(regions, SERVERS),
                    new ClientsBench.Plan(parts, clients, serverCores, Math.max(0, peak)),
                    line -> {
                        note(line);
                        lines.add(line);
                    });
        } catch (GeneralSecurityException e) {
            throw new IOException("Can't make the certificates", e);
        } finally {
            MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
        }
        print(Output.of(Map.of("results", lines)), String.join("\n", lines));
    }
}
