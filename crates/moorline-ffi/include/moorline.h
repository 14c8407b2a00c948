/* Moorline's client. crates/moorline-ffi/GUIDE.md is the guide.
 *
 * Any thread may make any call. Only `moorline_shutdown` waits for the network. None calls back, and none keeps a pointer after it returns.
 * Text is UTF-8 and ends with a zero. A handle is a number that is not used again: 0, or one that was freed, is an error. */

#ifndef MOORLINE_H
#define MOORLINE_H

/* Made by cbindgen: `UPDATE_HEADER=1 cargo test -p moorline-ffi` makes it again. */

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#define moorline_client_poll(client, event) moorline_client_poll_sized(client, event, sizeof(MoorlineEvent))

// The outcome of a call, or of a connection. A number never changes its meaning, and later releases may add more.
enum MoorlineStatus
#if defined(__cplusplus) || __STDC_VERSION__ >= 202311L
  : int32_t
#endif // defined(__cplusplus) || __STDC_VERSION__ >= 202311L
 {
  MOORLINE_STATUS_OK = 0,
  // Nothing can be done or read now. It is no failure.
  MOORLINE_STATUS_WOULD_BLOCK = 1,
  // The peer finished the stream, and all of it has been read. It is no failure.
  MOORLINE_STATUS_END_OF_STREAM = 2,
  // The handle is 0, was freed, or is of another kind.
  MOORLINE_STATUS_BAD_HANDLE = -1,
  // A null pointer, bad text or an unusable setting.
  MOORLINE_STATUS_BAD_ARGUMENT = -2,
  // The system refused a socket or a thread, or has no route.
  MOORLINE_STATUS_SYSTEM = -3,
  // A bug in the library.
  MOORLINE_STATUS_INTERNAL = -4,
  // The datagram does not fit the path or the buffer.
  MOORLINE_STATUS_TOO_LARGE = -5,
  // The peer accepts no datagrams.
  MOORLINE_STATUS_UNSUPPORTED = -6,
  // This end closed the connection. In the event of its end: before all that was sent had arrived.
  MOORLINE_STATUS_CLOSED = -10,
  // The peer's application closed the connection, with a code.
  MOORLINE_STATUS_PEER_CLOSED = -11,
  // The peer no longer knows the connection, as after a restart.
  MOORLINE_STATUS_CONNECTION_RESET = -12,
  // The peer did not answer.
  MOORLINE_STATUS_TIMED_OUT = -13,
  // The server is draining, so dial another.
  MOORLINE_STATUS_DRAINING = -14,
  // The server is overloaded, so dial another or wait.
  MOORLINE_STATUS_OVERLOADED = -15,
  // One end rejected the other's certificate or application protocol.
  MOORLINE_STATUS_TLS = -16,
  // Either end's transport ended the connection, with a QUIC error code.
  MOORLINE_STATUS_TRANSPORT = -17,
  // The sender reset the stream.
  MOORLINE_STATUS_STREAM_RESET = -20,
  // The reader stopped the stream.
  MOORLINE_STATUS_STREAM_STOPPED = -21,
  // The stream was ended for holding too much.
  MOORLINE_STATUS_STREAM_OVERFLOW = -22,
  // The connection is not yet established, or the stream has no such half, or that half has been ended.
  MOORLINE_STATUS_NOT_OPEN = -23,
};
#ifndef __cplusplus
#if __STDC_VERSION__ >= 202311L
typedef enum MoorlineStatus MoorlineStatus;
#else
typedef int32_t MoorlineStatus;
#endif // __STDC_VERSION__ >= 202311L
#endif // __cplusplus

// Later releases may add more, so ignore those that you do not know.
enum MoorlineEventKind
#if defined(__cplusplus) || __STDC_VERSION__ >= 202311L
  : int32_t
