// Preloaded into the program, this fails each read that touches the third 4096 bytes of the inode BAD_INODE.
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int fails(int descriptor, size_t length, off64_t offset) {
    struct stat file;
    if (fstat(descriptor, &file) != 0 || file.st_ino != strtoul(getenv("BAD_INODE"), NULL, 10)) return 0;
    if (offset < 0) offset = lseek(descriptor, 0, SEEK_CUR);
    if (offset >= 3 * 4096 || offset + length <= 2 * 4096) return 0;
    errno = EIO;
    return 1;
}

ssize_t read(int descriptor, void *bytes, size_t length) {
    return fails(descriptor, length, -1) ? -1 : syscall(SYS_read, descriptor, bytes, length);
}

ssize_t pread64(int descriptor, void *bytes, size_t length, off64_t offset) {
    return fails(descriptor, length, offset) ? -1 : syscall(SYS_pread64, descriptor, bytes, length, offset);
}
