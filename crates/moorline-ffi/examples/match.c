// Two players meet in a room of `moorline gateway`, and talk through a change of network. Every message is checked.
// Then one times an echo.
//
//     match ADDRESS CERT.pem [host-thread]
#define _POSIX_C_SOURCE 200809L
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

#include "moorline.h"

enum { FRAMES = 200, ECHOES = 1000, MESSAGE_SIZE = 6, PATIENCE_S = 60 };

typedef struct {
    MoorlineClient client;
    MoorlineConnection connection;
    MoorlineStream room;
    bool is_connected, has_joined, has_moved, is_closed;
    uint32_t heard;
    uint8_t partial[MESSAGE_SIZE];
    size_t partial_length;
} Player;

static double seconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return (double)now.tv_sec + (double)now.tv_nsec / 1e9;
}

static void expect(bool holds, const char *problem) {
    if (!holds) {
        fprintf(stderr, "match: %s\n", problem);
        exit(1);
    }
}

static MoorlineStatus check(MoorlineStatus status) {
    expect(status >= 0, moorline_last_error());
    return status;
}

// A room message is a big-endian 16-bit length and that many bytes. The first is empty, and confirms the join.
static void read_room(Player *player) {
    for (;;) {
        size_t wanted = player->has_joined ? MESSAGE_SIZE : 2, length;
        uint8_t *rest = player->partial + player->partial_length;
        MoorlineStatus status = moorline_stream_recv(player->room, rest, wanted - player->partial_length, &length);
        if (status == MOORLINE_STATUS_CLOSED || check(status) != MOORLINE_STATUS_OK) return;
        if ((player->partial_length += length) < wanted) continue;
        if (player->has_joined) {
            expect(memcmp(player->partial + 2, &player->heard, 4) == 0, "a message is wrong or out of order");
            player->heard++;
        }
        player->has_joined = true;
        player->partial_length = 0;
    }
}

static void handle_events(Player *player) {
    MoorlineEvent event;
    while (check(moorline_client_poll(player->client, &event)) == MOORLINE_STATUS_OK) {
        if (event.kind == MOORLINE_EVENT_KIND_CONNECTED) player->is_connected = true;
        if (event.kind == MOORLINE_EVENT_KIND_PATH_CHANGED) player->has_moved = true;
        if (event.kind == MOORLINE_EVENT_KIND_READABLE && event.stream == player->room) read_room(player);
        if (event.kind == MOORLINE_EVENT_KIND_CLOSED) player->is_closed = check(event.status) == MOORLINE_STATUS_OK;
    }
}

static void next_frame(Player players[2]) {
    static double started;
    if (started == 0) started = seconds();
    expect(seconds() - started < PATIENCE_S, "the match is stuck");
    for (int index = 0; index < 2; index++) handle_events(&players[index]);
    nanosleep(&(struct timespec){.tv_nsec = 5000000}, NULL);
    for (int index = 0; index < 2; index++) handle_events(&players[index]);
}

static int by_value(const void *one, const void *other) {
    return (*(const double *)one > *(const double *)other) - (*(const double *)one < *(const double *)other);
}

static double median_echo_us(Player *player) {
    static double times[ECHOES];
    MoorlineStream echo;
    check(moorline_stream_open(player->connection, true, &echo));
    check(moorline_stream_post(echo, (const uint8_t *)"E", 1));
    for (int index = 0; index < ECHOES; index++) {
        uint8_t sent[64], back[64];
        memset(sent, index, sizeof sent);
        double started = seconds();
        check(moorline_stream_post(echo, sent, sizeof sent));
        for (size_t have = 0, length; have < sizeof back; have += length) {
            expect(seconds() - started < PATIENCE_S, "an echo is stuck");
            handle_events(player);
            check(moorline_stream_recv(echo, back + have, sizeof back - have, &length));
        }
        times[index] = seconds() - started;
        expect(memcmp(sent, back, sizeof sent) == 0, "an echo is wrong");
    }
    check(moorline_stream_finish(echo));
    qsort(times, ECHOES, sizeof times[0], by_value);
    return times[ECHOES / 2] * 1e6;
}

int main(int count, char **arguments) {
    expect(count >= 3, "usage: match ADDRESS CERT.pem [host-thread]");
    static char certificate[16384];
    FILE *file = fopen(arguments[2], "r");
    expect(file && fread(certificate, 1, sizeof certificate - 1, file) > 0, "cannot read the certificate");
    fclose(file);

    MoorlineConfig config = {.size = sizeof config, .alpn = "harbor/1", .trust_pem = certificate, .host_thread = count > 3};
    Player players[2] = {0};
    for (int index = 0; index < 2; index++) {
        check(moorline_client_new(&config, &players[index].client));
        check(moorline_connect(players[index].client, arguments[1], "localhost", &players[index].connection));
    }
    while (!players[0].is_connected || !players[1].is_connected) next_frame(players);

    const uint8_t join[9] = {'R', 0, 0, 0, 0, 0, 0, (uint8_t)count, 42};
    for (int index = 0; index < 2; index++) {
        check(moorline_stream_open(players[index].connection, true, &players[index].room));
        check(moorline_stream_post(players[index].room, join, sizeof join));
    }
    while (!players[0].has_joined || !players[1].has_joined) next_frame(players);

    for (uint32_t frame = 0; frame < FRAMES; frame++) {
        uint8_t message[MESSAGE_SIZE] = {0, 4};
        memcpy(message + 2, &frame, 4);
        for (int index = 0; index < 2; index++) check(moorline_stream_post(players[index].room, message, sizeof message));
        if (frame == FRAMES / 2) check(moorline_client_rebind(players[0].client, NULL));
        next_frame(players);
    }
    while (players[0].heard < FRAMES || players[1].heard < FRAMES || !players[0].has_moved) next_frame(players);

    printf("C%s: %d messages each way, and an echo in %.1f us\n", config.host_thread ? ", on the host's thread" : "",
           FRAMES, median_echo_us(&players[0]));
    for (int index = 0; index < 2; index++) check(moorline_connection_close(players[index].connection, true, 0, NULL));
    while (!players[0].is_closed || !players[1].is_closed) next_frame(players);
    moorline_shutdown();
}
