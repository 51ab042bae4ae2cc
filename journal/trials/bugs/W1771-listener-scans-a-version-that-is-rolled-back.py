"""A listener is told of version 1, and its scan reads version 2, which is rolled back before the call returns. It must be told again."""
import sys
sys.path.insert(0, "journal/trials/bugs")
from cures_kit import *

with One() as c:
    c.create({"n": "long"}, "--partitions", 2)
    c.push([{"id": "a", "n": 1}, {"id": "b", "n": 1}])
    bugs = []
    for kind in ["--patch"], []:
        listener = subprocess.Popen([base.JAVA, "--enable-native-access=ALL-UNNAMED", "-cp", "build/lib/*:clients/embedded/target/classes", "journal/trials/bugs/SlowListener.java",
                                     c.env["TARN_CLUSTER"], NAME, tempfile.mkdtemp(dir=c.scratch)], text=True, bufsize=1, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        setup(listener.stdout.readline() == "before\n", "no listener")
        c.push([{"id": "a", "n": 666}, {"id": "c", "n": 666}], "--as-of", c.cut(), *kind)
        time.sleep(3)
        print(file=listener.stdin)
        listener.stdout.readline()
        c.must("rollback", NAME)
        time.sleep(3)
        print(file=listener.stdin)
        time.sleep(5)
        if (has := listener.communicate("\n")[0].strip()) != "{a=1, b=1}":
            bugs.append(f"after push {kind} and its rollback the listener has {has}, and a get of a, b, c gives {c.read('a', 'b', 'c')}")
    verdict(bugs)
