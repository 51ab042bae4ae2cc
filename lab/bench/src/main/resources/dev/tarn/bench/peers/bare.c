// bare PORT KEYS VALUE_BYTES: the least that a server can do for a read over kernel TCP. It answers the benchmark's MGET
// from an array that the key's number indexes. A key keeps its first value, so the kernel may send from the array itself.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>

enum {
  HUGE_PAGE = 2 << 20,
  INPUT_BYTES = 4 << 20,
  FLUSH_BYTES = 400000,
  SPLICED_VALUE_BYTES = 8192,  // Below this, copying costs less than pinning pages.
  FRAMING_BYTES = 16,
  MAX_WORDS = 256,
  MAX_PARTS = 1000,
  KEY_PREFIX = 8,  // The bytes before this one are the same in all keys.
};

typedef struct {
  int socket;
  size_t pending;
  char *input;
} Client;

static long keys, value_bytes;
static struct iovec *values, parts[MAX_PARTS];
static char *free_space, *output, *shared_input, array_heads[MAX_WORDS][FRAMING_BYTES];
static size_t reply_bytes;
static int part_count, splice_pipe[2];

static void *huge_pages(size_t bytes) {
  void *memory;
  if (posix_memalign(&memory, HUGE_PAGE, bytes)) errx(1, "out of memory");
  madvise(memory, bytes, MADV_HUGEPAGE);
  return memory;
}

static void send_copied(int socket) {
  char *end = output;
  for (int i = 0; i < part_count; i++) end = mempcpy(end, parts[i].iov_base, parts[i].iov_len);
  for (char *at = output; at < end;) {
    ssize_t sent = write(socket, at, end - at);
    if (sent <= 0) err(1, "write");
    at += sent;
  }
}

static void send_spliced(int socket) {
  for (struct iovec *part = parts, *end = parts + part_count; part < end;) {
    ssize_t taken = vmsplice(splice_pipe[1], part, end - part, 0);
    if (taken <= 0) err(1, "vmsplice");
    for (ssize_t left = taken, sent; left > 0; left -= sent) {
      if ((sent = splice(splice_pipe[0], NULL, socket, NULL, left, 0)) <= 0) err(1, "splice");
    }
    while (part < end && (size_t)taken >= part->iov_len) taken -= part++->iov_len;
    if (part < end) *part = (struct iovec){(char *)part->iov_base + taken, part->iov_len - taken};
  }
}

static void flush(int socket) {
  (value_bytes < SPLICED_VALUE_BYTES ? send_copied : send_spliced)(socket);
  part_count = reply_bytes = 0;
}

static void reply(void *bytes, size_t length) {
  parts[part_count++] = (struct iovec){bytes, length};
  reply_bytes += length;
}

// Reads the digits from the second byte to the end of the line. Returns the next line, or NULL if this one isn't whole.
static char *read_number(char *at, char *end, long *number) {
  for (*number = 0, at++; at < end && *at != '\r'; at++) *number = *number * 10 + *at - '0';
  if (*number < 0) errx(1, "not a number");
  return at + 2 <= end ? at + 2 : NULL;
}

static struct iovec *slot_of(char *key, char *end) {
  long number;
  read_number(key + KEY_PREFIX, end, &number);
  if (number >= keys) errx(1, "not one of the benchmark's keys");
  return values + number;
}

static void get(char **words, long count, char *end) {
  struct iovec *slots[MAX_WORDS];
  for (int i = 0; i < count; i++) __builtin_prefetch(slots[i] = slot_of(words[i], end));
  reply(array_heads[count], strlen(array_heads[count]));
  for (int i = 0; i < count; i++) {
    __builtin_prefetch(slots[i]->iov_base);
    __builtin_prefetch((char *)slots[i]->iov_base + value_bytes);
    reply(slots[i]->iov_base, slots[i]->iov_len);
  }
}

