"""Stands in for raised_cut_hides_writes.py, whose `now`, age and bare --confirm are refused. Run it from a checkout's root.

The first push is as of a cut that was taken while a log node paused. A second push, as of half a second after the first one's time,
must be refused or hide no later write. CONTROL=1 pauses no node."""
import datetime, itertools, sys, threading
sys.path.insert(0, "../shared/bugs/lib")
from plain import *

with Plain(servers=1) as c:
    c.create({"n": "long"}, "--partitions", 6)
    c.write({"key": "warm", "value": {"n": 1}})
    bugs, read = [], 0
    for log in c.nodes(role="log"):
        sent, numbers, stop = {}, itertools.count(), threading.Event()

        def write():
            key, began = f"{log['name']}-{next(numbers)}", time.time()
            if c.call("write", writes=[{"key": key, "value": {"n": 1}}])[0] == 200:
                sent[key] = began

        def load():
            end = time.time() + 30
            while not stop.wait(.1) and time.time() < end:
                threading.Thread(target=write).start()

        threading.Thread(target=load).start()
        time.sleep(1)
        if not CONTROL:
            c.pause([log])
        threading.Timer(8, c.resume).start()
        cut = c.run("cut", NAME, check=False)
        first = cut if cut.returncode else c.push([{"id": "pushed", "n": 1}], "--as-of", cut.stdout.strip(), check=False)
        stop.set()
        time.sleep(10)
        if first.returncode:
            print(f"{log['name']}: no first push: {first.stderr[-160:]}")
            continue
        told = c.push([{"id": "pushed", "n": 1}], "--as-of", "2020-01-01T00:00:00Z", check=False).stderr
        as_of = datetime.datetime.fromisoformat(told.split("before version ")[1].split("(")[1].split(")")[0]) + datetime.timedelta(seconds=.5)
        second = c.push([{"id": "pushed", "n": 2}], "--as-of", as_of.isoformat(), check=False)
        setup(second.returncode == 0 or "before the cut of version" in second.stderr, second.stderr[-160:])
        if second.returncode:
            print(f"{log['name']}: refused")
            continue
        later = [key for key, began in sent.items() if began > as_of.timestamp()]
        answer = c.get(*later)
        read += 1
        hidden = [sent[key] - as_of.timestamp() for key, row in zip(later, answer["values"]) if row is None]
        print(f"{log['name']}: {len(hidden)} of {len(later)} hidden; lag {answer['lag_ms']} ms; load {os.getloadavg()[0]:.0f}")
        if hidden:
            bugs.append(f"{len(hidden)} saved writes read as absent, though sent up to {max(hidden):.1f} s after the push's as-of time")
            break
    setup(read, "no round read its keys")
    verdict(bugs)
