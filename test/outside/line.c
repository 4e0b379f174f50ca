/* line DEVICE_FD RULES_FD: sends each packet of a TUN device back into it, late or not at all.
   The rules are a delay and a share of loss, by the last bytes of the two addresses. It prints its own stalls. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

typedef struct { double due; int size; unsigned char *bytes; } Held;
enum { room = 1 << 20 };
static Held heap[room];
static int held;

static double now(void) {
    struct timespec t;
    clock_gettime(CLOCK_REALTIME, &t);
    return t.tv_sec + t.tv_nsec / 1e9;
}

static void push(double due, unsigned char *p, int size) {
    int i = held++;
    for (; i && heap[(i - 1) / 2].due > due; i = (i - 1) / 2) heap[i] = heap[(i - 1) / 2];
    heap[i] = (Held){due, size, memcpy(malloc(size), p, size)};
}

static void pop(void) {
    free(heap[0].bytes);
    Held last = heap[--held];
    int i = 0;
    for (int c; (c = 2 * i + 1) < held; i = c) {
        c += c + 1 < held && heap[c + 1].due < heap[c].due;
        if (heap[c].due >= last.due) break;
        heap[i] = heap[c];
    }
    heap[i] = last;
}

int main(int argc, char **argv) {
    int device = atoi(argv[1]), n;
    volatile float (*rules)[256][2] = mmap(0, 1 << 19, PROT_READ, MAP_SHARED, atoi(argv[2]), 0);
    unsigned char p[2000];
    setlinebuf(stdout);
    for (double last = now();; usleep(700)) {
        double t = now();
        if (t - last > .06) printf("{\"e\": \"stall\", \"t0\": %.3f, \"t\": %.3f}\n", last, t);
        for (last = t; held && heap[0].due <= t; pop()) write(device, heap[0].bytes, heap[0].size);
        for (int k = 0; k < 2000 && (n = read(device, p, sizeof p)) > 0; k++)
            if (p[0] == 0x45 && drand48() >= rules[p[15]][p[19]][1] && held < room) push(now() + rules[p[15]][p[19]][0], p, n);
    }
}
