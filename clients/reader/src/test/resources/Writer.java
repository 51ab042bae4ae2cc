import static dev.tarn.client.TarnClient.await;

import dev.tarn.client.ReadOptions;
import dev.tarn.client.RecordWrite;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.embedded.EmbeddedOptions;
import dev.tarn.embedded.EmbeddedReader;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.push.AsOf;
import dev.tarn.push.PushJob;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.utils.AppInfoParser;

/** An application that writes, pushes and embeds, beside its own older Kafka and Netty. */
class Writer {
    public static void main(String[] args) throws Exception {
        System.out.println("own Kafka " + AppInfoParser.getVersion());
        try (TarnClient tarn = TarnClient.connect(Path.of(args[0]), "east")) {
            var clients = new dev.tarn.log.KafkaClients(tarn.cluster());
            System.out.println("resolver " + (hasResolver(clients, "admin", "client")
                    && hasResolver(clients, "sampler", "delegate.client.client")));
            await(tarn.admin().createDataset(DatasetSpec.newBuilder().setName("blobs").setPartitions(1).build(), null));
            PushJob job = await(PushJob.begin(tarn, "blobs", AsOf.DEFAULT, 0));
            var task = job.newTask(1 << 20);
            task.put(new byte[] {1}, new byte[10]);
            task.put(new byte[] {2}, new byte[10]);
            System.out.println("pushed " + await(job.commit(List.of(await(task.finish())))).keys());

            Session session = new Session();
            RecordWrite write = RecordWrite.put(600, Map.of("age", 600, "bio", "long enough to compress ".repeat(50)));
            await(tarn.records("people").writeAsync(List.of(write), session)).requireSaved();
            var read = tarn.records("people").getAll(List.of(600), ReadOptions.in(session));
            System.out.println("read " + read.values().get(0).get("age"));

            var options = EmbeddedOptions.of("people", Path.of(args[1], "copy")).withMeters(new SimpleMeterRegistry());
            try (EmbeddedReader reader = EmbeddedReader.open(tarn, options, Duration.ofMinutes(1))) {
                read = reader.records().getAll(List.of(600), ReadOptions.in(session));
                System.out.println("embedded " + read.values().get(0).get("age"));
            }
        }
    }

    /** An admin gets its resolver in one way, and every other client as the sampler does. */
    static boolean hasResolver(Object clients, String kind, String path) throws Exception {
        var make = clients.getClass().getDeclaredMethod(kind);
        make.setAccessible(true);
        try (AutoCloseable client = (AutoCloseable) make.invoke(clients)) {
            Object part = client;
            for (String name : (path + ".connectionStates.hostResolver").split("[.]")) {
                var field = part.getClass().getDeclaredField(name);
                field.setAccessible(true);
                part = field.get(part);
            }
            return part.getClass().getSimpleName().equals("LogNodeNames");
        }
    }
}
