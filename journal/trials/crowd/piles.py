"""Short jobs with long timeouts, against a quota and of large reads. All their reads could be answered in time. CLIENT names another build's jars for the client."""
import sys
sys.dont_write_bytecode = True
import kit
from kit import *

with region(secure=False):
    for name in ("limited", "large"):
        tarn("dataset", "create", name, "--bytes", "--partitions", "1", check=True)
    tarn("dataset", "quota", "limited", "--keys-per-second", "2000", check=True)
    processes = {}
    for lib in [LIB, *os.environ.get("CLIENT", "").split()]:
        kit.LIB = lib
        processes[lib] = readers("Piles.java", CORES[2:])
    for case in os.environ.get("CASES", "limited 10 3000 0.9 10000," * 3 + "large 600 100 0.7 10000").split(","):
        for lib, process in processes.items():
            print(case, lib, *read(case, process), flush=True)
