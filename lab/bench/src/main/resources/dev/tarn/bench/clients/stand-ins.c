// stand-ins PEM ENTRIES ENTRY_BYTES SERVERS: so many servers that answer Tarn's gets over TLS from a file of entries. It has a
// polling thread on each CPU that it may use, so a client never pays for waking one. It prints the servers' ports on one line,
// and ends with its input. A line "STALL_MS EVERY_MS" there makes each server stall once in each period, at a random moment.
#include "wide.h"

#include <openssl/err.h>
#include <pthread.h>
#include <signal.h>

enum { INPUT_BYTES = 16384, HAS_POSITION = 0x8000 };

// A listener has no TLS session.
typedef struct {
  int socket, server;
  SSL *tls;
  size_t pending;
  uint8_t input[];
} Peer;

static SSL_CTX *context;
static uint8_t *entries;
static size_t entries_bytes, entry_bytes;
static _Atomic int64_t stall_nanos, every_nanos;

// SplitMix64's finalizer.
static uint64_t scramble(uint64_t bits) {
  bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ bits >> 27) * 0x94d049bb133111eb;
  return bits ^ bits >> 31;
}

static bool is_stalled(int server) {
  int64_t stall = stall_nanos, every = every_nanos, now = nanos(CLOCK_MONOTONIC);
  if (!stall) return false;
  int64_t start = scramble(now / every << 16 | server) % (every - stall);
  return now % every >= start && now % every < start + stall;
}

static size_t write_reply(const uint8_t *frame, uint8_t *output) {
  const uint8_t *key = frame + FRAME_HEADER + REQUEST_HEADER;
  size_t keys = get(frame + FRAME_HEADER + COUNT_AT, 4);
  if (keys > BATCH_KEYS) errx(1, "a get of %zu keys", keys);
  uint8_t *at = put_frame_header(output, reply_bytes(keys, entry_bytes) - FRAME_HEADER, get(frame + 5, 4));
  at = put(put(put(put(at, /* version */ 1, 8), /* lag */ 0, 4), keys, 4), keys * entry_bytes, 4);
  for (size_t i = 0; i < keys; i++, key += KEY_BYTES) {
    size_t head = get(key, 2), number = 0;
    key += head & HAS_POSITION ? 10 : 2;
    for (int digit = KEY_PREFIX; digit < KEY_BYTES; digit++) number = number * 10 + key[digit] - '0';
    if ((head & ~HAS_POSITION) != KEY_BYTES || number >= entries_bytes / entry_bytes) errx(1, "an unknown key");
    at = mempcpy(at, entries + number * entry_bytes, entry_bytes);
  }
  for (size_t i = 0; i < keys; i++) at = put(at, entry_bytes << 4 | BASE_ENTRY, 4);
  return at - output;
}

static bool send_all(SSL *tls, const uint8_t *bytes, size_t length) {
  int sent;
  while ((sent = SSL_write(tls, bytes, length)) <= 0 && SSL_get_error(tls, sent) == SSL_ERROR_WANT_WRITE) continue;
  return sent > 0;
}

// Answers the gets that are whole, and skips other frames. False once the connection has ended.
static bool serve(Peer *peer, uint8_t *output) {
  do {
    int received = SSL_read(peer->tls, peer->input + peer->pending, INPUT_BYTES - peer->pending);
    if (received <= 0) return SSL_get_error(peer->tls, received) == SSL_ERROR_WANT_READ;
    uint8_t *frame = peer->input, *end = frame + peer->pending + received;
    for (; end - frame >= FRAME_HEADER && frame + FRAME_HEADER + get(frame, 4) <= end; frame += FRAME_HEADER + get(frame, 4)) {
      if (frame[4] == GET && !send_all(peer->tls, output, write_reply(frame, output))) return false;
    }
    memmove(peer->input, frame, peer->pending = end - frame);
  } while (SSL_has_pending(peer->tls));
  return true;
}

static void admit(int poll, Peer *listener) {
  Peer *peer = malloc(sizeof *peer + INPUT_BYTES);
  *peer = (Peer){accept(listener->socket, NULL, NULL), listener->server, SSL_new(context), 0};
  if (peer->socket < 0) err(1, "accept");
  SSL_set_fd(peer->tls, peer->socket);
  SSL_set_accept_state(peer->tls);
  watch(poll, peer->socket, peer);
}

static void *run(void *argument) {
  int poll = *(int *)argument;
  uint8_t *output = malloc(reply_bytes(BATCH_KEYS, entry_bytes));
  while (true) {
    struct epoll_event ready[MOST_EVENTS];
    for (int i = 0, count = epoll_wait(poll, ready, MOST_EVENTS, 0); i < count; i++) {
      Peer *peer = ready[i].data.ptr;
      if (!peer->tls) {
        admit(poll, peer);
      } else if (!is_stalled(peer->server) && !serve(peer, output)) {
        ERR_clear_error();
        SSL_free(peer->tls);
        close(peer->socket);
        free(peer);
      }
    }
  }
  return NULL;
}

// Returns how many it started, one for each of the polls.
static int start_threads(int *polls) {
  cpu_set_t allowed, one;
  sched_getaffinity(0, sizeof allowed, &allowed);
  int threads = 0;
  for (int cpu = 0; cpu < CPU_SETSIZE; cpu++) {
    if (!CPU_ISSET(cpu, &allowed)) continue;
    pthread_t thread;
    polls[threads] = epoll_create1(0);
    if (pthread_create(&thread, NULL, run, polls + threads++)) errx(1, "can't start a thread");
    CPU_ZERO(&one);
    CPU_SET(cpu, &one);
    pthread_setaffinity_np(thread, sizeof one, &one);
  }
  return threads;
}

static int listen_as(int server, int poll) {
  Peer *listener = malloc(sizeof *listener);
  *listener = (Peer){new_socket(), server, NULL, 0};
  struct sockaddr_in address = loopback(0);
  if (bind(listener->socket, (void *)&address, sizeof address) || listen(listener->socket, SOMAXCONN)) err(1, "listen");
  getsockname(listener->socket, (void *)&address, &(socklen_t){sizeof address});
  watch(poll, listener->socket, listener);
  return ntohs(address.sin_port);
}

int main(int argc, char **argv) {
  if (argc != 5) errx(2, "usage: stand-ins PEM ENTRIES ENTRY_BYTES SERVERS");
  signal(SIGPIPE, SIG_IGN);
  context = new_context(TLS_server_method());
  if (SSL_CTX_use_certificate_file(context, argv[1], SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_use_PrivateKey_file(context, argv[1], SSL_FILETYPE_PEM) != 1) {
    errx(1, "%s has no certificate and key", argv[1]);
  }
  entries = map_file(argv[2], &entries_bytes);
  entry_bytes = atol(argv[3]);
  static int polls[CPU_SETSIZE];
  int threads = start_threads(polls);
  for (int server = 0; server < atoi(argv[4]); server++) printf("%d ", listen_as(server, polls[server % threads]));
  puts("");
  fflush(stdout);
  for (long stall_ms, every_ms; scanf("%ld %ld", &stall_ms, &every_ms) == 2;) {
    every_nanos = every_ms * 1000000;
    stall_nanos = stall_ms * 1000000;
  }
  // The other threads are still inside OpenSSL, whose handlers at exit would free what they use.
  _exit(0);
}
