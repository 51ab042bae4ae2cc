import dev.tarn.bench.*;
import dev.tarn.protocol.config.*;
import java.nio.file.Path;
import java.util.List;

/** Pushes 1.5 GB to a streamed dataset for each line of input. */
public class Push {
    public static void main(String[] args) throws Exception {
        Workload data = Workload.of("keys = 100000\nvalue_bytes = 15000\nbatch_keys = 1\nreads_per_second = 1\nseconds = 10");
        TarnTarget target = new TarnTarget(ClusterFile.read(Path.of(args[0].substring(8))), "east", "d", 1, List.of());
        target.create(12);
        target.write("k".getBytes(), "v".getBytes()).join();
        System.out.println("made");
        for (long tag = 1; IO.readln() != null; tag++) {
            target.push(new Corpus(data), tag);
            System.out.println("served");
        }
    }
}
