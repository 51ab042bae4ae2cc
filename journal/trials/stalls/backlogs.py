"""Spells in which the read thread never slept for 60 ms, and what its core did in those beyond the usual."""
import re, sys, bisect
from collections import Counter
L=re.compile(r"\s*(.*?) +\[(\d+)] +([\d.]+): +(\S+): (.*)")
rows=[m.groups() for l in sys.stdin if (m:=L.match(l))]
cpu=Counter(r[1] for r in rows if r[0].startswith('tarn-listener')).most_common(1)[0][0]
sleeps=[];samples=[];sends=[];faults=[]
for comm,c,t,ev,rest in rows:
    if c!=cpu: continue
    t=float(t); rd=comm.startswith('tarn-listener')
    if 'sched_switch' in ev:
        if rd and 'prev_state=R' not in rest: sleeps.append(t)
    elif 'sendto' in ev:
        if rd: sends.append(t)
    elif 'fault' in ev:
        if rd: faults.append(t)
    elif 'cpu-clock' in ev:
        s=rest.split(None,1)[1]; s=re.sub(r'([a-z0-9_]+\.)+(?=[A-Z])','',s.split('(')[0]).strip().split(' ')[-1] if not s.startswith('[unk') else s.split('/')[-1][:14]
        samples.append((t,s if rd else '@'+re.sub(r'[-\d]+$','',comm)))
t0=samples[0][0]; ts=[t for t,_ in samples]; allc=Counter(s for _,s in samples)
cnt=lambda v,a,b:bisect.bisect(v,b)-bisect.bisect(v,a)
print('t0',t0,'faults',len(faults),'by 2s',[cnt(faults,t0+i,t0+i+2) for i in range(0,32,2)])
for a,b in sorted(sorted(zip(sleeps,sleeps[1:]),key=lambda p:p[0]-p[1])[:8]):
    if b-a<.008 or cnt(sends,a,b)<30: continue
    c=Counter(s for _,s in samples[bisect.bisect(ts,a):bisect.bisect(ts,b)]); n=cnt(sends,a,b)
    ex=Counter({s:250*(k/n-allc[s]/len(sends)) for s,k in c.items()})
    w=sends[bisect.bisect(sends,a):bisect.bisect(sends,b)]
    print(f'{a-t0:.2f} for {1e3*(b-a):.0f} ms, {1e6*(b-a)/n:.0f} us a send, sampled {c.total()*.025/(b-a):.0f}%, longest gap {1e3*max(y-x for x,y in zip(w,w[1:])):.1f}, faults {cnt(faults,a,b)}; extra us:',*(f'{s[:40]} {v:.1f},' for s,v in ex.most_common(5)))
