package dev.tarn.bench.push;

import static dev.tarn.client.TarnClient.await;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.base.Stopwatch;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Futures;
import dev.tarn.log.BareProducer;
import dev.tarn.log.KafkaLogAdmin;
import dev.tarn.log.Topic;
import dev.tarn.protocol.batch.BlockBuilder;
import dev.tarn.protocol.config.ClusterConfig;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;

/** The steps that no push can avoid, each done alone and as plainly as it can be. */
final class Floors {
    private final byte[] block = new byte[BlockBuilder.TARGET_BYTES];
    private final long blocks;

    Floors(long bytes) {
        ThreadLocalRandom.current().nextBytes(block);
        blocks = Math.ceilDiv(bytes, block.length);
    }

    /** Sends the bytes in large records to a topic like a push's, which nobody reads. Its creation isn't timed. */
    Duration produce(ClusterConfig cluster, int partitions) {
        Topic topic = Topic.batch(
                ThreadLocalRandom.current().nextLong(),
                ThreadLocalRandom.current().nextLong());
        try (KafkaLogAdmin admin = new KafkaLogAdmin(cluster);
                BareProducer producer = new BareProducer(cluster, topic)) {
            await(admin.create(topic, partitions));
            producer.send(block, partitions, partitions);
            Stopwatch watch = Stopwatch.createStarted();
            producer.send(block, partitions, blocks);
            Duration took = watch.elapsed();
            await(admin.delete(topic));
            return took;
        }
    }

    /** Writes each copy to a file of its own, all at once, and syncs it. */
    Duration write(Path dir, int copies) throws IOException {
        Files.createDirectory(dir);
        try (ExecutorService threads = Executors.newFixedThreadPool(copies)) {
            Stopwatch watch = Stopwatch.createStarted();
            List<Future<?>> writes = new ArrayList<>();
            for (int copy = 0; copy < copies; copy++) {
                Path file = dir.resolve("copy-" + copy);
                writes.add(threads.submit(() -> writeCopy(file)));
            }
            writes.forEach(Futures::getUnchecked);
            return watch.elapsed();
        } finally {
            MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private Path writeCopy(Path file) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocateDirect(block.length).put(block);
        try (FileChannel channel = FileChannel.open(file, CREATE_NEW, WRITE)) {
            for (long i = 0; i < blocks; i++) {
                for (buffer.clear(); buffer.hasRemaining(); ) {
                    channel.write(buffer);
                }
            }
            channel.force(true);
        }
        return file;
    }
}
