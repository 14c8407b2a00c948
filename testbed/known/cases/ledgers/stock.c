// Preloaded, it gives one process the socket buffers of a stock kernel without CAP_NET_ADMIN: rmem_max = wmem_max = 212992.
#define _GNU_SOURCE
#include <errno.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

int setsockopt(int fd, int level, int name, const void *value, socklen_t len) {
    static const int stock = 212992;
    if (level == SOL_SOCKET && (name == SO_RCVBUFFORCE || name == SO_SNDBUFFORCE)) return errno = EPERM, -1;
    if (level == SOL_SOCKET && (name == SO_RCVBUF || name == SO_SNDBUF) && *(const int *)value > stock) value = &stock;
    return syscall(SYS_setsockopt, fd, level, name, value, len);
}
