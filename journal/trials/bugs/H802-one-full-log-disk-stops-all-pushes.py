"""With one log node's disk nearly full, no dataset can be pushed, though it can with that node dead (promises 35, 61 and 86).

Another program leaves 3% of west's log disk. CONTROL=1 also kills that log node. It needs root, to mount a small disk."""
import sys
sys.path[:0] = ["../shared/bugs/lib", "../shared/bugs/writes"]
from logkit import *

with KitSite() as s:
    s.small_disk("west-log-1", 1000)
    s.up()
    s.create("d")
    with open(s.folder("west-log-1") / "another-programs-file", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(s.folder("west-log-1")).free - (int(os.environ.get("FREE_MB", 30)) << 20))
    if CONTROL:
        s.kill("west-log-1")
    time.sleep(25)
    pushes = [s.run("push", "d", "-", "--region", "east", check=False, input="".join(f'{{"id":"p{i}","n":{n},"s":""}}\n' for i in range(100))) for n in (1, 2, 3)]
    seen = f"three pushes of 100 rows in east exit with {[done.returncode for done in pushes]}: {pushes[-1].stderr.strip()[-200:]}"
    require(not any(done.returncode for done in pushes), "BUG: " + seen)
    print("ok:", seen)
