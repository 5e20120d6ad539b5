// Loaded into a node, this notes what each positioned write replaced and which writes have been synced, so that
// power.py can undo the others after a kill. It also slows each sync, which widens the window for a cut.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

enum kind { WRITING, WRITTEN, WRITTEN_DURABLY, SYNCING, SYNCED, SETTLED, ALL_SETTLED };

// The bytes that a write replaces follow its note.
struct note {
    uint64_t kind, ticket, inode, size, offset, length, replaced;
};

static int notes = -1;
static uint64_t tickets;

__attribute__((constructor)) static void open_notes(void) {
    notes = open(getenv("POWER_NOTES"), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
    tickets = (uint64_t)getpid() << 40;
}

// The node may have opened the file only to write.
static ssize_t read_anew(int file, char *bytes, size_t length, off_t offset) {
    char path[32];
    snprintf(path, sizeof path, "/proc/self/fd/%d", file);
    int reader = open(path, O_RDONLY | O_CLOEXEC);
    ssize_t done = pread(reader, bytes, length, offset);
    if (done < 0) perror("power.c"), abort();
    close(reader);
    return done;
}

static uint64_t begin(enum kind kind, int file, off_t offset, size_t length) {
    struct stat about;
    if (fstat(file, &about)) abort();
    char *old = malloc(length + 1);
    ssize_t replaced = offset < about.st_size && length ? read_anew(file, old, length, offset) : 0;
    uint64_t ticket = __atomic_add_fetch(&tickets, 1, __ATOMIC_RELAXED);
    struct note note = {kind, ticket, about.st_ino, about.st_size, offset, length, replaced};
    if (writev(notes, (struct iovec[]){{&note, sizeof note}, {old, replaced}}, 2) < 0) abort();
    free(old);
    return ticket;
}

static void end(enum kind kind, uint64_t ticket) {
    if (kind != WRITTEN) usleep(random() % 16 ? random() % 8000 : random() % 60000);
    if (write(notes, &(struct note){.kind = kind, .ticket = ticket}, sizeof(struct note)) < 0) abort();
}

ssize_t pwritev2(int file, const struct iovec *parts, int count, off_t offset, int flags) {
    size_t length = 0;
    for (int i = 0; i < count; i++) length += parts[i].iov_len;
    uint64_t ticket = begin(WRITING, file, offset, length);
    ssize_t done = REAL(pwritev2)(file, parts, count, offset, flags);
    end(done >= 0 && flags & (RWF_DSYNC | RWF_SYNC) ? WRITTEN_DURABLY : WRITTEN, ticket);
    return done;
}

ssize_t pwritev(int file, const struct iovec *parts, int count, off_t offset) {
    return pwritev2(file, parts, count, offset, 0);
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off_t offset) {
    return pwritev2(file, &(struct iovec){(void *)bytes, length}, 1, offset, 0);
}

int fsync(int file) {
    uint64_t ticket = begin(SYNCING, file, 0, 0);
    int result = REAL(fsync)(file);
    end(SYNCED, ticket);
    return result;
}

int fdatasync(int file) { return fsync(file); }

// Changes of length and of names are not undone, and neither is what came before them in that file.
int ftruncate64(int file, off_t length) {
    begin(SETTLED, file, 0, 0);
    return REAL(ftruncate64)(file, length);
}

static void settle(int folder, const char *path) {
    int file = openat(folder, path, O_PATH | O_CLOEXEC);
    if (file >= 0) begin(SETTLED, file, 0, 0), close(file);
}

int unlink(const char *path) { return settle(AT_FDCWD, path), REAL(unlink)(path); }

int unlinkat(int folder, const char *path, int flags) {
    return settle(folder, path), REAL(unlinkat)(folder, path, flags);
}

int rename(const char *from, const char *to) { return settle(AT_FDCWD, to), REAL(rename)(from, to); }

int syncfs(int file) { return begin(ALL_SETTLED, file, 0, 0), REAL(syncfs)(file); }
