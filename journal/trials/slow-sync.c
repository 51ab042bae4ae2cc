// With LD_PRELOAD, each fsync takes 10 ms longer.
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int file) {
    usleep(10000);
    return syscall(SYS_fsync, file);
}
