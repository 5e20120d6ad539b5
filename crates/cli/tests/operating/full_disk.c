// Preloaded into the program, this finds no room for the first write to the inode FULL_INODE.
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pwrite64(int descriptor, const void *bytes, size_t length, off64_t offset) {
    static int writes;
    struct stat file;
    if (fstat(descriptor, &file) == 0 && file.st_ino == strtoul(getenv("FULL_INODE"), NULL, 10)
        && __atomic_fetch_add(&writes, 1, __ATOMIC_SEQ_CST) == 0) {
        errno = ENOSPC;
        return -1;
    }
    return syscall(SYS_pwrite64, descriptor, bytes, length, offset);
}
