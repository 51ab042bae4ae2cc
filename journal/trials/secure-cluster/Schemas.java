import dev.tarn.client.*;
import dev.tarn.protocol.config.*;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.*;

public class Schemas {
    public static void main(String[] a) throws Exception {
        TarnClient c = TarnClient.connect(ClusterFile.read(Path.of(a[0])).asUser(a[1]), "east");
        RecordDataset d = c.records("s");
        List<CompletableFuture<String>> all = new ArrayList<>();
        System.out.println("ready");
        for (Scanner in = new Scanner(System.in); in.hasNextLine(); ) {
            String line = in.nextLine(); String[] w = line.split(" ");
            long t0 = System.currentTimeMillis();
            try { switch (w[0]) {
                case "put" -> { all.add(d.writeAsync(List.of(RecordWrite.put(Long.valueOf(w[1]), Map.of(w[2], Long.valueOf(w[3]))))).thenApply(r -> line + ": " + (r.saved() ? "saved" : r.failure().getMessage()) + " after " + (System.currentTimeMillis() - t0))); System.out.println(); }
                case "join" -> { System.out.println(all.stream().map(CompletableFuture::join).toList()); all.clear(); }
                case "get" -> System.out.println(d.get(Long.valueOf(w[1])).value());
                case "schemas" -> System.out.println(c.admin().state().getDatasetsOrThrow("s").getSchemasCount());
            } } catch (RuntimeException e) { System.out.println(e); }
        }
    }
}
