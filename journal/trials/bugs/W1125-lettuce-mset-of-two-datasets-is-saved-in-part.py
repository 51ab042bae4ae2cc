"""With keys written as the manual says, an `mset` of Lettuce's cluster client over two datasets fails with ERR, and is saved in part.

CONTROL=1 uses Lettuce without cluster mode, and nothing is saved."""
import sys
sys.path[:0] = ["../shared/bugs/services", "../shared/bugs/recovery"]
import lettuce
from plain import *

WRITER = '''
  Map<String, String> rows = new LinkedHashMap<>();
  rows.put("{" + name + "b}:k", "{\\"n\\": \\"many\\"}");
  rows.put("{" + name + "}:k", "{\\"n\\": 2}");
  try { System.out.println(redis.mset(rows)); } catch (RedisException e) { System.out.println(e.getMessage()); }
  Thread.sleep(4000);
'''
with Plain(servers=1) as c:
    c.create({"n": "long"}, "--partitions", 1)
    c.run("dataset", "create", NAME + "b", "--key", "id", "--schema", c.scratch / "row.avsc", "--partitions", 1)
    session = c.write({"key": "k", "value": {"n": 1}})
    answer = lettuce.start(c, "plain" if CONTROL else "cluster", NAME, WRITER).communicate(timeout=200)[0].strip()
    setup("ERR" in answer, f"the mset was not refused: {answer}")
    row = c.get("k", session=session)["values"][0]
    c.run("dataset", "delete", NAME + "b", "--confirm")
    print(answer)
    verdict([f"the refused mset has saved {row}"] if row != {"n": 1} else [])
