"""A Java caller times a blocking put out by Future.cancel(true). The put throws OUTCOME_UNKNOWN at once, and later lands on top of a newer, saved write.

The caller is in west, whose link to the leader in east stalls for 1.5 s. CONTROL=1 waits for the put instead of interrupting it."""
from clocks_kit import *
from program import command

SOURCE = r'''
void run() throws Exception {
    RawDataset data = connect("west").raw("d");
    data.put(bytes("warm"), bytes("up"));
    ExecutorService pool = Executors.newSingleThreadExecutor();
    System.out.println("ready");
    for (String line; (line = IO.readln()) != null; ) {
        String key = line;
        Future<?> call = pool.submit(() -> {
            try {
                data.put(bytes(key), bytes("old"));
                System.out.println("SAVED");
            } catch (TarnException e) {
                System.out.println(e.code());
            }
        });
        try {
            call.get(CONTROL ? 30_000 : 300, TimeUnit.MILLISECONDS);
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
    east = redis.Redis(f"{net}.0.1", c.nodes["east-gateway-1"]["port"] + 1)
    east.set("d:warm", "up")
    java = subprocess.Popen(command(SOURCE, c.dir, c.dir, jvm=[f"-Djdk.net.hosts.file={c.dir}/hosts-far"]), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    try:
        assert java.stdout.readline() == "ready\n"
        keys = [f"k{i}" for i in range(4)]
        for key in keys:
            flowing.clear()
            threading.Timer(1.5, flowing.set).start()
            print(key, file=java.stdin, flush=True)
            print(key, "the old put ended with", java.stdout.readline().strip(), "and then the new one was saved:", east.set(f"d:{key}", "new"))
            time.sleep(3)
        time.sleep(3)
        read = east.mget([f"d:{key}" for key in keys])
    finally:
        java.kill()
print(f"BUG: {read.count(b'old')} of {len(keys)} saved writes were undone" if b"old" in read else f"ok: {read}")
sys.exit(b"old" in read)
