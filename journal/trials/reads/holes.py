"""Lists the spells in which a server's read thread could run but didn't, or stood at a safepoint, by who had the core.

    perf record -o sched.data -e sched:sched_switch -e sched:sched_wakeup -C CORES sleep 30
    perf script -i sched.data -F cpu,time,event,trace | python3 holes.py
"""
import re
import sys
from collections import Counter, defaultdict

SWITCH = re.compile(r"\[(\d+)] +([\d.]+):.*prev_comm=(.*) prev_pid=(\d+).*prev_state=(\S+) ==> next_comm=(.*) next_pid=(\d+)")
WAKE = re.compile(r"\[\d+] +([\d.]+):.* comm=tarn-listener\S* pid=(\d+).*target_cpu=(\d+)")
ran, since, holes, readers = {}, {}, defaultdict(list), set()
for line in sys.stdin:
    if m := SWITCH.search(line):
        cpu, now, prev, state, following = int(m[1]), float(m[2]) * 1e3, m[3], m[5], m[6]
        if cpu in ran:
            ran[cpu][re.sub(r"tarn-|[-\d]+$| Comp.*", "", prev)] += now - since[cpu]
        since[cpu] = now
        if (prev.startswith("tarn-listener") and state[0] == "R") or (following == "VM Thread" and cpu in readers):
            ran.setdefault(cpu, Counter())
        if following.startswith("tarn-listener"):
            readers.add(cpu)
        if following.startswith(("tarn-listener", "swapper")) and (others := ran.pop(cpu, None)):
            holes[others.most_common(1)[0][0].split("/")[0]].append(others.total())
    elif (m := WAKE.search(line)) and int(m[3]) not in ran:
        ran[int(m[3])], since[int(m[3])] = Counter(), float(m[1]) * 1e3
print("holes of 1-2/2-4/4+ ms, and all ms:", end=" ")
for name, spells in sorted(holes.items(), key=lambda item: -sum(s * s for s in item[1]))[:9]:
    counts = (sum(low <= s < high for s in spells) for low, high in ((1, 2), (2, 4), (4, 1e9)))
    print(name, "/".join(map(str, counts)), round(sum(spells)), end=", ")
print()
