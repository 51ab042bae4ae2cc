/* The floor of bytes.py: cc -O2 relay.c -lssl -lcrypto -lpthread -o relay && ./relay CERT_AND_KEY.pem FOLDER PIECE_BYTES PIECES PIECES_A_SECOND FILES
 *
 * A writer sends pieces to a leader, which appends each to one of its files, syncs it, and sends it to two followers and a server.
 * A follower does the same for its own server, and a server appends without a sync for each piece. All of it is TLS 1.3 over loopback,
 * with a thread for each node. Nothing is checked, answered, indexed or read back. It prints CPU-seconds for a gigabyte.
 */
#include <arpa/inet.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <openssl/rand.h>
#include <openssl/ssl.h>
#include <pthread.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

#define NEED(holds) ((holds) ? (void)0 : (fprintf(stderr, "failed: %s\n", #holds), exit(1)))
struct node { SSL *in, *out[3]; int outs, syncs; double cpu; pthread_t thread; } nodes[6];
static SSL_CTX *context;
static long piece, pieces, rate, files;
static char *folder;

static SSL *over(int fd) {
  setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
  SSL *ssl = SSL_new(context);
  BIO *out = BIO_new(BIO_f_buffer());
  BIO_set_write_buffer_size(out, 256 << 10);
  SSL_set_bio(ssl, BIO_new_socket(fd, 0), BIO_push(out, BIO_new_socket(fd, 0)));
  SSL_set_read_ahead(ssl, 1);
  SSL_set_default_read_buffer_len(ssl, 256 << 10);
  return ssl;
}

static SSL *link_to(struct node *node) {
  struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  int listener = socket(AF_INET, SOCK_STREAM, 0), fd = socket(AF_INET, SOCK_STREAM, 0);
  NEED(!bind(listener, (void *)&address, sizeof address) && !listen(listener, 1));
  getsockname(listener, (void *)&address, &(socklen_t){sizeof address});
  NEED(!connect(fd, (void *)&address, sizeof address));
  SSL_set_accept_state(node->in = over(accept(listener, 0, 0)));
  SSL *ssl = over(fd);
  SSL_set_connect_state(ssl);
  return ssl;
}

static void send_piece(SSL *ssl, char *bytes) { NEED(SSL_write(ssl, bytes, piece) == piece && BIO_flush(SSL_get_wbio(ssl)) == 1); }

static void *relay(void *own) {
  struct node *node = own;
  char *bytes = malloc(piece), path[4096];
  int fds[files];
  for (int i = 0; i < files; i++) {
    snprintf(path, sizeof path, "%s/relay-%d-%d", folder, (int)(node - nodes), i);
    NEED((fds[i] = open(path, O_CREAT | O_TRUNC | O_WRONLY, 0600)) >= 0);
  }
  for (long i = 0; i < pieces; i++) {
    for (int got = 0, n; got < piece; got += n) NEED((n = SSL_read(node->in, bytes + got, piece - got)) > 0);
    NEED(write(fds[i % files], bytes, piece) == piece);
    for (int k = 0; k < node->outs; k++) send_piece(node->out[k], bytes);
    if (node->syncs || i >= pieces - files) NEED(!fsync(fds[i % files]));
  }
  struct timespec time;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  node->cpu = (time.tv_sec + time.tv_nsec / 1e9) / (piece * pieces / 1e9);
  return 0;
}

int main(int count, char **words) {
  NEED(count == 7);
  folder = words[2], piece = atol(words[3]), pieces = atol(words[4]), rate = atol(words[5]), files = atol(words[6]);
  context = SSL_CTX_new(TLS_method());
  NEED(SSL_CTX_use_certificate_chain_file(context, words[1]) && SSL_CTX_use_PrivateKey_file(context, words[1], SSL_FILETYPE_PEM));
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
  SSL *writer = link_to(nodes);
  for (int i = 0; i < 3; i++) nodes[i].syncs = 1, nodes[i].out[nodes[i].outs++] = link_to(nodes + 3 + i);
  for (int i = 1; i < 3; i++) nodes[0].out[nodes[0].outs++] = link_to(nodes + i);
  for (int i = 0; i < 6; i++) pthread_create(&nodes[i].thread, 0, relay, nodes + i);
  char *bytes = malloc(piece);
  RAND_bytes((unsigned char *)bytes, piece);
  struct timespec due;
  clock_gettime(CLOCK_MONOTONIC, &due);
  for (long i = 0; i < pieces; i++) {
    due.tv_nsec += 1000000000 / rate, due.tv_sec += due.tv_nsec / 1000000000, due.tv_nsec %= 1000000000;
    clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &due, 0);
    send_piece(writer, bytes);
  }
  double sums[2] = {0};
  for (int i = 0; i < 6; i++) pthread_join(nodes[i].thread, 0), sums[i / 3] += nodes[i].cpu / 3;
  printf("CPU-s/GB: log %.2f, server %.2f\n", sums[0], sums[1]);
}