#endif // defined(__cplusplus) || __STDC_VERSION__ >= 202311L
 {
  // The handshake is done, and streams can be opened.
  MOORLINE_EVENT_KIND_CONNECTED = 1,
  // The last event of the connection and its streams, also if it never connected. They can still be read. Free it
  // afterwards.
  MOORLINE_EVENT_KIND_CLOSED = 2,
  // The peer opened `stream`.
  MOORLINE_EVENT_KIND_STREAM_ACCEPTED = 3,
  // Call `moorline_stream_recv` until it says something other than OK. Only WOULD_BLOCK asks for this event again.
  MOORLINE_EVENT_KIND_READABLE = 4,
  // A send that said WOULD_BLOCK is worth trying again.
  MOORLINE_EVENT_KIND_WRITABLE = 5,
  // Call `moorline_datagram_recv` until it says WOULD_BLOCK, which asks for this event again.
  MOORLINE_EVENT_KIND_DATAGRAM_READY = 6,
  // The connection has moved to a new path, and the peer has answered there.
  MOORLINE_EVENT_KIND_PATH_CHANGED = 7,
  // The peer acknowledged the datagram whose `report_as` was `value`.
  MOORLINE_EVENT_KIND_DATAGRAM_ACKNOWLEDGED = 8,
  // That datagram was lost, went stale or was replaced, or the connection ended before its acknowledgement.
  MOORLINE_EVENT_KIND_DATAGRAM_LOST = 9,
  // The server owes an answer and has been silent for `value` ms. The connection lives on, as in a tunnel.
  MOORLINE_EVENT_KIND_SILENT = 10,
  // It has been heard again.
  MOORLINE_EVENT_KIND_HEARD = 11,
  // The failover in `value` will dial no more, for the cause in `status`. It follows its last connection's CLOSED.
  // Free it afterwards.
  MOORLINE_EVENT_KIND_FAILOVER_ENDED = 12,
  // The peer has stopped `stream`, or it has overflowed, so what it took may not all arrive. `status` says which, and
  // `value` is the peer's code. It also comes for a stream that was finished and freed.
  MOORLINE_EVENT_KIND_SEND_FAILED = 13,
  // The server is draining. Finish the connection's streams within `value` ms, and begin no new work. The server
  // then closes it, and may do so in a second if only a match's streams are left. It comes again if the time is shortened.
  MOORLINE_EVENT_KIND_DRAINING = 14,
  // One of a failover's dials has failed, for the cause in `status`, and `moorline_last_error` names the server.
  // `value` is the failover. It goes on dialling unless FAILOVER_ENDED follows.
  MOORLINE_EVENT_KIND_DIAL_FAILED = 15,
};
#ifndef __cplusplus
#if __STDC_VERSION__ >= 202311L
typedef enum MoorlineEventKind MoorlineEventKind;
#else
typedef int32_t MoorlineEventKind;
#endif // __STDC_VERSION__ >= 202311L
#endif // __cplusplus

