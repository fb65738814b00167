// Preloaded, this gives the disk tier the fault that FAULT names.

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int has(const char *fault) { return !strcmp(getenv("FAULT"), fault); }

static int is_named(const char *path, const char *name) {
    return strrchr(path, '/') && !strcmp(strrchr(path, '/') + 1, name);
}

static int is_in(int fd, const char *folder, const char *name) {
    char link[32], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(path, folder) && is_named(path, name);
}

static int is_file(int fd, const char *name) { return is_in(fd, "/chainload-disk/", name); }

static void hang(void) {
    dprintf(2, "a call is stuck\n");
    for (;;) pause();
}

// sector: the first block of each record and of all marks cannot be read.
static int is_bad(int fd, off_t offset) {
    return has("sector") && offset < 4096 && (is_file(fd, "record") || is_file(fd, "marks")) && (errno = EIO);
}

// outrun: each read of storage takes a while, and fails. The disk hangs until the first begins. From then on its data
// opens in 1.5 s, or just as the next begins, which is too late.
static _Atomic int reads_begun;

static int is_storage_failing(int fd) {
    if (!has("outrun") || !is_in(fd, "/store/", "0")) return 0;
    reads_begun++;
    usleep(500000);
    return errno = EIO;
}

int open64(const char *path, int flags, ...) {
    if (has("outrun") && is_named(path, "data"))
        for (int before = reads_begun, steps = 0; reads_begun == before && (!before || steps < 30); steps++)
            usleep(50000);
    va_list rest;
    va_start(rest, flags);
    mode_t mode = flags & O_CREAT ? va_arg(rest, mode_t) : 0;
    va_end(rest);
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}

ssize_t read(int fd, void *buffer, size_t count) {
    int before = errno;
    off_t offset = lseek(fd, 0, SEEK_CUR);
    errno = before;
    return is_bad(fd, offset) || is_storage_failing(fd) ? -1 : syscall(SYS_read, fd, buffer, count);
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
