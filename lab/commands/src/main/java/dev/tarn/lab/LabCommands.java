package dev.tarn.lab;

import dev.tarn.cli.Lab;
import java.util.List;

/** What the lab adds to the command line. The launcher names these commands too, to put the lab on their class path. */
public final class LabCommands implements Lab {
    @Override
    public List<Class<?>> commands() {
        return List.of(BenchCommand.class, ChaosCommand.class, HistoryCommand.class);
    }
}
