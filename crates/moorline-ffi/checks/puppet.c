// Makes one call of moorline.h for each line of its input, and prints what it is told, and then a dot.
// examples/puppeteer drives it. Puppet.cs is its twin.
//
//     puppet CERT.pem [host-thread]
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "moorline.h"

static MoorlineClient client;
static MoorlineSession session;
static MoorlineRoom room;
static MoorlineConnection connection;
static char token[256];
static uint8_t buffer[MOORLINE_MESSAGE_MAX];

static MoorlineStatus check(MoorlineStatus status) {
    if (status < 0) {
        fprintf(stderr, "puppet: %s\n", moorline_last_error());
        exit(1);
    }
    return status;
}

// It starts small, to be told TOO_LARGE.
static void read_room(void) {
    MoorlineRoomEvent it = {.size = sizeof it};
    for (;;) {
        MoorlineStatus status = moorline_room_recv(room, &it, buffer, 16);
        if (status == MOORLINE_STATUS_TOO_LARGE) status = moorline_room_recv(room, &it, buffer, it.length);
        if (check(status) != MOORLINE_STATUS_OK) return;
        printf("room %d %d %d %d %" PRIu32 " %" PRIu64 " %" PRIu64 ":%" PRIu64 " %s %.*s\n", it.kind, it.status, it.fate,
               it.gap, it.count, it.ticket, it.position.epoch, it.position.index, it.player, (int)it.length, buffer);
    }
}

static void handle(MoorlineEvent event) {
    size_t length;
    switch (event.kind) {
    case MOORLINE_EVENT_KIND_TOKEN_WANTED:
        check(moorline_session_log_in(event.session, (const uint8_t *)token, strlen(token)));
        break;
    case MOORLINE_EVENT_KIND_LOGGED_IN:
        puts("logged_in");
        break;
    case MOORLINE_EVENT_KIND_ROOM_READABLE:
        if (event.room == room) read_room();
        break;
    case MOORLINE_EVENT_KIND_ANSWERED:
        check(moorline_request_answer(event.request, buffer, sizeof buffer, &length));
        printf("answer %.*s\n", (int)length, buffer);
        check(moorline_request_free(event.request));
        break;
    case MOORLINE_EVENT_KIND_SESSION_ENDED:
        printf("session_ended %d\n", event.status);
        break;
    case MOORLINE_EVENT_KIND_CONNECTED:
        connection = event.connection;
        break;
    case MOORLINE_EVENT_KIND_CLOSED:
        check(moorline_connection_free(event.connection));
        connection = 0;
        break;
    case MOORLINE_EVENT_KIND_READABLE:
        while (moorline_stream_recv(event.stream, buffer, sizeof buffer, &length) == MOORLINE_STATUS_OK)
            printf("stream %.*s\n", (int)length, buffer);
        break;
    case MOORLINE_EVENT_KIND_DATAGRAM_READY:
        while (moorline_datagram_recv(event.connection, buffer, sizeof buffer, &length) == MOORLINE_STATUS_OK)
            printf("datagram %.*s\n", (int)length, buffer);
        break;
    default:
        break;
    }
}

static void obey(const char *verb, const char *first, const char *second) {
    if (!strcmp(verb, "session") || !strcmp(verb, "patient_session")) {
        MoorlineSessionConfig config = {.size = sizeof config, .gives_connections = 1};
        snprintf(token, sizeof token, "%s", second);
        if (!strcmp(verb, "patient_session"))
            config = (MoorlineSessionConfig){
                .size = sizeof config, .token = (const uint8_t *)token, .token_length = strlen(token), .patience_ms = 600000};
        check(moorline_session_new(client, first, "localhost", &config, &session));
    } else if (!strcmp(verb, "join")) {
        MoorlineRoomConfig config = {.size = sizeof config, .history = !strcmp(second, "oldest")};
        sscanf(second, "%" SCNu64 ":%" SCNu64, &config.from.epoch, &config.from.index);
        check(moorline_room_join(session, strtoull(first, NULL, 10), &config, &room));
    } else if (!strcmp(verb, "publish")) {
        uint64_t ticket = 0;
        MoorlineStatus status = moorline_room_publish(room, (const uint8_t *)second, strlen(second), atoi(first), &ticket);
        printf("published %d %" PRIu64 "\n", status, ticket);
    } else if (!strcmp(verb, "request")) {
        MoorlineRequest request;
        check(moorline_request_send(session, (const uint8_t *)first, strlen(first), &request));
    } else if (!strcmp(verb, "raw")) {
        // The connection may have just ended, and the puppeteer asks again.
        MoorlineStream stream;
        if (moorline_stream_open(connection, true, &stream) != MOORLINE_STATUS_OK) return;
        moorline_stream_post(stream, (const uint8_t *)"Es", 2);
        moorline_stream_finish(stream);
        moorline_datagram_send(connection, (const uint8_t *)"d", 1, 0, 0, 0);
    } else if (!strcmp(verb, "poll")) {
        MoorlineEvent event;
        while (check(moorline_client_poll(client, &event)) == MOORLINE_STATUS_OK) handle(event);
    } else if (!strcmp(verb, "hurry")) {
        check(moorline_room_hurry(room));
    } else if (!strcmp(verb, "suspend")) {
        check(moorline_session_hurry(session));
    } else if (!strcmp(verb, "leave")) {
        check(moorline_room_leave(room));
    } else if (!strcmp(verb, "rebind")) {
        check(moorline_client_rebind(client, NULL));
    } else if (!strcmp(verb, "close")) {
        check(moorline_session_close(session, true));
    } else if (!strcmp(verb, "addresses")) {
        check(moorline_session_set_addresses(session, first, "localhost"));
    } else if (!strcmp(verb, "abort")) {
        check(moorline_session_close(session, false));
        check(moorline_session_free(session));
    } else {
        abort();
    }
}

int main(int count, char **arguments) {
    static char certificate[16384], line[2 * MOORLINE_MESSAGE_MAX];
    FILE *file = count > 1 ? fopen(arguments[1], "r") : NULL;
    if (!file || !fread(certificate, 1, sizeof certificate - 1, file)) abort();
    fclose(file);
    MoorlineConfig config = {.size = sizeof config, .alpn = "harbor/1", .trust_pem = certificate, .host_thread = count > 2};
    check(moorline_client_new(&config, &client));
    while (fgets(line, sizeof line, stdin)) {
        const char *verb = strtok(line, " \n"), *first = strtok(NULL, " \n"), *second = strtok(NULL, " \n");
        obey(verb, first ? first : "", second ? second : "");
        puts(".");
        fflush(stdout);
    }
    moorline_shutdown();
}
