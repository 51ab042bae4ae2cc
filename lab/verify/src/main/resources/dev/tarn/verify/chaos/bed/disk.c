// Preloaded into a log node by `tarn chaos`. Two files, while they exist, say how its disk seems.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <unistd.h>

// The number in the file that the variable names, or -1.
static long long setting(const char *variable) {
    long long value = -1;
    FILE *file = fopen(getenv(variable), "r");
    if (file) {
        if (fscanf(file, "%lld", &value) != 1) value = -1;
        fclose(file);
    }
    return value;
}

// Syncs take turns, as on a disk with few operations a second.
static int slowly(long call, int fd) {
    static pthread_mutex_t disk = PTHREAD_MUTEX_INITIALIZER;
    long long ms = setting("TARN_CHAOS_SYNC_MS");
    if (ms > 0) {
        pthread_mutex_lock(&disk);
        usleep(ms * 1000);
        pthread_mutex_unlock(&disk);
    }
    return syscall(call, fd);
}

int fsync(int fd) { return slowly(SYS_fsync, fd); }

int fdatasync(int fd) { return slowly(SYS_fdatasync, fd); }

int statvfs64(const char *path, struct statvfs64 *status) {
    int (*real)(const char *, struct statvfs64 *) = dlsym(RTLD_NEXT, "statvfs64");
    int result = real(path, status);
    long long bytes = setting("TARN_CHAOS_FREE_BYTES");
    if (result == 0 && bytes >= 0) status->f_bavail = status->f_bfree = bytes / status->f_frsize;
    return result;
}
