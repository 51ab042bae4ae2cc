// The CPU that a caller needs for one request and its reply of 1 KB over loopback. Arguments: two cores.
#define _GNU_SOURCE
#include <netinet/in.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

static void pin(char *core) {
  cpu_set_t set;
  CPU_ZERO(&set);
  CPU_SET(atoi(core), &set);
  sched_setaffinity(0, sizeof set, &set);
}

static double micros(clockid_t clock) {
  struct timespec t;
  clock_gettime(clock, &t);
  return t.tv_sec * 1e6 + t.tv_nsec / 1e3;
}

int main(int argc, char **argv) {
  char bytes[2048] = {0};
  struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  socklen_t length = sizeof address;
  int listener = socket(AF_INET, SOCK_STREAM, 0);
  bind(listener, (void *)&address, length);
  listen(listener, 1);
  getsockname(listener, (void *)&address, &length);
  if (!fork()) {
    pin(argv[1]);
    int served = accept(listener, 0, 0);
    while (recv(served, bytes, sizeof bytes, 0) > 0) send(served, bytes, 1060, 0);
    return 0;
  }
  pin(argv[2]);
  int caller = socket(AF_INET, SOCK_STREAM, 0), poller = epoll_create1(0), gets = 10000;
  connect(caller, (void *)&address, length);
  struct epoll_event event = {EPOLLIN};
  epoll_ctl(poller, EPOLL_CTL_ADD, caller, &event);
  for (int round = 0; round < 9; round++) {
    struct timespec timeout = {0, (long[]){1900000, 3850000, 100000000}[round % 3]};
    double cpu = micros(CLOCK_THREAD_CPUTIME_ID), wall = micros(CLOCK_MONOTONIC);
    for (int i = 0; i < gets; i++) {
      send(caller, bytes, 64, 0);
      epoll_pwait2(poller, &event, 1, &timeout, 0);
      recv(caller, bytes, sizeof bytes, 0);
    }
    printf("timeout %5.1f ms: %.1f us of CPU, %.1f us in all\n", timeout.tv_nsec / 1e6,
           (micros(CLOCK_THREAD_CPUTIME_ID) - cpu) / gets, (micros(CLOCK_MONOTONIC) - wall) / gets);
  }
}
