"""writers_kit's cluster, in which each node's clocks can be slewed or stepped as a time daemon does it. Run from a checkout's root."""
import os, sys
sys.path[:0] = ["journal/trials/bugs", "../shared/bugs/lib", "../shared/bugs/writes", "clients/python/src"]
import socket, struct, subprocess, threading, time
import writers_kit
from writers_kit import *

SHIM = r'''
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <time.h>
/* In ns. As on Linux, a slew moves the wall clock and the monotonic clock, and a step only the wall clock. */
static volatile struct { long from, span, slew, step; } *plan;
static int (*get)(clockid_t, struct timespec *);
static int (*await)(pthread_cond_t *, pthread_mutex_t *, const struct timespec *);
__attribute__((constructor)) static void init(void) {
    if (plan) return;
    get = dlsym(RTLD_NEXT, "clock_gettime");
    await = dlvsym(RTLD_NEXT, "pthread_cond_timedwait", "GLIBC_2.3.2");
    plan = mmap(0, 32, PROT_READ, MAP_SHARED, open(getenv("CLOCK_PLAN"), O_RDONLY | O_CLOEXEC), 0);
}
static long slewed(void) {
    struct timespec t;
    init();
    if (!plan->slew) return 0;
    get(CLOCK_MONOTONIC, &t);
    long since = t.tv_sec * 1000000000L + t.tv_nsec - plan->from;
    return since <= 0 ? 0 : since >= plan->span ? plan->slew : (long) ((double) plan->slew * since / plan->span);
}
static void add(struct timespec *t, long ns) {
    t->tv_sec += ns / 1000000000, t->tv_nsec += ns % 1000000000;
    if (t->tv_nsec < 0) t->tv_sec--, t->tv_nsec += 1000000000;
    if (t->tv_nsec >= 1000000000) t->tv_sec++, t->tv_nsec -= 1000000000;
}
int clock_gettime(clockid_t id, struct timespec *t) {
    long by = slewed();
    int result = get(id, t);
    if (id == CLOCK_MONOTONIC || id == CLOCK_BOOTTIME || id == CLOCK_REALTIME) add(t, by + (id == CLOCK_REALTIME ? plan->step : 0));
    return result;
}
int pthread_cond_timedwait(pthread_cond_t *c, pthread_mutex_t *m, const struct timespec *until) {
    struct timespec t = *until;
    long by = slewed();
    add(&t, -by - (t.tv_sec > 1500000000 ? plan->step : 0));
    return await(c, m, &t);
}
'''


def relay(address, to, flowing):
    def pipe(source, sink, held):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                held and flowing.wait()
                sink.sendall(data)
        # As a proxy that waits for the answer before it looks at its client again.
        time.sleep(2)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def accept(listener):
        while True:
            with contextlib.suppress(OSError):
                near, far = listener.accept()[0], socket.create_connection(to)
                for way in ((near, far, True), (far, near, False)):
                    threading.Thread(target=pipe, args=way, daemon=True).start()
    threading.Thread(target=accept, args=[socket.create_server(address)], daemon=True).start()


class Clocked(Wide):
    def start(self, names):
        if not (self.dir / "shim.so").exists():
            subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-xc", "-", "-o", self.dir / "shim.so"], input=SHIM, text=True, check=True)
        for name in list(names):
            plan = self.dir / f"plan-{name}"
            plan.exists() or plan.write_bytes(bytes(32))
            self.more = dict(LD_PRELOAD=str(self.dir / "shim.so"), CLOCK_PLAN=str(plan))
            if (hosts := self.dir / f"hosts-{name}").exists():
                self.more["TARN_JAVA_OPTS"] = super().env("anywhere", 300)["TARN_JAVA_OPTS"] + f" -Djdk.net.hosts.file={hosts}"
            super().start([name])
            self.more = {}

    def env(self, region, heap):
        return {**super().env(region, heap), **getattr(self, "more", {})}

    def poke(self, name, at, *numbers):
        with open(self.dir / f"plan-{name}", "r+b") as out:
            os.pwrite(out.fileno(), struct.pack(f"{len(numbers)}q", *map(int, numbers)), at)

    def slew(self, name, seconds, rate=1 / 12):
        """Once for a node. The rate is chrony's default limit. Returns how long it takes."""
        self.poke(name, 0, time.monotonic_ns() + 10 ** 8, abs(seconds) / rate * 1e9)
        self.poke(name, 16, seconds * 1e9)
        return abs(seconds) / rate

    def step(self, name, seconds):
        """The wall clock is now off by so much."""
        self.poke(name, 24, seconds * 1e9)

    def detour(self, gateway, log):
        """Restarts the gateway with a relay of its own before that log node. What it sends is held while the returned event is clear."""
        flowing, net, port = threading.Event(), self.args.net, self.nodes[log]["port"]
        flowing.set()
        relay((f"{net}.9.1", port), (f"{net}.0.1", port), flowing)
        (self.dir / f"hosts-{gateway}").write_text((self.dir / "hosts-anywhere").read_text().replace(f"{net}.0.1 {log}", f"{net}.9.1 {log}"))
        self.kill([gateway]), self.start([gateway]), self.heal()
        return flowing

    def values(self, region, dataset, keys):
        status, answer = self.post(region, dataset, "get", {"keys": list(keys)})
        assert status == 200, answer
        return [row and row["s"] for row in answer["values"]]


writers_kit.Wide = Clocked
