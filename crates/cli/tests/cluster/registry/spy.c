// Preloaded, this notes syncs, unlinks and look-ups in the file $SPY_LOG. Names in `.invalid` never resolve.
// Once the file $SPY_LOG.later exists, the time of day is two days later. With $SPY_LOG.slow, a hard link is late.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static void note(const char *call, const char *subject) {
    int log = open(getenv("SPY_LOG"), O_WRONLY | O_APPEND | O_CREAT, 0600);
    dprintf(log, "%s %s\n", call, subject);
    close(log);
}

int fsync(int fd) {
    char link[32], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0) note("fsync", path);
    return syscall(SYS_fsync, fd);
}

int unlink(const char *path) {
    note("unlink", path);
    return unlinkat(AT_FDCWD, path, 0);
}

int linkat(int from_dir, const char *from, int to_dir, const char *to, int flags) {
    char slow[4096];
    snprintf(slow, sizeof slow, "%s.slow", getenv("SPY_LOG"));
    if (access(slow, F_OK) == 0) usleep(200000);
    return syscall(SYS_linkat, from_dir, from, to_dir, to, flags);
}

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
    if (name && strstr(name, ".invalid")) {
        note("getaddrinfo", name);
        for (;;) pause();
    }
    __typeof__(getaddrinfo) *real = dlsym(RTLD_NEXT, "getaddrinfo");
    return real(name, service, hints, found);
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    char later[4096];
    int outcome = syscall(SYS_clock_gettime, clock, now);
    if (outcome != 0 || clock != CLOCK_REALTIME) return outcome;
    snprintf(later, sizeof later, "%s.later", getenv("SPY_LOG"));
    if (access(later, F_OK) == 0) now->tv_sec += 2 * 24 * 3600;
    return 0;
}
