// A game on the C library that quits by closing its session's connection: `quitter ADDRESSES`, in a folder with cert.pem.
// SIGUSR1 has it close at the start of its next frame, and SIGUSR2 pauses its frames until then, as a loading screen does.
#include <signal.h>
#include <stdio.h>
#include <time.h>
#include "moorline.h"

static volatile sig_atomic_t quits, is_loading;
static void on_signal(int number) { quits = number == SIGUSR1, is_loading = !quits; }

int main(int _, char **arguments) {
    static char pem[8192];
    if (!fread(pem, 1, sizeof pem - 1, fopen("cert.pem", "r"))) return 2;
    setvbuf(stdout, NULL, _IOLBF, 0);
    signal(SIGUSR1, on_signal), signal(SIGUSR2, on_signal);
    MoorlineConfig config = {.size = sizeof config, .alpn = "harbor/1", .pinned_pem = pem};
    MoorlineSessionConfig own = {.size = sizeof own, .gives_connections = 1, .token = (uint8_t *)"Ada", .token_length = 3};
    MoorlineClient client;
    MoorlineSession session;
    MoorlineConnection connection = 0;
    MoorlineRoom room;
    if (moorline_client_new(&config, &client) || moorline_session_new(client, arguments[1], "localhost", &own, &session) ||
        moorline_room_join(session, 7, NULL, &room))
        return puts(moorline_last_error()), 2;
    for (;; nanosleep(&(struct timespec){.tv_nsec = 20000000}, NULL)) {
        if (is_loading) continue;
        if (quits) quits = 0, printf("close says %d\n", moorline_connection_close(connection, true, 0, "quit"));
        MoorlineEvent event;
        while (moorline_client_poll(client, &event) == MOORLINE_STATUS_OK) switch (event.kind) {
            case MOORLINE_EVENT_KIND_CONNECTED: connection = event.connection, puts("connected"); break;
            case MOORLINE_EVENT_KIND_SILENT: puts("silent"); break;
            case MOORLINE_EVENT_KIND_CLOSED: printf("closed %d\n", event.status); break;
            case MOORLINE_EVENT_KIND_SESSION_ENDED: return printf("ended %d\n", event.status), 0;
            default: break;
        }
    }
}