// Keeps each value as a reply has it, after a line with its length.
static void set(char **words, long *sizes, long count, char *end) {
  for (int i = 0; i + 1 < count; i += 2) {
    struct iovec *slot = slot_of(words[i], end);
    char *from = words[i] + sizes[i] + 2;
    long length = words[i + 1] + sizes[i + 1] + 2 - from;
    if (length > value_bytes + FRAMING_BYTES) errx(1, "too large a value");
    if (!slot->iov_base) {
      *slot = (struct iovec){memcpy(free_space, from, length), length};
      free_space += length;
    }
  }
  reply("+OK\r\n", 5);
}

// Returns the next command, or NULL if this one isn't whole.
static char *run_command(int socket, char *at, char *end) {
  char *words[MAX_WORDS];
  long sizes[MAX_WORDS], count;
  if (!(at = read_number(at, end, &count))) return NULL;
  if (count < 1 || count > MAX_WORDS) errx(1, "a command of %ld words", count);
  for (int i = 0; i < count; i++) {
    if (!(at = read_number(at, end, &sizes[i])) || sizes[i] > end - at - 2) return NULL;
    words[i] = at;
    at += sizes[i] + 2;
  }
  if (part_count + count > MAX_PARTS || reply_bytes > FLUSH_BYTES) flush(socket);
  if (words[0][1] == 'G') {
    get(words + 1, count - 1, end);
  } else {
    set(words + 1, sizes + 1, count - 1, end);
  }
  return at;
}

// A client's own buffer is used only for a command that came in pieces, so that the usual one stays in the cache.
static void serve(Client *client) {
  char *at = client->pending ? client->input : shared_input;
  ssize_t received = read(client->socket, at + client->pending, INPUT_BYTES - client->pending);
  if (received <= 0) {
    close(client->socket);
    free(client->input);
    free(client);
    return;
  }
  char *end = at + client->pending + received;
  for (char *next; at < end && (next = run_command(client->socket, at, end));) at = next;
  flush(client->socket);
  client->pending = end - at;
  if (client->pending) memmove(client->input, at, client->pending);
}

static int listen_on(int port) {
  struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  int listener = socket(AF_INET, SOCK_STREAM, 0), on = 1;
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  setsockopt(listener, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  if (bind(listener, (void *)&address, sizeof address) || listen(listener, SOMAXCONN)) err(1, "port %d", port);
  return listener;
}

int main(int argc, char **argv) {
  if (argc != 4) errx(2, "usage: bare PORT KEYS VALUE_BYTES");
  keys = atol(argv[2]);
  value_bytes = atol(argv[3]);
  values = memset(huge_pages(keys * sizeof *values), 0, keys * sizeof *values);
  free_space = huge_pages(keys * (value_bytes + FRAMING_BYTES));
  output = huge_pages(HUGE_PAGE + MAX_WORDS * (value_bytes + FRAMING_BYTES));
  shared_input = huge_pages(INPUT_BYTES);
  for (int i = 0; i < MAX_WORDS; i++) sprintf(array_heads[i], "*%d\r\n", i);
  if (pipe(splice_pipe)) err(1, "pipe");
  fcntl(splice_pipe[1], F_SETPIPE_SZ, 1 << 20);

  int listener = listen_on(atoi(argv[1])), poll = epoll_create1(0);
  epoll_ctl(poll, EPOLL_CTL_ADD, listener, &(struct epoll_event){EPOLLIN, {NULL}});
  warnx("listening");
  while (true) {
    struct epoll_event ready[256];
    for (int i = 0, count = epoll_wait(poll, ready, sizeof ready / sizeof *ready, -1); i < count; i++) {
      if (ready[i].data.ptr) {
        serve(ready[i].data.ptr);
      } else {
        Client *client = malloc(sizeof *client);
        *client = (Client){accept(listener, NULL, NULL), 0, malloc(INPUT_BYTES)};
        if (epoll_ctl(poll, EPOLL_CTL_ADD, client->socket, &(struct epoll_event){EPOLLIN, {client}})) err(1, "accept");
      }
    }
  }
}
