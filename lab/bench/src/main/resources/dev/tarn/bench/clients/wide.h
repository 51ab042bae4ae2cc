// What the stand-in servers and the floor's client share. Frames, RequestCodec and ReplyCodec describe the wire.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <openssl/ssl.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

enum {
  FRAME_HEADER = 9,
  GET = 3,
  REQUEST_HEADER = 29,
  COUNT_AT = 21,  // In a request.
  REPLY_HEADER = 20,
  BASE_ENTRY = 5,
  KEY_BYTES = 16,
  KEY_PREFIX = 4,  // The key's number follows, in decimal.
  BATCH_KEYS = 100,
  MOST_EVENTS = 256,
};

static inline int64_t nanos(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return now.tv_sec * 1000000000L + now.tv_nsec;
}

// Numbers are big-endian.
static inline uint8_t *put(uint8_t *at, uint64_t number, int bytes) {
  while (bytes--) *at++ = number >> 8 * bytes;
  return at;
}

static inline uint64_t get(const uint8_t *at, int bytes) {
  uint64_t number = 0;
  while (bytes--) number = number << 8 | *at++;
  return number;
}

static inline uint8_t *put_frame_header(uint8_t *at, size_t length, uint32_t id) {
  return put(put(put(at, length, 4), GET, 1), id, 4);
}

static inline size_t reply_bytes(int keys, size_t entry_bytes) {
  return FRAME_HEADER + REPLY_HEADER + keys * (entry_bytes + 4);
}

static inline uint8_t *map_file(const char *path, size_t *bytes) {
  struct stat facts;
  int file = open(path, O_RDONLY);
  if (file < 0 || fstat(file, &facts)) err(1, "%s", path);
  uint8_t *content = mmap(NULL, *bytes = facts.st_size, PROT_READ, MAP_PRIVATE | MAP_POPULATE, file, 0);
  if (content == MAP_FAILED) err(1, "%s", path);
  return content;
}

// With the options of Tarn's own sockets.
static inline int new_socket(void) {
  int created = socket(AF_INET, SOCK_STREAM, 0), on = 1;
  if (created < 0) err(1, "socket");
  setsockopt(created, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  setsockopt(created, IPPROTO_TCP, TCP_CONGESTION, "cubic", 5);
  return created;
}

static inline struct sockaddr_in loopback(int port) {
  return (struct sockaddr_in){.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
}

// Both clients get the same cipher, and read a record with one system call.
static inline SSL_CTX *new_context(const SSL_METHOD *method) {
  SSL_CTX *context = SSL_CTX_new(method);
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set_read_ahead(context, 1);
  SSL_CTX_set_num_tickets(context, 0);
  return context;
}

static inline void watch(int poll, int socket, void *owner) {
  fcntl(socket, F_SETFL, O_NONBLOCK);
  if (epoll_ctl(poll, EPOLL_CTL_ADD, socket, &(struct epoll_event){EPOLLIN, {owner}})) err(1, "epoll_ctl");
}
