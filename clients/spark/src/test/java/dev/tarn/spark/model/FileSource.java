package dev.tarn.spark.model;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.tarn.testing.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** For {@code tarn write}. */
final class FileSource implements Source {
    private final Site site;
    private final Random random;
    private final int firstKey;
    private final String feed;
    private final List<String> commands = new ArrayList<>();
    private int finished;
    /** A new run is then refused until all feeds have caught up, which a query may do only after a restore. */
    private boolean isAfterLoss;

    FileSource(Site site, Random random, int firstKey, String feed) {
        this.site = site;
        this.random = random;
        this.firstKey = firstKey;
        this.feed = feed;
    }

    @Override
    public void crash() throws Exception {
        site.kill(produce(40_000), firstKey + 1L);
    }

    @Override
    public boolean catchUp() throws IOException {
        if (!isAfterLoss) {
            produce(100);
        }
        isAfterLoss = false;
        for (; finished < commands.size(); finished++) {
            CommandResult result = site.run(commands.get(finished));
            if (!result.stderr().contains("A run that finished needs no retry") && !Source.succeeded(result)) {
                return false;
            }
        }
        return true;
    }

    /** A loss may have taken rows of the last few runs. */
    void repeatLast() {
        finished = Math.max(0, commands.size() - 3);
        isAfterLoss = true;
    }

    @Override
    public Runnable noteBackup() {
        int last = commands.size() - 1;
        return () -> {
            finished = last;
            isAfterLoss = false;
        };
    }

    private String produce(int count) throws IOException {
        Path file = site.dir.resolve(firstKey + "-" + commands.size() + ".csv");
        Files.write(
                file,
                Iterables.concat(
                        List.of("id,n,gone"), Lists.transform(site.draw(random, firstKey, count), Site.Event::csv)));
        String command =
                "write NAME --add n --delete-if gone " + file + " --feed " + feed + " --run " + commands.size();
        commands.add(command);
        return command;
    }
}
