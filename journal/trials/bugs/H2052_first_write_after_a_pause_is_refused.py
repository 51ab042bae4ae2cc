"""After a writer's process has stood still for over a minute, its next write is refused, though it was begun afterward and the cluster is healthy.
The writer here is a gateway. CONTROL=1 pauses it for 20 s. Run it from a checkout's root."""
import pathlib, sys
sys.path.insert(0, str(pathlib.Path.cwd().parent / "shared/bugs/lib"))
from plain import *
with Plain(servers=1) as tarn:
    tarn.create({"n": "int"}, "--partitions", 1)
    write = lambda n: tarn.call("write", "west", writes=[dict(key="k", value=dict(n=n))])
    setup(until(lambda: write(0)[0] == 200, 30), "no write")
    tarn.pause(tarn.nodes(role="gateway", region="west"))
    time.sleep(20 if CONTROL else int(os.environ.get("PAUSE", 70)))
    tarn.resume()
    time.sleep(float(os.environ.get("AFTER", 0)))
    answers = [write(n) for n in range(1, 4)]
    print(answers)
verdict([f"a write after the pause got {answer}" for answer in answers if answer[0] != 200])
