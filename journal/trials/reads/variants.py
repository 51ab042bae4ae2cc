# FILE SECONDS: each variant's median cost as a share of its moment's mean, and gets a write.
import sys, statistics as st, collections as c
rows = [l.split() for l in open(sys.argv[1])]
end = int(rows[-1][0]); groups = []
for r in rows:
    if not groups or r[1] in groups[-1]: groups.append({})
    if int(r[0]) > end - int(sys.argv[2]): groups[-1][r[1]] = list(map(int, r[2:]))
by, means = c.defaultdict(list), []
for g in groups:
    if len(g) > 1:
        m = st.median(v[0] / v[1] for v in g.values()); means.append(m)
        for k, v in g.items(): by[k].append((v[0] / v[1] / m, v[2] / max(1, v[3])))
print(*(f"{k}={st.median(x[0] for x in v) * st.median(means):.0f}/{st.median(x[1] for x in v):.2f}" for k, v in sorted(by.items())))
