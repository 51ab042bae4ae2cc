import static dev.tarn.client.TarnClient.await;

import dev.tarn.client.*;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.push.*;

/** java -cp 'build/lib/*' SmallDatasets.java CLUSTER_FILE COUNT: creates, pushes, streams to and swaps datasets, ten at a time, and reads every key in every region. */
void main(String[] args) throws Exception {
    try (TarnClient client = TarnClient.connect(Path.of(args[0]), "east")) {
        List<String> names = IntStream.range(0, Integer.parseInt(args[1])).mapToObj(i -> "d" + i).toList();
        Map<String, Cut> cuts = new ConcurrentHashMap<>();
        each("create", names, d -> await(client.admin().createDataset(DatasetSpec.newBuilder().setName(d).build(), null)));
        each("push", names, d -> push(client, d, AsOf.NOW, "first"));
        each("write", names, d -> {
            cuts.put(d, await(Cut.take(client, d)));
            await(client.raw(d).writeAsync(IntStream.range(0, 500).mapToObj(i -> Write.put(("k" + i).getBytes(), ("streamed" + d + i).getBytes())).toList())).requireSaved();
        });
        each("push and swap", names, d -> push(client, d, AsOf.cut(cuts.get(d)), "second"));
        for (String region : client.cluster().regions()) {
            try (TarnClient reader = TarnClient.connect(client.cluster(), region)) {
                each("read in " + region, names, d -> {
                    var read = await(reader.raw(d).getAllAsync(IntStream.range(0, 1000).mapToObj(i -> ("k" + i).getBytes()).toList(), ReadOptions.DEFAULT));
                    for (int i = 0; i < 1000; i++) {
                        if (!new String(read.values().get(i)).equals((i < 500 ? "streamed" : "second") + d + i)) {
                            throw new AssertionError(d + " is wrong at key " + i);
                        }
                    }
                });
            }
        }
    }
}

void push(TarnClient client, String dataset, AsOf asOf, String value) {
    PushJob job = await(PushJob.begin(client, dataset, asOf, 0));
    TaskWriter task = job.newTask(1 << 20);
    IntStream.range(0, 1000).forEach(i -> task.put(("k" + i).getBytes(), (value + dataset + i).getBytes()));
    await(job.commit(List.of(await(task.finish()))));
}

void each(String what, List<String> names, Consumer<String> step) {
    long began = System.nanoTime();
    names.stream().gather(Gatherers.mapConcurrent(10, name -> { step.accept(name); return name; })).toList();
    IO.println("%s: %.0f s".formatted(what, (System.nanoTime() - began) / 1e9));
}