// Start from zeros, which are the defaults, and set `size` to its sizeof. Later releases only add fields at the end.
typedef struct {
  uint32_t size;
  // 1 to do all work inside `moorline_client_poll`, the system's check of a certificate too. Only names and TCP then
  // take threads.
  uint32_t host_thread;
  // 0 for 30 s. Keep-alives start at a third of it.
  uint32_t idle_timeout_ms;
  // 1 to use `socket`.
  uint32_t has_socket;
  // A bound UDP socket of the host's, as Android needs to choose a network. It is duplicated, so close yours.
  uint64_t socket;
  // Otherwise the address to bind. Null for any port, on IPv4 and IPv6.
  const char *bind_address;
  // The application protocol, such as "harbor/1". Null for "moorline/1".
  const char *alpn;
  // The certificate authorities to trust, as PEM text. Null for the system's.
  const char *trust_pem;
  // In their place, the one certificate that the server must show, as PEM text.
  const char *pinned_pem;
  // How long a dial may take. 0 for 10 s.
  uint64_t handshake_timeout_ms;
  // The TCP port of the ferry at each server's address, for networks that block UDP. 0 for none.
  uint32_t tcp_port;
  // 1 to use only that.
  uint32_t tcp_only;
  // How long an answer may be missing before SILENT, at which a failover dials the next server. 0 for 1 s.
  uint32_t silence_threshold_ms;
  // How long a failover gives each dial, and as much again for each round that has failed. 0 for 2 s.
  uint32_t failover_dial_timeout_ms;
  // The longest random wait before a failover's first dial after a loss. 0 for 500 ms.
  uint32_t failover_backoff_min_ms;
  // What that wait may double to. 0 for 8 s.
  uint32_t failover_backoff_max_ms;
  // The code with which a failover closes the connection that it gives up.
  uint64_t failover_replaced_code;
  // 1 if a garbage collector scans the calling threads, as Unity's does. A call then stays on its thread's stack if
  // 192 KiB of that are left, so no fiber's stack may lie within it. Otherwise deep work has a stack of its own.
  uint64_t has_collector;
} MoorlineConfig;

// A socket, with its connections.
typedef uint64_t MoorlineClient;

typedef uint64_t MoorlineConnection;

typedef uint64_t MoorlineStream;

// Later releases only add fields at the end.
typedef struct {
  MoorlineEventKind kind;
  // For CLOSED, why. It is OK only after this end's own close, with everything delivered.
  MoorlineStatus status;
  MoorlineConnection connection;
  // Or 0.
  MoorlineStream stream;
  // For CLOSED, the peer's or the transport's code. Otherwise as the kind says.
  uint64_t value;
  // For CONNECTED and PATH_CHANGED, the ID of the route's network, or 0.
  uint64_t network;
  // For those two, 1 if the route goes by TCP.
  uint64_t is_tcp;
} MoorlineEvent;

// The dialling of a list of servers.
typedef uint64_t MoorlineFailover;

// One of the phone's networks.
typedef struct {
  // An interface index, or on Android the result of `Network.getNetworkHandle()`. 0 is the system's default.
  uint64_t id;
  // 1 if its bytes cost the user money.
  uint64_t is_metered;
} MoorlineNetwork;

// Set `size` to its sizeof before the call. Later releases only add fields at the end.
typedef struct {
  uint32_t size;
  // 1 if the handshake resumed an earlier session of this client.
  uint32_t resumed;
  // Smoothed.
  uint64_t rtt_us;
  uint64_t rtt_min_us;
  uint64_t congestion_window;
  uint64_t bytes_in_flight;
  uint64_t packets_sent;
  uint64_t packets_lost;
  // The largest datagram that can be sent now, or 0 if the peer accepts none.
  uint64_t datagram_size_max;
  // By how much round trips have lately differed from `rtt_us`, on average.
  uint64_t jitter_us;
  // How long ago the server's last packet arrived.
  uint64_t since_heard_us;
  // Of the last few hundred packets to the server.
  uint32_t outgoing_loss_percent;
  // Of the last few hundred from it. A download can read a percent or two too high.
  uint32_t incoming_loss_percent;
  // The ID of the network in use, or 0.
  uint64_t network;
  // 1 if the route in use goes by TCP.
  uint64_t is_tcp;
} MoorlineStats;

