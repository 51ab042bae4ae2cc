"""Spells in which a server's read thread could run but didn't, with their times and who had the core."""
import re, sys
from collections import Counter, defaultdict
lines = sys.stdin.readlines()
S = re.compile(r"\[(\d+)] +([\d.]+):.*prev_comm=(.*) prev_pid=(\d+).*prev_state=(\S+) ==> next_comm=(.*) next_pid=(\d+)")
cpu, pid = Counter((m[1], m[7]) for l in lines if 'next_comm=tarn-listener' in l and (m := S.search(l))).most_common(1)[0][0]
ran = since = t0 = None; holes=[]; used=Counter(); busy=[]; bstart=None; sec=defaultdict(Counter); why=''
for l in lines:
    if f'[{cpu}]' in l and (m := S.search(l)):
        now, name = float(m[2]) * 1e3, re.sub(r"tarn-|[-\d]+$| Comp.*|/.*", "", m[3]) if m[3][:2] not in('C1','C2') else m[3][:2]
        t0 = t0 or now; d=now-(since or now)
        used[name] += d; sec[int((now-t0)/2000)][name]+=d
        if ran is not None: ran[name] += now - max(since or now, start)
        since = now
        if ran is None and m[4] == pid and m[5][0] == 'R': ran, start, why = Counter(), now, 'preempted by '+m[6]
        if m[4]==pid and m[5][0]!='R': slept=now; state=m[5]
        if (m[7] == pid or m[7] == '0') and ran is not None:
            if ran: holes.append((start-t0,ran,why))
            ran = None
        running = m[7]
    elif ran is None and since and 'sched_waking' in l and f' pid={pid} ' in l and running != pid:
        ran, start, why = Counter(), float(l.split()[1][:-1]) * 1e3, 'woken'
        if f'[{cpu}]' in l and start-slept>1: holes.append((slept-t0,Counter({'blocked-'+state:start-slept}),'by own core'))
by=defaultdict(list)
for t,r,w in holes:
    if r.total()>.3: by[r.most_common(1)[0][0]].append(r.total())
print('t0',t0,"holes .3-1/1-2/2-4/4+ ms, sum:", *(f"{n} {'/'.join(str(sum(a <= s < b for s in v)) for a, b in ((.3,1),(1, 2), (2, 4), (4, 1e9)))} {sum(v):.0f}," for n, v in sorted(by.items(), key=lambda i: -sum(i[1]))[:12]))
print("ms:", *(f"{n} {v:.0f}," for n, v in used.most_common(14)))
for k,v in sorted(sec.items()): print(2*k, *(f"{n} {x/20:.0f}" for n,x in v.most_common(6)), '| holes ms', f'{sum(r.total() for t,r,w in holes if int(t/2000)==k and r.total()>.3):.0f}')
for t,r,w in sorted(sorted(holes,key=lambda h:-h[1].total())[:16],key=lambda h:h[0]): print(f'{t/1000:.3f} {r.total():.1f} {w}:',*(f'{n} {v:.1f}' for n,v in r.most_common(3)))
