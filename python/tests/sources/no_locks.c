/* Preloaded. Only what is in memory can be locked, as where homes are on Lustre. */
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int flock(int descriptor, int operation) {
    struct stat file, memory;
    if (fstat(descriptor, &file) == 0 && stat("/dev/shm", &memory) == 0 && file.st_dev != memory.st_dev) {
        errno = ENOSYS;
        return -1;
    }
    return syscall(SYS_flock, descriptor, operation);
}
