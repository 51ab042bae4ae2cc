"""While a dataset grows, `EmbeddedReader.holds` is false for keys that the reader holds and serves (promise 144). CONTROL=1 leaves the growth out."""
from readers_kit import check

check(r'''
void run() throws Exception {
    create(NAME, "{'name':'n','type':'long','default':0}", "--partitions", 2);
    tarn("push", NAME, rows("rows", 1000, i -> "'n':1"));
    TarnClient client = connect("east");
    EmbeddedReader reader = open(client, NAME);
    CompletableFuture<?> growth = CompletableFuture.runAsync(() -> { if (CONTROL) sleep(8000); else tarn("dataset", "grow", NAME, "--partitions", 8); sleep(3000); });
    long fewest = 1000, wrongMs = 0, before = System.currentTimeMillis();
    while (!growth.isDone()) {
        long held = keys(1000).stream().filter(key -> reader.holds(bytes(key))).count(), now = System.currentTimeMillis();
        if (!reader.status().ready()) end(2, "the reader wasn't ready");
        if (reader.records().getAll(keys(1000)).values().contains(null)) end(2, "a key was absent");
        fewest = Math.min(fewest, held);
        wrongMs += held < 1000 ? now - before : 0;
        before = now;
        sleep(50);
    }
    growth.join();
    end(fewest < 1000 ? 1 : 0, "a ready reader of all partitions said that it held as few as " + fewest + " of 1000 keys, and was wrong for " + wrongMs + " ms. " + reader.status());
}
''')
