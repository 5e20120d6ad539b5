// Preloaded into the program, this fails three reads of the files whose path contains FAIL_PATH, after FAIL_AFTER that succeed.
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

static int fails(int descriptor) {
    static int reads;
    char link[32], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) < 0 || !strstr(path, getenv("FAIL_PATH"))) return 0;
    int failures = __atomic_fetch_add(&reads, 1, __ATOMIC_SEQ_CST) - atoi(getenv("FAIL_AFTER"));
    if (failures < 0 || failures >= 3) return 0;
    errno = EIO;
    return 1;
}

ssize_t read(int descriptor, void *bytes, size_t length) {
    return fails(descriptor) ? -1 : syscall(SYS_read, descriptor, bytes, length);
}

ssize_t pread64(int descriptor, void *bytes, size_t length, off64_t offset) {
    return fails(descriptor) ? -1 : syscall(SYS_pread64, descriptor, bytes, length, offset);
}

ssize_t preadv2(int descriptor, const struct iovec *parts, int count, off_t offset, int flags) {
    return fails(descriptor) ? -1 : syscall(SYS_preadv2, descriptor, parts, count, offset, 0, flags);
}
