"""An embedded reader of 0.3.0 folds another label's writes on a cluster of 0.4.0, and its folder is then opened by this release.

It stands in for the second half of upgrade/old_reader_counts_another_labels_writes.py, whose old reader this release's cluster refuses.
TARN_PREVIOUS_RELEASE and RELEASE_040 name the build folders of 0.3.0 and 0.4.0. CONTROL=1 begins with the reader of 0.4.0."""
import sys
sys.path.insert(0, "../shared/bugs/upgrade")
from kit import *
from reader import Reader

KEYS = [f"k{i}" for i in range(5)]
LAST = pathlib.Path(os.environ["RELEASE_040"]) / "tarn"


def test(c):
    c.create("d", schema({"v": "string", "n": "long"}), "--partitions", 1)
    c.run("push", "d", c.rows("a.jsonl", [{"id": key, "v": "served", "n": 5} for key in KEYS]))
    c.write("d", {"key": "other", "value": {"v": "plain"}})
    old = Reader(c, "d", LAST if CONTROL else previous())
    c.write("d", {"key": "k0", "value": {"v": "next model"}, "label": "m2"}, {"key": "k1", "delete": True, "label": "m2"},
            {"key": "k2", "add": {"n": 100}, "label": "m2"}, {"key": "k3", "set": {"v": "next model"}, "label": "m2"})
    time.sleep(3)
    say("the old reader", old.ask("embedded", *KEYS))
    old.close()
    reader = Reader(c, "d", TARN, old.folder)
    answer = reader.ask("embedded", *KEYS, "other")
    reader.close()
    if not isinstance(answer, dict):
        raise Setup(answer)
    rows = [row and (row["v"], row["n"]) for row in answer["values"]]
    return rows != [("served", 5)] * len(KEYS) + [("plain", None)] and f"this release's reader gave {rows}"


main(test, tarn=LAST)
