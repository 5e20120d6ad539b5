// Preloaded into the program, this holds each sync of a path that contains HANG_PATH while the file HANG_WHILE exists.
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static void hang(int descriptor) {
    char link[32], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, getenv("HANG_PATH"))) return;
    while (access(getenv("HANG_WHILE"), F_OK) == 0) usleep(10000);
}

int fsync(int descriptor) {
    hang(descriptor);
    return syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
    hang(descriptor);
    return syscall(SYS_fdatasync, descriptor);
}
