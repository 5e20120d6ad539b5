// Preloaded into the program, this fails each read of a file whose inode names a file in the folder BAD_INODES.
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

static int fails(int descriptor) {
    struct stat file;
    char path[4096];
    if (fstat(descriptor, &file) != 0 || !S_ISREG(file.st_mode)) return 0;
    snprintf(path, sizeof path, "%s/%lu", getenv("BAD_INODES"), file.st_ino);
    if (access(path, F_OK) != 0) return 0;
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
