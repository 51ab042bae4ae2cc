package dev.tarn.lab;

import static java.util.stream.Collectors.joining;

import dev.tarn.bench.peers.ValkeyProgram;
import dev.tarn.bench.push.PushSpeed;
import dev.tarn.cli.Output;
import dev.tarn.cli.Subcommand;
import dev.tarn.local.Layout;
import dev.tarn.protocol.Limits;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "push-speed",
        description = "Time pushes beside a bare Kafka producer, a plain write of all copies, and Valkey. Linux only.")
final class PushSpeedCommand extends Subcommand {
    private static final int SERVERS_PER_REGION = 3;

    @Option(names = "--value-bytes", paramLabel = "N", split = ",", description = "Default: 256,1024,15000.")
    private List<Integer> sizes = List.of(256, 1024, 15_000);

    @Option(names = "--mib", paramLabel = "N", description = "A push's size; 12 copies are written. Default: 1024.")
    private int mebibytes = 1024;

    @Option(names = "--valkey", paramLabel = "FILE", description = "valkey-server. Default: as for `bench peers`.")
    private @Nullable Path valkey;

    @Override
    protected void run() throws IOException, InterruptedException {
        if (mebibytes < 1 || mebibytes >= 1 << 15 || sizes.stream().anyMatch(n -> n < 16 || n > Limits.VALUE_BYTES)) {
            throw wrongUsage("--mib must be from 1 to 32767, and --value-bytes from 16 to " + Limits.VALUE_BYTES);
        }
        Path server = valkey == null ? ValkeyProgram.find() : valkey.toAbsolutePath();
        PushSpeed speed = new PushSpeed(
                BenchCommand.throwawayCluster(Layout.onFreePorts(SERVERS_PER_REGION), false), server, this::note);
        long bytes = (long) mebibytes << 20;
        speed.warmUp(bytes);
        List<PushSpeed.Result> results = new ArrayList<>();
        for (int size : sizes) {
            results.add(speed.measure(size, bytes));
        }
        print(
                Output.of(Map.of("pushes", results)),
                results.stream().map(PushSpeed.Result::line).collect(joining("\n", PushSpeed.Result.HEADING, "")));
    }
}
