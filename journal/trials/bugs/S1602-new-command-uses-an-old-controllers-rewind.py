"""While the controllers still run 0.5.0, this release's `tarn push` without --as-of is taken by the dataset's stored rewind. It hides a write that was
saved after the files were written, without a word. The command of 0.5.0 refuses that push (CONTROL=1), and so do upgraded controllers."""
from cures_kit import *

with Old() as c:
    c.create({"n": "long"}, "--rewind", "2s")
    night = c.rows("night.jsonl", [{"id": "k", "n": 1}])
    time.sleep(2)
    c.write({"key": "k", "value": {"n": 2}})
    time.sleep(6)
    c.show("push", NAME, night, program=OLD if CONTROL else TARN)
    verdict([f"the saved write is hidden: {now}"] if (now := c.read("k")) != [2] else [])
