"""A listener that blocks while a growth ends is then told rows that no write made (promises 2 and 41). CONTROL=1 blocks as long, without a growth."""
from readers_kit import check

check(r'''
void run() throws Exception {
    create(NAME, "{'name':'name','type':'string','default':''},{'name':'views','type':'long','default':0}", "--partitions", 2, "--retire-after", "10s");
    tarn("push", NAME, rows("rows", 200, i -> "'name':'pushed','views':1000"));
    TarnClient client = connect("east");
    EmbeddedReader reader = open(client, NAME);
    Semaphore entered = new Semaphore(0), written = new Semaphore(0), grown = new Semaphore(0);
    List<String> wrong = new CopyOnWriteArrayList<>();
    AtomicInteger swaps = new AtomicInteger(), calls = new AtomicInteger(), told = new AtomicInteger();
    reader.listen(new ChangeListener() {
        public void onSwap(long version) {
            if (swaps.getAndIncrement() == 0) { entered.release(); written.acquireUninterruptibly(); }
        }
        public void onChanges(List<Row> rows) {
            for (Row row : rows) {
                told.incrementAndGet();
                if (row.record() == null || !row.record().get("views").equals(1001L)) wrong.add(row.key() + " = " + row.record());
            }
            if (calls.getAndIncrement() == 0) { entered.release(); grown.acquireUninterruptibly(); }
        }
    });
    entered.acquire();
    client.records(NAME).write(keys(200).stream().map(key -> RecordWrite.add(key, Map.of("views", 1))).toList());
    sleep(2000);
    written.release();
    entered.acquire();
    if (!CONTROL) tarn("dataset", "grow", NAME, "--partitions", 4);
    sleep(45_000);
    grown.release();
    sleep(4000);
    if (!wrong.isEmpty()) bug("every row has had 1000 or 1001 views, but " + wrong.size() + " of " + told + " that the listener was told differ, such as " + wrong.getFirst());
    if (told.get() < 200 && swaps.get() < 2) end(2, "the listener was told only " + told + " rows");
}
''')