#ifdef __cplusplus
extern "C" {
#endif // __cplusplus

// Makes a client. Its later connections to a server resume the session of its earlier ones.
MoorlineStatus moorline_client_new(const MoorlineConfig *config, MoorlineClient *client);

// Gives the next event, or WOULD_BLOCK. With `host_thread` it also sends and receives, so call it until WOULD_BLOCK
// at the start of each frame, and again after the frame's sends.
//
// `size` is the event's sizeof. The macro `moorline_client_poll` gives it for you.
MoorlineStatus moorline_client_poll_sized(MoorlineClient client, MoorlineEvent *event, size_t size);

// Moves every connection to a new socket, as after a change of network. `address` is an IP address and a port, such
// as "192.0.2.7:0", or null for any. PATH_CHANGED follows for each connection that moves. One that may not, as for want
// of an unused ID, stays on the old socket until it may. On failure the old socket stays in use.
MoorlineStatus moorline_client_rebind(MoorlineClient client, const char *address);

// The same, with a bound UDP socket of the host's. It is duplicated, so close yours.
MoorlineStatus moorline_client_rebind_socket(MoorlineClient client, uint64_t socket);

// Ends its connections at once, and frees them and their streams. It returns when the closes have been sent and the
// client's thread has ended: at once, or within 250 ms if the socket is blocked.
MoorlineStatus moorline_client_free(MoorlineClient client);

// Frees every client, and waits for every thread to end, as before a game reloads its scripts. The library can be used
// again afterwards. This is the one call that may wait for the network: a name's look-up cannot be cancelled.
void moorline_shutdown(void);

// Starts a connection to `address`, such as "192.0.2.1:4433", whose certificate must be valid for `server_name`.
// A CONNECTED or a CLOSED event follows.
MoorlineStatus moorline_connect(MoorlineClient client,
                                const char *address,
                                const char *server_name,
                                MoorlineConnection *connection);

// The same for a name or an IP address, for which the certificate must be valid. It looks the name up on another thread,
// and races IPv6, IPv4 and TCP. A name that has no address ends in a CLOSED whose status is SYSTEM.
MoorlineStatus moorline_connect_host(MoorlineClient client,
                                     const char *host,
                                     uint16_t port,
                                     MoorlineConnection *connection);

// With `graceful`, first delivers all that was sent. The CLOSED event says whether it did. `reason` may be null.
MoorlineStatus moorline_connection_close(MoorlineConnection connection,
                                         bool graceful,
                                         uint64_t code,
                                         const char *reason);

// How often an idle connection makes itself heard: often in a match, and rarely in the background. 0 is never.
// This, the watch and the leave to use metered networks can be set before CONNECTED.
MoorlineStatus moorline_connection_set_keep_alive(MoorlineConnection connection, uint32_t interval_ms);

// Frees its streams too. If it is still open, it is closed gracefully with code 0.
MoorlineStatus moorline_connection_free(MoorlineConnection connection);

// Queues an unreliable datagram. WOULD_BLOCK means that the queue is full. Each of the last three is 0 for the default:
// it is dropped if it has not left after `expires_ms`, by default a second and four round trips; it replaces a waiting
// one with the same `replaces`; and an event with `report_as` as its value says whether it arrived.
MoorlineStatus moorline_datagram_send(MoorlineConnection connection,
                                      const uint8_t *data,
                                      size_t length,
                                      uint32_t expires_ms,
                                      uint32_t replaces,
                                      uint64_t report_as);

// Copies the next datagram into `buffer`, and puts its size in `length`. One that is TOO_LARGE stays the next.
MoorlineStatus moorline_datagram_recv(MoorlineConnection connection, uint8_t *buffer, size_t capacity, size_t *length);

// The cause of this thread's last negative status, from a call or an event. It is good until the next one.
const char *moorline_last_error(void);

// The code that came with it, for a close, a reset, a stop or a transport error. Otherwise 0.
uint64_t moorline_last_code(void);

// Connects to the first of `addresses` that works, and to the next whenever that one falls silent, drains or fails.
// They are hosts and ports, such as "a.example.com:443,192.0.2.1:4433". Every server's certificate must be valid for
// `server_name`, or if that is null for its own host. The client's config has the settings.
//
// Each connection comes in a CONNECTED event whose `value` is `failover`, after the CLOSED of the one before. Nothing
// is sent again on it, so rejoin.
MoorlineStatus moorline_connect_any(MoorlineClient client,
                                    const char *addresses,
                                    const char *server_name,
                                    MoorlineFailover *failover);

// Replaces the list, as for a new match. The connection in use stays.
MoorlineStatus moorline_failover_set_addresses(MoorlineFailover failover,
                                               const char *addresses,
                                               const char *server_name);

// Ends the dialling, and not the connections.
MoorlineStatus moorline_failover_free(MoorlineFailover failover);

// Gives all connections up to 8 networks, best first. Call it again whenever the system's list changes. With none, as at
// first, they use the system's default. A connection leaves a network that falls silent or is no longer listed, and
// returns to a better one, with a PATH_CHANGED each time. It needs a client with no `socket` or `bind_address` of the
// host's. On failure the last list stays.
MoorlineStatus moorline_client_set_networks(MoorlineClient client,
                                            const MoorlineNetwork *networks,
                                            size_t count);

// Has a connection leave a dead route quickly, as a match needs. `silence_ms` is the server's tick period plus 15, and 0
// ends the watch. `keeps_radio_awake` sends a packet by the next network every 5 s, which costs battery and saves a move
// a quarter of a second.
MoorlineStatus moorline_connection_set_watch(MoorlineConnection connection,
                                             uint32_t silence_ms,
                                             bool keeps_radio_awake);

// Whether a connection may move to a metered network. At first it may not, though a dial may use any.
MoorlineStatus moorline_connection_allow_metered(MoorlineConnection connection, bool allow);

// They can be read from the CONNECTED event until the connection is freed.
MoorlineStatus moorline_connection_stats(MoorlineConnection connection, MoorlineStats *stats);

// A few fixed words for a status. `moorline_last_error` has the particulars.
const char *moorline_status_text(int32_t status);

// Opens a stream. The peer learns of it when it is first used. WOULD_BLOCK means that the peer allows no more yet.
MoorlineStatus moorline_stream_open(MoorlineConnection connection, bool bidirectional, MoorlineStream *stream);

// Takes as much of `data` as can leave promptly, and puts that count in `taken`. If that is none, it says WOULD_BLOCK,
// and a WRITABLE event follows.
MoorlineStatus moorline_stream_send(MoorlineStream stream, const uint8_t *data, size_t length, size_t *taken);

// Takes all of `data`, and sends it when it can. If over 256 KiB come to wait beside the largest message, the
// stream is reset.
MoorlineStatus moorline_stream_post(MoorlineStream stream, const uint8_t *data, size_t length);

// Copies the next bytes into `buffer`, and puts their count in `length`. Pieces do not follow the sender's calls.
// Only the peer's own finish reads as END_OF_STREAM.
MoorlineStatus moorline_stream_recv(MoorlineStream stream, uint8_t *buffer, size_t capacity, size_t *length);

// Ends the sending half after what it has taken. If that then fails, a SEND_FAILED or a CLOSED event says so, and so
// does this call when it is made again.
MoorlineStatus moorline_stream_finish(MoorlineStream stream);

// Abandons the sending half. The reader gets `code` in place of whatever it has not read.
MoorlineStatus moorline_stream_reset(MoorlineStream stream, uint64_t code);

// Discards the rest of the receiving half, and asks the peer to stop sending.
MoorlineStatus moorline_stream_stop(MoorlineStream stream, uint64_t code);

// Reads the rest of the receiving half to nowhere. The peer is not stopped, and is told that all was delivered.
MoorlineStatus moorline_stream_discard(MoorlineStream stream);

// Streams of higher priority are admitted first, and none starves. The default is 0.
MoorlineStatus moorline_stream_set_priority(MoorlineStream stream, int32_t priority);

// A finished sending half is still delivered, and an unfinished one is reset.
MoorlineStatus moorline_stream_free(MoorlineStream stream);

#ifdef __cplusplus
}  // extern "C"
#endif  // __cplusplus

#endif  /* MOORLINE_H */
