"""Runs the real client in several variants against polling C servers, in turns. Arguments: value bytes, rounds, µs between reads, variants.
A variant is SERVERS[-plain][+lanes=n][+switch[=n]...]."""
import os, subprocess as sp, sys, time, statistics as st
W = os.environ['WORK']; E = os.environ.get; BYTES, ROUNDS, GAP = sys.argv[1], int(sys.argv[2]), sys.argv[3]
CORES, FLOORS, PORT = E('CORES', '5'), E('FLOORS', '6,7').split(','), int(E('PORT', 21700)); names = sys.argv[4].split(','); procs = []
def start(cmd, cores, env={}, **kw):
    procs.append(sp.Popen(['taskset', '-c', cores] + cmd, env={**os.environ, **env}, **kw)); return procs[-1]
try:
    floors = {c: [start([W + '/bin/floor', str(PORT + 10 * j + i), 'epoll', c, '10000', BYTES], core, {'PEM': W + '/certs/nodes/stand-in.pem', 'SPIN': E('SPIN', '1')}) for i, core in enumerate(FLOORS)]
              for j, c in enumerate(['tls', 'none']) if any(('plain' in n) == j for n in names)}
    def only(c):
        for k, ps in floors.items():
            for p in ps: p.send_signal(18 if k == c else 19)
    time.sleep(.7); clients = []
    for name in names:
        base, *sw = name.split('+'); sw = dict((s + '=true').split('=')[:2] for s in sw); plain = 'plain' in base; only('none' if plain else 'tls')
        p = start([*(['/usr/lib/jvm/java-17-openjdk-amd64/bin/java'] if 'j17' in sw else ['java'] if 'bare' in sw else ['java', f'@{W}/old/lib/jvm/common.options']), '-XX:+UseG1GC', '-XX:ActiveProcessorCount=4', '-Xms512m', '-Xmx512m', '-XX:+AlwaysPreTouch', '-XX:+UseTransparentHugePages', '-Dtarn.client.cacheBytes=' + sw.get('cache', '0'), '-Darrays=' + sw.get('arrays', 'false'), *[f'-Dtarn.x.{k}={v}' for k, v in sw.items()],
                   *(['-Dio.netty.allocator.type=pooled', '-Dio.netty.buffer.checkAccessible=false', '-Dio.netty.leakDetection.level=disabled'] if 'pooled' in sw else []),
                   '-cp', f'{W}/cls:{W}/{sw.get("b","old")}/lib/*:{W}/x/*', 'Wide', 'plain' if plain else W + '/certs', base.split('-')[0], sw.get('lanes', '1'), '10000', *[str(PORT + 10 * plain + i) for i in range(len(FLOORS))]],
                  E('WARM', '5,8,9'), stdin=sp.PIPE, stdout=sp.PIPE, stderr=open(f'{W}/tmp/wide{len(clients)}.err', 'w'), text=True)
        clients.append((name, p, plain, [], [], [0, 0]))
        assert p.stdout.readline() == 'up\n', name
    def turn(c, ms, gap):
        only('none' if c[2] else 'tls'); c[1].stdin.write(f'{ms} {gap}\n'); c[1].stdin.flush(); return list(map(int, c[1].stdout.readline().split()))
    for r in range(int(E('WARMUPS', 6))):
        for c in clients: turn(c, 1000, 0)
    for c in clients: sp.run(['taskset', '-a', '-p', '-c', CORES, str(c[1].pid)], stdout=sp.DEVNULL)
    for gap in GAP.split(','):
        for c in clients: c[3].clear(); c[4].clear(); c[5][:] = 0, 0
        for r in range(ROUNDS):
            for c in clients:
                cpu, calls, again, *took = turn(c, 200, gap); c[3].append(cpu / len(took) / 1e5); c[4].extend(took); c[5][0] += calls; c[5][1] += again
        print(f'== {BYTES} B, {ROUNDS} turns of 200 ms, {gap} us between reads, cores {CORES}')
        first = list(clients[0][3])
        for name, p, _, cpu, took, calls in clients:
            gain = st.median(a / b for a, b in zip(first, cpu))
            cpu.sort(); took.sort(); n = len(took)
            print(f'{name:42} {gain:.2f}x {st.median(cpu):6.2f} us a key ({cpu[ROUNDS // 4]:.2f} to {cpu[ROUNDS * 3 // 4]:.2f}) {calls[0] / n:5.1f} messages, {calls[1] / n:.2f} repeated; p50 {took[n // 2]} us, p99 {took[n * 99 // 100]}, p99.9 {took[n * 999 // 1000]}; {sum(t > 5000 for t in took) / n:.1%} of {n} over 5 ms', flush=True)
    for i in map(int, E('PERF', '').split()):
        c = clients[i]; perf = sp.Popen(['perf', 'record', '-q', '-F', '5000', '-p', str(c[1].pid), '-o', f'{W}/tmp/perf-{c[0]}.data', 'sleep', '3']); turn(c, 3300, 0); perf.wait()
        sp.run(['jcmd', str(c[1].pid), 'Compiler.perfmap'], stdout=sp.DEVNULL)
finally:
    for p in procs: p.kill()
