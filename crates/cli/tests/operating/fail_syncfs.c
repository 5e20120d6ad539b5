/* Preloaded, it fails every sync of a whole file system, as a failing disk does. */
#include <errno.h>

int syncfs(int file) {
    errno = EIO;
    return -1;
}
