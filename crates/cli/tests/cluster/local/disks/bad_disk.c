// Preloaded, this gives the disk tier the fault that FAULT names.

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int has(const char *fault) { return !strcmp(getenv("FAULT"), fault); }

static int is_file(int fd, const char *name) {
    char link[32], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/chainload-disk/") &&
           !strcmp(strrchr(path, '/') + 1, name);
}

static void hang(void) {
    dprintf(2, "a call is stuck\n");
    for (;;) pause();
}

// sector: the first block of each record and of all marks cannot be read.
static int is_bad(int fd, off_t offset) {
    return has("sector") && offset < 4096 && (is_file(fd, "record") || is_file(fd, "marks")) && (errno = EIO);
}

ssize_t read(int fd, void *buffer, size_t count) {
    int before = errno;
    off_t offset = lseek(fd, 0, SEEK_CUR);
    errno = before;
    return is_bad(fd, offset) ? -1 : syscall(SYS_read, fd, buffer, count);
}

ssize_t pread64(int fd, void *buffer, size_t count, off_t offset) {
    return is_bad(fd, offset) ? -1 : syscall(SYS_pread64, fd, buffer, count, offset);
}

// write: no write of data ends.
ssize_t pwrite64(int fd, const void *buffer, size_t count, off_t offset) {
    if (has("write") && is_file(fd, "data")) hang();
    return syscall(SYS_pwrite64, fd, buffer, count, offset);
}

// btrfs: only sync_file_range heeds its range. The other calls write all that is left, which takes too long.
static off_t written_out;

int sync_file_range(int fd, off64_t offset, off64_t count, unsigned flags) {
    if (offset <= written_out) written_out = offset + count;
    return 0;
}

int msync(void *address, size_t count, int flags) {
    if (has("btrfs")) hang();
    return syscall(SYS_msync, address, count, flags);
}

int fsync(int fd) {
    struct stat found;
    if (has("btrfs") && is_file(fd, "data") && !fstat(fd, &found) && found.st_size > written_out) hang();
    return syscall(SYS_fsync, fd);
}
