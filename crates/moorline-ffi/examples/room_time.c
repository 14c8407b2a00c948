// The twin of room_time.rs.
//
//     room_time ADDRESS CERT.pem
#define _POSIX_C_SOURCE 200809L
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#include "moorline.h"

static uint8_t sent[MOORLINE_MESSAGE_MAX], heard[MOORLINE_MESSAGE_MAX];
static MoorlineRoomEvent event = {.size = sizeof event};

static MoorlineStatus check(MoorlineStatus status) {
    if (status < 0) {
        fprintf(stderr, "room_time: %s\n", moorline_last_error());
        exit(1);
    }
    return status;
}

static double now_us(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return (double)now.tv_sec * 1e6 + (double)now.tv_nsec / 1e3;
}

static void rest(long ms) { nanosleep(&(struct timespec){.tv_nsec = ms * 1000000}, NULL); }

static int by_value(const void *one, const void *other) {
    return (*(const double *)one > *(const double *)other) - (*(const double *)one < *(const double *)other);
}

static double median(double *times, int count) {
    qsort(times, count, sizeof *times, by_value);
    return times[count / 2];
}

static bool next(MoorlineRoom room) { return check(moorline_room_recv(room, &event, heard, sizeof heard)) == MOORLINE_STATUS_OK; }

static void await(MoorlineRoom room, MoorlineRoomEventKind kind) {
    while (!next(room) || event.kind != kind) check(event.status);
}

static MoorlineRoom join(const char *address, const char *certificate, const char *player) {
    MoorlineConfig config = {.size = sizeof config, .alpn = "harbor/1", .trust_pem = certificate};
    MoorlineSessionConfig login = {.size = sizeof login, .token = (const uint8_t *)player, .token_length = strlen(player)};
    MoorlineClient client;
    MoorlineSession session;
    MoorlineRoom room;
    check(moorline_client_new(&config, &client));
    check(moorline_session_new(client, address, "localhost", &login, &session));
    check(moorline_room_join(session, getpid(), NULL, &room));
    await(room, MOORLINE_ROOM_EVENT_KIND_ENTERED);
    return room;
}

static void play(MoorlineRoom ada, MoorlineRoom bo, int rounds, int count, size_t size, long rest_ms) {
    static double publishing[1000], arriving[500], reading[500];
    for (int round = 0; round < 2 * rounds; round++) {
        memset(sent, round, size);
        double started = now_us();
        for (int index = 0; index < count; index++) check(moorline_room_publish(ada, sent, size, 0, NULL));
        publishing[round] = (now_us() - started) / count;
        if (round % 2) rest(rest_ms), started = now_us();
        for (int index = 0; index < count; index++) {
            await(bo, MOORLINE_ROOM_EVENT_KIND_MESSAGE);
            if (event.length != size || memcmp(sent, heard, size)) abort();
        }
        if (round % 2) reading[round / 2] = (now_us() - started) / count;
        else arriving[round / 2] = now_us() - started;
        check(moorline_room_hurry(ada));
        rest(rest_ms);
        while (next(ada)) continue;
    }
    printf("C %d x %zu bytes: heard in %.1f us, %.3f to publish one, %.3f to read one\n", count, size,
           median(arriving, rounds), median(publishing, 2 * rounds), median(reading, rounds));
}

int main(int count, char **arguments) {
    static char certificate[16384];
    FILE *file = count == 3 ? fopen(arguments[2], "r") : NULL;
    if (!file || !fread(certificate, 1, sizeof certificate - 1, file)) return puts("give ADDRESS CERT.pem"), 2;
    fclose(file);
    MoorlineRoom ada = join(arguments[1], certificate, "Ada"), bo = join(arguments[1], certificate, "Bo");
    play(ada, bo, 500, 1, 64, 1);
    play(ada, bo, 10, 500, 64, 300);
    play(ada, bo, 12, 1, 60000, 300);
    moorline_shutdown();
}
