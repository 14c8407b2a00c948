// Caps a process's socket buffers as a stock Linux does. The real caps, net.core.rmem_max and wmem_max, belong to the
// whole host and not to a network namespace, so the lab may not change them.
#define _GNU_SOURCE
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

static const int STOCK_MAX = 212992;

int setsockopt(int socket, int level, int name, const void *value, socklen_t length) {
    if (level == SOL_SOCKET && (name == SO_RCVBUF || name == SO_SNDBUF) && *(const int *)value > STOCK_MAX) {
        value = &STOCK_MAX;
    }
    return syscall(SYS_setsockopt, socket, level, name, value, length);
}
