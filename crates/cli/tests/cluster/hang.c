// Preloaded, this makes every read of a model's file under a folder named `hangs` block for ever.

#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t read(int fd, void *buffer, size_t count) {
    char link[32], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/hangs/") && !strstr(path, "/.chainload/")) {
        for (;;) pause();
    }
    return syscall(SYS_read, fd, buffer, count);
}
