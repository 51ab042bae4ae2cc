"""Once updates have grown a row past 16 MiB, a projection or score of a field that was renamed and then removed finds it empty (promises 45, 74 and 2).
CONTROL=1 keeps the row at 12 MiB."""
from readers_kit import check

check(r'''
static final String LOG = "{'name':'log','type':{'type':'array','items':'bytes'},'default':[]}", VECTOR = ",'type':{'type':'array','items':'float'},'default':[]}";
void run() throws Exception {
    create(NAME, LOG + ",{'name':'v'" + VECTOR, "--partitions", 1);
    RecordDataset people = connect("east").records(NAME);
    Session session = new Session();
    people.set("k", Map.of("v", List.of(7f)));
    for (int i = 0; i < (CONTROL ? 12 : 18); i++) {
        byte[] item = new byte[1 << 20];
        new Random(i).nextBytes(item);
        await(people.writeAsync(List.of(RecordWrite.append("k", Map.of("log", List.of(item)), 100)), session)).requireSaved();
    }
    tarn("dataset", "schema", NAME, file("renamed.avsc", record(LOG + ",{'name':'embedding','aliases':['v']" + VECTOR)));
    Supplier<String> read = () -> people.select("embedding").get("k", ReadOptions.in(session)).value().get("embedding") + ", score "
            + await(people.scoreAsync(List.of("k"), "embedding", View.Metric.DOT, new float[] {1}, ReadOptions.in(session))).values();
    String before = read.get();
    if (!before.equals("[7.0], score [7.0]")) end(2, "before the removal it read as " + before);
    tarn("dataset", "schema", NAME, file("removed.avsc", record(LOG)));
    sleep(2000);
    if (!read.get().equals(before)) bug("the field read as " + before + ", and after its removal as " + read.get());
}
''')
