"""Runs server variants on one core, and drives them in turns. Arguments: variants,... and then trials as drive.c takes them.
WORK holds bin, cls, certs and tarn. A variant is valkey[-plain], tarn[-plain][+switch[=n]...] or c-MODE-CRYPTO[+tick=n]."""
import os, socket, subprocess as sp, sys, time, glob
W = os.environ['WORK']; E = os.environ.get
KEYS, BYTES, CONNS, CORE, DRIVER = int(E('KEYS', 8000)), int(E('BYTES', 15360)), E('CONNS', '2000'), E('CORE', '5'), E('DRIVER', '6,7')
HOST, INSIDE, OUTSIDE = E('HOST', '127.0.0.1'), E('INSIDE', '').split(), E('OUTSIDE', '').split()
PEM = W + '/certs/nodes/stand-in.pem'; procs = []; started = []
def start(cmd, cores, env={}, **kw):
    procs.append(sp.Popen(INSIDE + ['taskset', '-c', cores] + cmd, env={**os.environ, **env}, **kw)); return procs[-1]
try:
    for i, name in enumerate(sys.argv[1].split(',')):
        port = int(E('PORT', 21600)) + i; base, *sw = name.split('+'); sw = dict((s + '=true').split('=')[:2] for s in sw); plain = base.endswith('plain'); B = base.split('-')[0]
        if base.startswith('c-'):
            _, mode, crypto = base.split('-')
            p = start([W + '/bin/floor', str(port), mode, crypto, str(KEYS), str(BYTES)], CORE, {'PEM': PEM, 'TICK': sw.get('tick', '0'), 'ZERO': sw.get('zero', '0')})
            kind = ('u' if crypto == 'none' else 'U') if mode == 'udp' else {'none': 't', 'tls': 'T'}.get(crypto, 'g')
        elif base.startswith('valkey'):
            fill = f'{W}/tmp/v{port}.sock'; huge = 'thp:always,metadata_thp:always,dirty_decay_ms:-1,muzzy_decay_ms:-1,lg_extent_max_active_fit:63'
            net = f'--port {port}' if plain else f'--port 0 --tls-port {port} --tls-cert-file {PEM} --tls-key-file {PEM} --tls-ca-cert-file {W}/certs/ca.pem --tls-auth-clients no'
            p = start(f'valkey-server {net} --bind {HOST} --protected-mode no --unixsocket {fill} --prefetch-batch-max-size 128 --min-string-size-avoid-copy-reply 8192 --disable-thp no --save'.split() + [''], CORE, {'JE_MALLOC_CONF': huge, 'MALLOC_CONF': huge, 'LD_PRELOAD': W + '/bin/cubic.so'}, stdout=sp.DEVNULL)
            time.sleep(1.5); import redis; r = redis.Redis(unix_socket_path=fill)
            for k in range(0, KEYS, 100): r.mset({'key:%012d' % n: b'v' * BYTES for n in range(k, k + 100)})
            kind = 'v' if plain else 'V'
        else:
            jvm = [f'@{W}/{B}/lib/jvm/{o}.options' for o in ('common', 'server')] + '-XX:+UseSerialGC -XX:ActiveProcessorCount=1 -XX:+UseTransparentHugePages -Xms320m -Xmx1g -Xmn192m -XX:+AlwaysPreTouch -XX:+UnlockDiagnosticVMOptions -XX:+DebugNonSafepoints'.split()
            p = start(['java', *jvm, f'-Dhost={HOST}', *[f'-Dtarn.x.{k}={v}' for k, v in sw.items()], '-cp', f'{W}/cls:{W}/{B}/lib/*:{W}/x/*', 'TlsStand', f'{W}/tmp/stand{BYTES}-{sum(bool(s[3].stdout) for s in started)}', str(port), str(KEYS), str(BYTES), '6'] + ([] if plain else [W + '/certs']), '5-9',
                      {'GLIBC_TUNABLES': 'glibc.malloc.hugetlb=1'} if 'huge' in sw else {}, stdout=sp.PIPE, stderr=open(f'{W}/tmp/stand{i}.err', 'w'))
            kind = ('u' if plain else 'D') if 'udp' in sw else 'E' if 'loop' in sw else 't' if plain else 'T'
        started.append((name, kind, port, p))
    args = []; tids = []
    for name, kind, port, p in started:
        tid = p.pid
        if p.stdout:
            assert p.stdout.readline() == b'up\n', name
            tid = next(int(t.split('/')[4]) for t in glob.glob(f'/proc/{p.pid}/task/*/comm') if 'listener' in open(t).read())
            sp.run(['taskset', '-a', '-p', '-c', E('SPARE', '8,9'), str(p.pid)], stdout=sp.DEVNULL); os.sched_setaffinity(tid, {int(CORE)})
        args.append(f'{name}:{kind}:{port}:{tid}'); tids.append(tid)
    time.sleep(1)
    d = sp.Popen(OUTSIDE + ['taskset', '-c', DRIVER, W + '/bin/drive', str(KEYS), str(BYTES), CONNS] + args, env={**os.environ, 'PEM': W + '/certs/users/admin.pem', 'FORMAT': '5'}, stdin=sp.PIPE, stdout=sp.PIPE, text=True); procs.append(d)
    for trial in sys.argv[2:]:
        w = trial.split(); perf = None; packets = lambda: [int(l.split()[i]) for l in open(f'/proc/{d.pid}/net/dev') if ' c:' in l for i in (2, 10)]; before = packets()
        if len(w) > 5: perf = sp.Popen(['taskset', '-c', E('SPARE', '8,9'), 'perf', 'record', *E('G', '').split(), '-q', '-F', '5000', '-C', CORE, '-o', f'{W}/tmp/perf-{started[int(w[5])][0]}-{w[0]}-{w[1]}.data', 'sleep', str(int(w[2]) * int(w[3]) / 1000)])
        d.stdin.write(trial + '\n'); d.stdin.flush(); left = 1 if perf else len(started)
        while left:
            line = d.stdout.readline(); assert line; print(line, end='', flush=True); left -= 'us a key' in line
        if before and len(started) == 1 and int(w[1]) > 0: print('packets a message, from and to the server:', *['%.2f' % ((b - a) * 1000 / int(w[1]) / int(w[2]) / int(w[3])) for a, b in zip(before, packets())])
        if perf:
            perf.wait(); p = started[int(w[5])][3]
            if p.stdout: sp.run(['jcmd', str(p.pid), 'Compiler.perfmap'], stdout=sp.DEVNULL)
finally:
    for p in procs: p.kill()
