"""The tester's script of S1501, made stricter: the restore is frozen once it has announced its cut, and the patch must then be kept, whatever the output says.

WRITE=1 adds a streamed write, and STREAMED=0 uses a dataset without any. CONTROL=1 runs the patch after the restore."""
import sys; sys.path.insert(0, "../shared/bugs/lib")
from plain import *

STREAMED = os.environ.get("STREAMED", "1") == "1"


class One(Plain):
    def up(self):
        self.run("local", "up", "--dir", self.dir, "--regions", 1, "--port", self.port)


with One() as c:
    def patch():
        when = ["--as-of", c.run("cut", NAME).stdout.strip()]
        c.push([{"id": "patched", "n": 2}], "--patch", *when)
        setup(until(lambda: c.get("patched")["values"] == [{"n": 2}], 10), "the patch isn't served")

    c.create({"n": "long"}, "--partitions", 2)
    c.push([{"id": "patched", "n": 1}] + [{"id": f"k{i}", "n": 1} for i in range(50_000)])
    if STREAMED:
        c.write({"key": "early", "value": {"n": 1}})
    backup = (c.scratch / "night.backup").resolve()
    c.run("export", NAME, backup)
    restore = subprocess.Popen([TARN, "restore", NAME, backup, "--confirm"], env=c.env, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    if not CONTROL:
        setup(any("writes and patches from now on are kept" in line for line in restore.stdout), "the restore announced no cut")
        restore.send_signal(signal.SIGSTOP)
        try:
            patch()
            if os.environ.get("WRITE") == "1":
                c.write({"key": "written", "value": {"n": 2}})
        finally:
            restore.send_signal(signal.SIGCONT)
    said = " ".join(restore.communicate(timeout=120)[0].split())
    print("restore:", restore.returncode, said)
    if CONTROL:
        patch()
    time.sleep(3)
    patched, written = c.get("patched", "written")["values"]
    print("the patched key reads", patched, "and the streamed one", written)
    setup(restore.returncode == 0, "the restore failed")
    lost = patched != {"n": 2} or (os.environ.get("WRITE") == "1" and not CONTROL and written != {"n": 2})
    verdict([f"what came after the announced cut is gone: {patched}, {written}"] if lost else [])
