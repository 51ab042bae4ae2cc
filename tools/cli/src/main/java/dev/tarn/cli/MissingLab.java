package dev.tarn.cli;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Unmatched;

/** Stands in for the lab's commands in the release, and says where they are. */
final class MissingLab implements Lab {
    private static final String NEEDS_LAB = "Needs the archive tarn-lab-VERSION.tar.gz.";

    @Override
    public List<Class<?>> commands() {
        return List.of(Bench.class, Chaos.class, History.class);
    }

    @Command(name = "bench", description = NEEDS_LAB)
    static final class Bench extends StandIn {}

    @Command(name = "chaos", description = NEEDS_LAB)
    static final class Chaos extends StandIn {}

    @Command(name = "history", description = NEEDS_LAB)
    static final class History extends StandIn {}

    abstract static class StandIn extends Subcommand {
        @Unmatched
        List<String> ignored = new ArrayList<>();

        @Override
        protected void run() {
            throw new TarnException(
                    ErrorCode.NOT_FOUND,
                    "bench, chaos and history are not in this archive. Unpack tarn-lab-" + Tarn.release()
                            + ".tar.gz and run the tarn in it, or use a checkout");
        }
    }
}
