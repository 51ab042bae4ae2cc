package dev.tarn.spark.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.apache.commons.io.FileUtils;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.streaming.StreamingQueryException;
import org.apache.spark.sql.streaming.Trigger;

/** For Spark's sink. Each run has one new file, and ends with all files' rows sent. */
final class QuerySource implements Source {
    private final Site site;
    private final Random random;
    private final int firstKey;
    private final SparkSession spark;
    private final List<List<String>> files = new ArrayList<>();
    private int checkpoints;
    /** The present checkpoint reads the files from this one on. */
    private int first;
    /** The first file that the last restore or loss may have taken. */
    private int firstLacking;

    QuerySource(Site site, Random random, int firstKey, SparkSession spark) {
        this.site = site;
        this.random = random;
        this.firstKey = firstKey;
        this.spark = spark;
    }

    /** The driver fails as it marks its batch saved. */
    @Override
    public void crash() throws Exception {
        produce();
        long batch = LongStream.iterate(0, next -> next + 1)
                .filter(next -> !Files.exists(folder("checkpoint").resolve("offsets/" + next)))
                .findFirst()
                .orElseThrow();
        Path blocked = Files.createDirectories(folder("checkpoint").resolve("tarn-1/." + batch + "-saved.crc/blocked"));
        assertThatThrownBy(this::run).hasMessageContaining(batch + "-saved");
        FileUtils.deleteDirectory(blocked.getParent().toFile());
        Files.deleteIfExists(folder("checkpoint").resolve("tarn-1/" + batch + "-saved"));
    }

    @Override
    public boolean catchUp() throws Exception {
        produce();
        try {
            run();
        } catch (StreamingQueryException refusal) {
            if (refusal.getMessage().contains("`tarn restore`")) {
                return false;
            }
            assertThat(refusal).hasMessageContaining("tart a new checkpoint at the first rows that the dataset lacks");
            checkpoints++;
            first = firstLacking;
            run();
        }
        return true;
    }

    @Override
    public Runnable noteBackup() {
        int sent = files.size();
        return () -> firstLacking = sent;
    }

    private void produce() {
        files.add(Lists.transform(site.draw(random, firstKey, 100), Site.Event::csv));
    }

    private void run() throws Exception {
        for (int file = first; file < files.size(); file++) {
            Path path = Files.createDirectories(folder("events")).resolve(file + ".csv");
            if (!Files.exists(path)) {
                // Spark reads files in the order of their times.
                Files.setLastModifiedTime(Files.write(path, files.get(file)), FileTime.fromMillis(1_000L * (file + 1)));
            }
        }
        spark.readStream()
                .schema("id long, n long, gone boolean")
                .option("maxFilesPerTrigger", 1)
                .csv(folder("events").toString())
                .writeStream()
                .format("tarn")
                .trigger(Trigger.AvailableNow())
                .options(Map.of(
                        "cluster",
                        site.cluster.file().toString(),
                        "dataset",
                        site.name,
                        "add",
                        "n",
                        "deleteIf",
                        "gone"))
                .option("checkpointLocation", folder("checkpoint").toString())
                .start()
                .awaitTermination();
    }

    private Path folder(String kind) {
        return site.dir.resolve(kind + checkpoints);
    }
}
