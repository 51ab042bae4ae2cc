// floor ENTRIES ENTRY_BYTES PLAN: the least that a client can do for a wide read over OpenSSL's TLS. It has one thread, and no
// routing, hedges, timeouts or checksums. It compares every entry with the file's, and prints the nanoseconds of CPU a key
// without that check. The plan is 32-bit numbers:
//
//     plan = servers port* warmUpReads read*
//     read = microsecondsAfterTheLast (key server){100}
#include "wide.h"

typedef struct {
  SSL *tls;
  int keys, wanted[BATCH_KEYS];
  uint8_t *reply;
  size_t received;
} Server;

static uint8_t *entries, *plan, *replies;
static size_t entries_bytes, entry_bytes;
static int poll;

static uint32_t next_number(void) { return get((plan += 4) - 4, 4); }

static void connect_to(Server *server, int port, SSL_CTX *context) {
  struct sockaddr_in address = loopback(port);
  int socket = new_socket();
  if (connect(socket, (void *)&address, sizeof address)) err(1, "connect");
  server->tls = SSL_new(context);
  SSL_set_fd(server->tls, socket);
  if (SSL_connect(server->tls) != 1) errx(1, "the handshake failed");
  watch(poll, socket, server);
}

static void send_get(Server *server) {
  uint8_t request[FRAME_HEADER + REQUEST_HEADER + BATCH_KEYS * (2 + KEY_BYTES) + 8];
  uint8_t *at = put_frame_header(request, REQUEST_HEADER + server->keys * (2 + KEY_BYTES) + 8, 1);
  at = put(put(put(put(at, /* dataset */ 1, 8), /* version */ 1, 8), /* wait */ 0, 4), /* as stored */ 1, 1);
  at = put(put(at, server->keys, 4), /* view */ 0, 4);
  for (int i = 0; i < server->keys; i++) {
    at = mempcpy(put(at, KEY_BYTES, 2), "key:", KEY_PREFIX) + KEY_BYTES - KEY_PREFIX;
    for (int digit = 1, rest = server->wanted[i]; digit <= KEY_BYTES - KEY_PREFIX; digit++, rest /= 10) at[-digit] = '0' + rest % 10;
  }
  at = put(put(at, /* timeout */ 10000, 4), /* schemas */ 0, 4);
  if (SSL_write(server->tls, request, at - request) <= 0) errx(1, "a request can't be sent");
}

// Whether its reply is now whole.
static bool receive(Server *server) {
  for (size_t length = reply_bytes(server->keys, entry_bytes); server->received < length;) {
    int received = SSL_read(server->tls, server->reply + server->received, length - server->received);
    if (received <= 0 && SSL_get_error(server->tls, received) == SSL_ERROR_WANT_READ) return false;
    if (received <= 0) errx(1, "a connection has ended");
    server->received += received;
  }
  return true;
}

// Returns the number of servers that it asked.
static int read_next(Server *servers, Server **asked) {
  int count = 0;
  for (int i = 0; i < BATCH_KEYS; i++) {
    int key = next_number();
    Server *server = servers + next_number();
    if (!server->keys) asked[count++] = server;
    server->wanted[server->keys++] = key;
  }
  uint8_t *room = replies;
  for (int i = 0; i < count; i++) {
    asked[i]->reply = room;
    room += reply_bytes(asked[i]->keys, entry_bytes);
    send_get(asked[i]);
  }
  for (int awaited = count; awaited > 0;) {
    struct epoll_event ready[MOST_EVENTS];
    int events = epoll_wait(poll, ready, MOST_EVENTS, 60000);
    if (events == 0) errx(1, "no answer in a minute");
    for (int i = 0; i < events; i++) awaited -= receive(ready[i].data.ptr);
  }
  return count;
}

static void check(Server *server) {
  for (int i = 0; i < server->keys; i++) {
    uint8_t *entry = server->reply + FRAME_HEADER + REPLY_HEADER + i * entry_bytes;
    if (memcmp(entry, entries + server->wanted[i] * entry_bytes, entry_bytes)) errx(1, "a read gave a wrong answer");
  }
  server->keys = server->received = 0;
}

int main(int argc, char **argv) {
  if (argc != 4) errx(2, "usage: floor ENTRIES ENTRY_BYTES PLAN");
  size_t plan_bytes;
  entries = map_file(argv[1], &entries_bytes);
  entry_bytes = atol(argv[2]);
  plan = map_file(argv[3], &plan_bytes);
  uint8_t *plan_end = plan + plan_bytes;
  replies = malloc(BATCH_KEYS * reply_bytes(1, entry_bytes));
  poll = epoll_create1(0);

  SSL_CTX *context = new_context(TLS_client_method());
  int count = next_number();
  Server *servers = calloc(count, sizeof *servers), *asked[BATCH_KEYS];
  for (int i = 0; i < count; i++) connect_to(servers + i, next_number(), context);

  int64_t reads = -(int64_t)next_number(), due = nanos(CLOCK_MONOTONIC), cpu = 0;
  while (plan < plan_end) {
    int64_t cpu_before = nanos(CLOCK_THREAD_CPUTIME_ID);
    due += 1000L * next_number();
    clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){due / 1000000000, due % 1000000000}, NULL);
    int messages = read_next(servers, asked);
    if (reads++ >= 0) cpu += nanos(CLOCK_THREAD_CPUTIME_ID) - cpu_before;
    for (int i = 0; i < messages; i++) check(asked[i]);
  }
  printf("%ld\n", cpu / reads / BATCH_KEYS);
}
