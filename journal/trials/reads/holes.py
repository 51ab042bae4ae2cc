"""Spells in which a server's read thread could run but didn't, or the JVM stood still, by who had the core. It takes the core of the busiest listener.

    perf record -e sched:sched_switch -e sched:sched_waking -C ALL-CORES sleep 20; perf script -F cpu,time,event,trace | python3 holes.py
"""
import re, sys
from collections import Counter, defaultdict
lines = sys.stdin.readlines()
S = re.compile(r"\[(\d+)] +([\d.]+):.*prev_comm=(.*) prev_pid=(\d+).*prev_state=(\S+) ==> next_comm=(.*) next_pid=(\d+)")
cpu, pid = Counter((m[1], m[7]) for l in lines if 'next_comm=tarn-listener' in l and (m := S.search(l))).most_common(1)[0][0]
ran, since, holes, used, wakes = None, None, defaultdict(list), Counter(), Counter()
for l in lines:
    if f'[{cpu}]' in l and (m := S.search(l)):
        now, name = float(m[2]) * 1e3, re.sub(r"tarn-|[-\d]+$| Comp.*|/.*", "", m[3])
        used[name] += now - (since or now); wakes[name] += 1
        if ran is not None: ran[name] += now - max(since or now, start)
        since = now
        if ran is None and ((m[4] == pid and m[5][0] == 'R') or m[6] == 'VM Thread'): ran, start = Counter(), now
        if (m[7] == pid or m[7] == '0') and ran is not None:
            if ran: holes[ran.most_common(1)[0][0]].append(ran.total())
            ran = None
        running = m[7]
    elif ran is None and since and 'sched_waking' in l and f' pid={pid} ' in l and running != pid:
        ran, start = Counter(), float(l.split()[1][:-1]) * 1e3
print("holes of 1-2/2-4/4+ ms, and ms in those:", *(f"{n} {'/'.join(str(sum(a <= s < b for s in v)) for a, b in ((1, 2), (2, 4), (4, 1e9)))} {sum(s for s in v if s >= 1):.0f}," for n, v in sorted(holes.items(), key=lambda i: -sum(s * s for s in i[1]))[:12]))
print("ms/runs:", *(f"{n} {v:.0f}/{wakes[n]}," for n, v in used.most_common(18)))
