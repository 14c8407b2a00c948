// A program built against the last release's header, whose structures may be smaller. The library must not touch what follows them.
//
//     guards ADDRESS CERTIFICATE_TEXT
#include <assert.h>
#include <string.h>

#include "moorline.h"

int main(int count, char **arguments) {
    struct {
        MoorlineConfig config;
        uint8_t after_config[64];
        MoorlineEvent event;
        uint8_t after_event[64];
        MoorlineStats stats;
        uint8_t after_stats[64];
    } all;
    // As a setting, these bytes would be refused.
    memset(&all, 0xff, sizeof all);
    assert(count == 3);
    all.config = (MoorlineConfig){.size = sizeof all.config, .alpn = "harbor/1", .trust_pem = arguments[2]};
    all.stats.size = sizeof all.stats;

    MoorlineClient client;
    MoorlineFailover failover;
    assert(moorline_client_new(&all.config, &client) == MOORLINE_STATUS_OK);
    assert(moorline_connect_any(client, arguments[1], "localhost", &failover) == MOORLINE_STATUS_OK);
    while (moorline_client_poll(client, &all.event) || all.event.kind != MOORLINE_EVENT_KIND_CONNECTED) continue;
    assert(all.event.value == failover);
    assert(moorline_connection_stats(all.event.connection, &all.stats) == MOORLINE_STATUS_OK);
    assert(all.stats.datagram_size_max > 1000 && all.stats.datagram_size_max < 1500);
    assert(moorline_connection_close(all.event.connection, false, 0, "") == MOORLINE_STATUS_OK);
    while (moorline_client_poll_sized(client, &all.event, sizeof all.event)) continue;
    assert(!memcmp(all.after_event, all.after_config, 64) && !memcmp(all.after_stats, all.after_config, 64));
    moorline_shutdown();
}
