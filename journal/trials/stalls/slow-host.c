// Preload it into a server, as root. A write that lengthens a file then keeps the core for 2.9 µs a KB, without yielding,
// as it does where a virtual machine's host has to supply each small page.
#define _GNU_SOURCE
#include <dlfcn.h>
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

ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t position) {
    struct stat status;
    if (length >= 64 << 10 && !access(getenv("SLOW_WHILE"), F_OK) && !fstat(file, &status) && position >= status.st_size) {
        long rank[6];
        syscall(SYS_sched_getattr, 0, rank, sizeof rank, 0);
        sched_setscheduler(0, SCHED_FIFO, &(struct sched_param){1});
        long end = nanos() + length * 2900 / 1024;
        ssize_t written = syscall(SYS_pwrite64, file, bytes, length, position);
        while (nanos() < end) {}
        syscall(SYS_sched_setattr, 0, rank, 0);
        return written;
    }
    return syscall(SYS_pwrite64, file, bytes, length, position);
}
