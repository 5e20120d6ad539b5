// Preloaded into the program, this logs what each fsync makes durable to the file named by SYNC_LOG:
// "contents INODE LENGTH" for a file, and "name FOLDER_INODE NAME" for each entry of a folder.
#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int descriptor) {
    struct stat file;
    FILE *log = fopen(getenv("SYNC_LOG"), "a");
    if (!log || fstat(descriptor, &file) != 0) abort();
    if (S_ISDIR(file.st_mode)) {
        DIR *folder = fdopendir(openat(descriptor, ".", O_RDONLY));
        for (struct dirent *entry; (entry = readdir(folder));)
            fprintf(log, "name %lu %s\n", file.st_ino, entry->d_name);
        closedir(folder);
    } else {
        fprintf(log, "contents %lu %ld\n", file.st_ino, file.st_size);
    }
    fclose(log);
    return syscall(SYS_fsync, descriptor);
}
