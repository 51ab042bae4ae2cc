"""A Java caller's thread is interrupted in TarnClient.await on a sequence's write. It is told OUTCOME_UNKNOWN at once, and the write then lands on top of a newer, saved one.

The caller is in west, whose link to the leader in east stalls for 1.5 s. MODES names the kinds of call. CONTROL=1 doesn't interrupt."""
import sys
sys.path.insert(0, "journal/trials/bugs")
from clocks_kit import *
from program import command

SOURCE = r'''
void run() throws Exception {
    ExecutorService pool = Executors.newSingleThreadExecutor();
    for (String line; (line = IO.readln()) != null; ) {
        String key = line, mode = key.split("-")[0];
        TarnClient client = connect("west");
        RawDataset data = client.raw("d");
        WriteSequence seq = data.sequence();
        data.put(bytes("warm"), bytes("up"));
        await(seq.writeAsync(d -> List.of(Write.put(bytes("warm2"), bytes("up"))))).requireSaved();
        System.out.println("ready");
        IO.readln();
        List<Write> old = List.of(Write.put(bytes(key), bytes("old")));
        long t = System.nanoTime();
        Future<?> call = pool.submit(() -> {
            Object told;
            try {
                told = switch (mode) {
                    case "plain" -> await(data.writeAsync(old)).outcome();
                    case "sequence" -> await(seq.writeAsync(d -> old)).outcome();
                    case "allOf" -> { await(CompletableFuture.allOf(data.writeAsync(old))); yield "done"; }
                    case "close" -> { var w = data.writeAsync(old); sleep(100); client.close(); yield w.getNow(null); }
                    case "seqclose" -> { var w = seq.writeAsync(d -> old); sleep(100); seq.close(); yield w.getNow(null); }
                    case "sharedclose" -> { var w = seq.writeAsync(d -> old); data.writeAsync(old); sleep(100); seq.close(); client.close(); yield w.getNow(null); }
                    case "callback" -> {
                        var first = data.writeAsync(old);
                        sleep(100);
                        var w = data.writeAsync(old);
                        first.thenRun(client::close).join();
                        yield w.getNow(null);
                    }
                    default -> throw new IllegalArgumentException(mode);
                };
            } catch (RuntimeException e) {
                told = e instanceof TarnException known ? known.code() : e;
            }
            System.out.println(told + " after " + (System.nanoTime() - t) / 1_000_000 + " ms");
        });
        try {
            call.get(CONTROL ? 30_000 : 400, TimeUnit.MILLISECONDS);
        } catch (TimeoutException e) {
            call.cancel(true);
        }
    }
}
'''
with wide() as c:
    import redis
    c.tarn("dataset", "create", "d", "--bytes", "--partitions", 1, "--home", "east").check_returncode()
    flowing, net, port = threading.Event(), c.args.net, c.nodes["east-log-1"]["port"]
    flowing.set()
    relay((f"{net}.9.1", port), (f"{net}.0.1", port), flowing)
    (c.dir / "hosts-far").write_text((c.dir / "hosts-anywhere").read_text().replace(f"{net}.0.1 east-log-1", f"{net}.9.1 east-log-1"))
    east = redis.Redis(f"{net}.0.1", c.nodes["east-gateway-1"]["port"] + 1, socket_timeout=40)
    east.set("d:warm", "up")
    java = subprocess.Popen(command(SOURCE, c.dir, c.dir, jvm=[f"-Djdk.net.hosts.file={c.dir}/hosts-far"]), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    try:
        keys = [f"{mode}-{i}" for i, mode in enumerate(os.environ.get("MODES", "plain sequence allOf sequence allOf").split())]
        for key in keys:
            print(key, file=java.stdin, flush=True)
            assert java.stdout.readline() == "ready\n"
            flowing.clear()
            threading.Timer(1.5, flowing.set).start()
            print("go", file=java.stdin, flush=True)
            print(key, "ended with", java.stdout.readline().strip(), "and then the new one was saved:", east.set(f"d:{key}", "new"), end="; ")
            time.sleep(3)
            print("read", east.get(f"d:{key}"), flush=True)
        read = dict(zip(keys, east.mget([f"d:{key}" for key in keys])))
    finally:
        java.kill()
undone = [key for key in keys if read[key] == b"old"]
print(f"BUG: saved writes were undone: {undone}" if undone else f"ok: {read}")
sys.exit(bool(undone))
