// Times the first touch of each huge page in so many GB.
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>

static double ms(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1e3 + now.tv_nsec / 1e6;
}

static int order(const void *one, const void *other) { return *(double *) one > *(double *) other ? 1 : -1; }

int main(int count, char **arguments) {
    const long page = 2 << 20;
    for (int gb = 0; gb < atoi(arguments[1]); gb++) {
        char *memory = mmap(0, 513 * page, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        memory = (char *) ((long) (memory + page - 1) & -page);
        madvise(memory, 512 * page, MADV_HUGEPAGE);
        double took[512];
        for (int i = 0; i < 512; i++) {
            double before = ms();
            memory[i * page] = 1;
            took[i] = ms() - before;
        }
        qsort(took, 512, sizeof *took, order);
        printf("ms: median %.2f, p90 %.2f, p99 %.2f, longest %.2f\n", took[256], took[460], took[506], took[511]);
    }
}
