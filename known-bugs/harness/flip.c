// LD_PRELOAD: a memory error. When the file $FLIP appears, with 16 bytes, one bit flips wherever this process's heap has them at an aligned address.
#define _GNU_SOURCE
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
static void *watch(void *_) {
  static uint64_t sought[2];
  for (;; usleep(5000)) {
    FILE *f = fopen(getenv("FLIP"), "r");
    if (!f) continue;
    setbuf(f, 0), fread(sought, 16, 1, f), fclose(f);
    FILE *maps = fopen("/proc/self/maps", "r");
    char line[600], mode[8]; unsigned long from, to, inode; int count = 0; unsigned char in[512];
    while (fgets(line, sizeof line, maps))
      if (sscanf(line, "%lx-%lx %s %*s %*s %lu", &from, &to, mode, &inode) == 4 && mode[1] == 'w' && !inode && to - from > 3 << 20)
        for (unsigned long n; (n = (to - from) / 4096 < 512 ? (to - from) / 4096 : 512) && !mincore((void *)from, n * 4096, in); from += n * 4096)
          for (unsigned long page = 0; page < n; page++)
            for (uint64_t *p = (uint64_t *)(from + page * 4096), *end = p + 511; in[page] & 1 && p < end; p++)
              if (p != sought && p[0] == sought[0] && p[1] == sought[1]) p[0] ^= 1 << 16, count++;
    fclose(maps), fprintf(stderr, "flipped %d\n", count), unlink(getenv("FLIP"));
  }
}
__attribute__((constructor)) static void begin(void) { pthread_t t; pthread_create(&t, 0, watch, 0); }
