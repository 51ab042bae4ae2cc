"""`as(schema)` gives defaults for the rows from before a rename, if the caller's schema has the field's present name and no alias (promises 2 and 60).
CONTROL=1 leaves the rename out: the field has its present name from the start."""
from readers_kit import check

check(r'''
static String fields(String name, String alias) { return "{'name':'" + name + "'," + alias + "'type':'long','default':0},{'name':'n','type':'long','default':0}"; }
void run() throws Exception {
    String first = CONTROL ? "connections" : "friends";
    create(NAME, fields(first, ""), "--partitions", 1);
    tarn("push", NAME, rows("rows", 3, i -> "'" + first + "':500,'n':1"));
    if (!CONTROL) tarn("dataset", "schema", NAME, file("new.avsc", record(fields("connections", "'aliases':['friends'],"))));
    TarnClient client = connect("east");
    RecordDataset people = client.records(NAME);
    Session session = new Session();
    await(people.writeAsync(List.of(RecordWrite.set("k1", Map.of("n", 2)), RecordWrite.put("k2", Map.of("connections", 500, "n", 3))), session)).requireSaved();
    ReadOptions options = ReadOptions.in(session);
    var own = schema(fields("connections", ""));
    boolean wrong = false;
    Map<String, RecordDataset> ways = new LinkedHashMap<>();
    ways.put("getAll", people);
    ways.put("select", people.select("connections"));
    ways.put("as", people.as(own));
    ways.put("embedded as", open(client, NAME).records().as(own));
    for (var way : ways.entrySet()) {
        List<Object> found = way.getValue().getAll(keys(3), options).values().stream().map(row -> row.get("connections")).toList();
        say(way.getKey() + ": " + found);
        wrong |= !found.equals(List.of(500L, 500L, 500L));
    }
    if (wrong) bug("every row was written with 500, and a read gave another value");
}
''')
