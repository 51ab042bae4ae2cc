// The links between three regions, as a delay line on a TUN device. Usage: links DEVICE MBIT_PER_SECOND
//
// A packet to 127.77.CALLER.CALLEE comes back half a round trip later with its addresses swapped, which keeps its checksums right.
// So the kernel's own TCP runs at both ends. The program exits when its standard input closes.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if_tun.h>
#include <linux/virtio_net.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

#define REGIONS 3
#define MS 1000000L
#define SECOND (1000 * MS)
// A link drops what would wait longer than this, as a router's full buffer does.
#define QUEUE_NS (50 * MS)
#define LARGEST_PACKET (sizeof(struct virtio_net_hdr) + 65536)
#define READS_PER_TURN 16

static const long ROUND_TRIP_MS[REGIONS][REGIONS] = {{0, 30, 80}, {30, 0, 50}, {80, 50, 0}};

struct packet {
    struct packet *next;
    long due_ns, size;
    unsigned char bytes[];
};

static struct link {
    struct packet *first, *last;
    long busy_until_ns;
} links[REGIONS * REGIONS];

static long now_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * SECOND + now.tv_nsec;
}

// Swaps the addresses, and returns the packet's link, or null if it has none.
static struct link *turn_round(unsigned char *packet) {
    struct iphdr ip;
    struct tcphdr tcp;
    memcpy(&ip, packet, sizeof ip);
    memcpy(&tcp, packet + 4 * ip.ihl, sizeof tcp);
    unsigned mirror = ip.daddr, caller = ntohl(mirror) >> 8 & 255, callee = ntohl(mirror) & 255;
    if (ip.version != 4 || ip.protocol != IPPROTO_TCP || caller >= REGIONS || callee >= REGIONS) return NULL;
    ip.daddr = ip.saddr;
    ip.saddr = mirror;
    memcpy(packet, &ip, sizeof ip);
    // The kernel gives callers higher ports than any node listens on.
    return &links[ntohs(tcp.source) > ntohs(tcp.dest) ? caller * REGIONS + callee : callee * REGIONS + caller];
}

static void receive(int device, long mbit) {
    static unsigned char bytes[LARGEST_PACKET];
    long size;
    for (int i = 0; i < READS_PER_TURN && (size = read(device, bytes, sizeof bytes)) > 0; i++) {
        struct link *link = turn_round(bytes + sizeof(struct virtio_net_hdr));
        long now = now_ns();
        if (!link || link->busy_until_ns - now > QUEUE_NS) continue;
        link->busy_until_ns = (link->busy_until_ns > now ? link->busy_until_ns : now) + size * 8000 / mbit;
        long number = link - links, delay = ROUND_TRIP_MS[number / REGIONS][number % REGIONS] * MS / 2;
        struct packet *packet = malloc(sizeof *packet + size);
        *packet = (struct packet){NULL, link->busy_until_ns + delay, size};
        memcpy(packet->bytes, bytes, size);
        *(link->first ? &link->last->next : &link->first) = packet;
        link->last = packet;
    }
}

// Returns when the next packet is due.
static long deliver(int device) {
    long now = now_ns(), next = now + SECOND / 2;
    for (struct link *link = links; link < links + REGIONS * REGIONS; link++) {
        struct packet *packet;
        while ((packet = link->first) && packet->due_ns <= now) {
            if (write(device, packet->bytes, packet->size) < 0) perror("links: a packet is lost");
            link->first = packet->next;
            free(packet);
        }
        if (packet && packet->due_ns < next) next = packet->due_ns;
    }
    return next;
}

int main(int count, char **arguments) {
    if (count != 3) return 2;
    // With the offloads a packet carries up to 64 KiB, as on a real network card, so that one thread carries gigabits.
    struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR};
    strncpy(request.ifr_name, arguments[1], IFNAMSIZ - 1);
    int device = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
    if (device < 0 || ioctl(device, TUNSETIFF, &request) || ioctl(device, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4)) {
        perror("links: /dev/net/tun");
        return 1;
    }
    puts("ready");
    fflush(stdout);
    struct pollfd watched[] = {{device, POLLIN, 0}, {STDIN_FILENO, POLLIN, 0}};
    while (!watched[1].revents) {
        receive(device, atol(arguments[2]));
        long next = deliver(device), wait = next - now_ns();
        ppoll(watched, 2, &(struct timespec){0, wait > 0 ? wait : 0}, NULL);
    }
    return 0;
}
