// Preload it into a server, as root. A write that lengthens a file then keeps the core for 2.9 µs a KB, without yielding,
// as it does where a virtual machine's host has to supply each small page.
#define _GNU_SOURCE
#include <fcntl.h>
#include <sched.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static long nanos(void) {
    struct timespec now;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
    return now.tv_sec * 1000000000L + now.tv_nsec;
}

// The scheduler doesn't charge a thread for its time at a real-time rank, which matters between small steps. So a small step
// instead makes one real page of eight times its size, in a file of its own.
static void stallBriefly(size_t length) {
    static char zeros[2 << 20];
    static __thread int scratch;
    scratch = scratch ? scratch : open(getenv("WORK"), O_TMPFILE | O_WRONLY, 0600);
    syscall(SYS_pwrite64, scratch, zeros, 8 * length, 0);
    syscall(SYS_ftruncate, scratch, 0);
}

static void stall(size_t length) {
    long rank[6];
    syscall(SYS_sched_getattr, 0, rank, sizeof rank, 0);
    sched_setscheduler(0, SCHED_FIFO, &(struct sched_param){1});
    for (long end = nanos() + length * 2550 / 1024; nanos() < end;) {}
    syscall(SYS_sched_setattr, 0, rank, 0);
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t position) {
    struct stat status;
    if (length >= 64 << 10 && !access(getenv("SLOW_WHILE"), F_OK) && !fstat(file, &status) && position >= status.st_size) {
        (length <= 256 << 10 ? stallBriefly : stall)(length);
    }
    return syscall(SYS_pwrite64, file, bytes, length, position);
}
