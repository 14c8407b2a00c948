// A game on the C library, with one raw stream to `moorline gateway`: `phone ADDRESS KIND TCP_PORT TCP_ONLY`, in a folder with cert.pem.
// KIND `echo` sends a number every 100 ms, `tick` only listens to ten records a second, and `slow` to one in 4 s.
// Each line begins with the Unix time. SIGUSR1 is a change of network.
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include "moorline.h"

#define SAY(format, ...) printf("%.2f " format "\n", now(), ##__VA_ARGS__)

static volatile sig_atomic_t has_new_network;
static void on_signal(int _) { has_new_network = 1; }

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_REALTIME, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

int main(int _, char **arguments) {
    static char pem[8192];
    if (!fread(pem, 1, sizeof pem - 1, fopen("cert.pem", "r"))) return 2;
    setvbuf(stdout, NULL, _IOLBF, 0);
    signal(SIGUSR1, on_signal);
    int is_echo = !strcmp(arguments[2], "echo"), period_ms = strcmp(arguments[2], "slow") ? 100 : 4000;
    MoorlineConfig config = {.size = sizeof config, .alpn = "harbor/1", .pinned_pem = pem};
    config.tcp_port = atoi(arguments[3]), config.tcp_only = atoi(arguments[4]);
    MoorlineClient client;
    MoorlineConnection connection;
    MoorlineStream stream = 0;
    if (moorline_client_new(&config, &client) || moorline_connect(client, arguments[1], "localhost", &connection))
        return puts(moorline_last_error()), 2;
    uint8_t sent = 0, heard = 0, bytes[4096];
    double heard_at = now();
    for (int frame = 0;; frame++, nanosleep(&(struct timespec){.tv_nsec = 20000000}, NULL)) {
        if (has_new_network) has_new_network = 0, moorline_client_rebind(client, NULL);
        MoorlineEvent event;
        size_t length;
        while (moorline_client_poll(client, &event) == MOORLINE_STATUS_OK) switch (event.kind) {
            case MOORLINE_EVENT_KIND_CONNECTED:
                SAY("connected by %s", event.is_tcp ? "TCP" : "UDP");
                moorline_stream_open(connection, true, &stream);
                uint8_t ticks[] = {'T', 0, 0, period_ms >> 8, period_ms & 255, 0, 16};
                moorline_stream_post(stream, is_echo ? (uint8_t *)"E" : ticks, is_echo ? 1 : sizeof ticks);
                break;
            case MOORLINE_EVENT_KIND_PATH_CHANGED: SAY("moved to %s", event.is_tcp ? "TCP" : "UDP"); break;
            case MOORLINE_EVENT_KIND_DRAINING: SAY("draining"); break;
            case MOORLINE_EVENT_KIND_SILENT: SAY("silent"); break;
            case MOORLINE_EVENT_KIND_CLOSED:
                SAY("closed after %.1f s with nothing: %s", now() - heard_at, moorline_last_error());
                return 1;
            case MOORLINE_EVENT_KIND_READABLE:
                while (moorline_stream_recv(stream, bytes, sizeof bytes, &length) == MOORLINE_STATUS_OK) {
                    if (now() - heard_at > 1 + period_ms / 1e3) SAY("waited %.1f s", now() - heard_at);
                    heard_at = now();
                    for (size_t at = 0; is_echo && at < length; at++)
                        if (bytes[at] != heard++) return SAY("wrong byte"), 1;
                }
            default: break;
        }
        if (is_echo && stream && frame % 5 == 0) moorline_stream_post(stream, &sent, 1), sent++;
    }
}
