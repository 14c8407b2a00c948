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

// The longest message, request or token.
#define MOORLINE_MESSAGE_MAX 65536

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
  // The datagram or the message does not fit the path, its limit or the buffer.
  MOORLINE_STATUS_TOO_LARGE = -5,
  // The peer accepts no datagrams.
  MOORLINE_STATUS_UNSUPPORTED = -6,
  // This end closed the connection or the session. In the event of its end: before all that was sent had arrived.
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
  // The connection is not yet established, or the stream has no such half, or that half has been ended, or the
  // member has left its room.
  MOORLINE_STATUS_NOT_OPEN = -23,
  // The server's application turned the room or the request down. `moorline_last_reason` has its words.
  MOORLINE_STATUS_DENIED = -30,
  // It turned the login down.
  MOORLINE_STATUS_LOGIN_DENIED = -31,
  // The same player has joined the room from another session.
  MOORLINE_STATUS_REPLACED = -32,
  // The server's application removed the player, or closed the room.
  MOORLINE_STATUS_KICKED = -33,
  // It would pass a limit of the session's or the server's.
  MOORLINE_STATUS_FULL = -34,
  // The session is in this room already.
  MOORLINE_STATUS_ALREADY_JOINED = -35,
  // The gateway does not speak this version of the rooms protocol.
  MOORLINE_STATUS_VERSION = -36,
  // The gateway broke that protocol, or serves no rooms.
  MOORLINE_STATUS_BROKEN = -37,
  // The session was closed, and a message has an unknown fate or was never sent. Each room's events say which.
  MOORLINE_STATUS_UNDELIVERED = -38,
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
  // A new connection of `session` needs a token. Give it by `moorline_session_log_in`.
  MOORLINE_EVENT_KIND_TOKEN_WANTED = 16,
  // A gateway has accepted the login of `session`. It comes again after each loss.
  MOORLINE_EVENT_KIND_LOGGED_IN = 17,
  // Call `moorline_room_recv` on `room` until it says something other than OK.
  MOORLINE_EVENT_KIND_ROOM_READABLE = 18,
  // `request` has an answer of `value` bytes, or has failed as `status` says. Free it once you have read that.
  MOORLINE_EVENT_KIND_ANSWERED = 19,
  // The last event of `session` and all below it. Its rooms can still be read. Free it afterwards. `status` is OK only
  // after this end's own close, if no message of its life has an unknown fate and none was given up unsent.
  MOORLINE_EVENT_KIND_SESSION_ENDED = 20,
};
#ifndef __cplusplus
#if __STDC_VERSION__ >= 202311L
typedef enum MoorlineEventKind MoorlineEventKind;
#else
typedef int32_t MoorlineEventKind;
#endif // __STDC_VERSION__ >= 202311L
#endif // __cplusplus

// Later releases may add more, so ignore those that you do not know.
enum MoorlineRoomEventKind
#if defined(__cplusplus) || __STDC_VERSION__ >= 202311L
  : int32_t
#endif // defined(__cplusplus) || __STDC_VERSION__ >= 202311L
 {
  // The member is in the room. This comes once, ahead of anything that it hears. `count` PRESENT events follow.
  MOORLINE_ROOM_EVENT_KIND_ENTERED = 1,
  // `player` is present at the place of the ENTERED or GAP before.
  MOORLINE_ROOM_EVENT_KIND_PRESENT = 2,
  // Another member's message is in the buffer. All hear them in one order, each once. `player` is the sender, or
  // empty if the room does not name it.
  MOORLINE_ROOM_EVENT_KIND_MESSAGE = 3,
  // `player` has come.
  MOORLINE_ROOM_EVENT_KIND_JOINED = 4,
  // `player` has gone. A player who only changes gateway does not.
  MOORLINE_ROOM_EVENT_KIND_LEFT = 5,
  // `fate` is what became of the member's own message `ticket`, which is in the buffer. Each gets one. A
  // confirmation comes at the message's place in the room's order, unless that is in a gap.
  MOORLINE_ROOM_EVENT_KIND_FATE = 6,
  // Another member's brief message was skipped, since its lifetime had passed.
  MOORLINE_ROOM_EVENT_KIND_STALE = 7,
  // The gateway is silent or gone. Go on publishing: messages wait, and nothing is missed unless a GAP says so.
  MOORLINE_ROOM_EVENT_KIND_AWAY = 8,
  // The member is in touch again.
  MOORLINE_ROOM_EVENT_KIND_BACK = 9,
  // Entries were missed here, for the cause in `gap`. Fetch the room's state. `count` PRESENT events follow.
  MOORLINE_ROOM_EVENT_KIND_GAP = 10,
  // The last event, after every fate. `status` says why, and is OK only for the member's own leave. Free the room
  // afterwards.
  MOORLINE_ROOM_EVENT_KIND_ENDED = 11,
};
#ifndef __cplusplus
#if __STDC_VERSION__ >= 202311L
typedef enum MoorlineRoomEventKind MoorlineRoomEventKind;
#else
typedef int32_t MoorlineRoomEventKind;
#endif // __STDC_VERSION__ >= 202311L
#endif // __cplusplus

// What became of a member's own message.
enum MoorlineFate
#if defined(__cplusplus) || __STDC_VERSION__ >= 202311L
  : int32_t
#endif // defined(__cplusplus) || __STDC_VERSION__ >= 202311L
 {
  // The event is of another kind.
  MOORLINE_FATE_NONE = 0,
  // The room's log has it, once. That is in the memory of each of the log's copies, and not on a disk.
  MOORLINE_FATE_CONFIRMED = 1,
  // The server said no, and nobody hears it.
  MOORLINE_FATE_REFUSED = 2,
  // Nobody hears it: its lifetime passed, or the room ended, before the log had it.
  MOORLINE_FATE_EXPIRED = 3,
  // Others may or may not have heard it, and nobody can say any more. It is not sent again.
  MOORLINE_FATE_UNKNOWN = 4,
};
#ifndef __cplusplus
#if __STDC_VERSION__ >= 202311L
typedef enum MoorlineFate MoorlineFate;
#else
typedef int32_t MoorlineFate;
#endif // __STDC_VERSION__ >= 202311L
#endif // __cplusplus

// Why entries were missed. Later releases may add more.
enum MoorlineGap
#if defined(__cplusplus) || __STDC_VERSION__ >= 202311L
  : int32_t
#endif // defined(__cplusplus) || __STDC_VERSION__ >= 202311L
 {
  // The event is of another kind.
  MOORLINE_GAP_NONE = 0,
  // The room no longer keeps them.
  MOORLINE_GAP_HISTORY_GONE = 1,
  // The room has begun again, since its log was lost or forgotten.
  MOORLINE_GAP_LOG_LOST = 2,
  // The member was leaving with its inbox full, and no event was taken for 3 s.
  MOORLINE_GAP_UNREAD = 3,
};
#ifndef __cplusplus
#if __STDC_VERSION__ >= 202311L
typedef enum MoorlineGap MoorlineGap;
#else
typedef int32_t MoorlineGap;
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

// A player's tie to whichever gateway works.
typedef uint64_t MoorlineSession;

// A member's place in a room, which outlives connections.
typedef uint64_t MoorlineRoom;

typedef uint64_t MoorlineRequest;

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
  // These three are 0 unless the event is a session's, a room's or a request's.
  MoorlineSession session;
  MoorlineRoom room;
  MoorlineRequest request;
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

// A place in a room's order. An epoch of 0 means none.
typedef struct {
  uint64_t epoch;
  uint64_t index;
} MoorlinePosition;

// Start from zeros, which are the defaults, and set `size` to its sizeof. Later releases only add fields at the end.
typedef struct {
  uint32_t size;
  // 1 to begin at the oldest message that the room keeps. Otherwise the member hears from now on.
  uint32_t history;
  // Or where to begin, from an earlier event.
  MoorlinePosition from;
  // The bytes of messages that may await their fate, each counted with 64 more. One always fits. 0 for 256 KiB.
  uint32_t outbox_max;
  // The bytes of events that may wait for the host, counted so. Past it the member stops hearing. 0 for 1 MiB.
  uint32_t inbox_max;
  // How long a confirmation may wait to share a packet with another member's message. 0 for 10 s.
  uint32_t confirm_within_ms;
  // 1 for no such wait, which costs a quiet room up to a third more packets.
  uint32_t confirms_at_once;
  // After a silence this long the member resumes on a new stream, which skips stale brief messages. 0 for the lifetime
  // of its own last brief message, if any. Set it for a member that only hears them.
  uint64_t resume_after_silence_ms;
} MoorlineRoomConfig;

// Set `size` to its sizeof. Later releases only add fields at the end.
typedef struct {
  uint32_t size;
  MoorlineRoomEventKind kind;
  MoorlineStatus status;
  MoorlineFate fate;
  MoorlineGap gap;
  uint32_t count;
  // The size of the message in the buffer, or 0.
  uint32_t length;
  uint32_t player_length;
  uint64_t ticket;
  // The place after this event. Store it with a snapshot of the game, and a late joiner can begin there.
  MoorlinePosition position;
  // The bytes that the server's login named the player by, and a zero.
  uint8_t player[256];
} MoorlineRoomEvent;

// Start from zeros, which are the defaults, and set `size` to its sizeof. Later releases only add fields at the end.
typedef struct {
  uint32_t size;
  // 1 to be given each connection once it is logged in, for raw streams, datagrams, the watch and statistics. It
  // comes in a CONNECTED event whose `value` is the session. Free it after its CLOSED. Raw streams do not resume,
  // and closing the connection ends the session.
  uint32_t gives_connections;
  // A token that never changes. Null to be asked for one on each connection, by TOKEN_WANTED.
  const uint8_t *token;
  size_t token_length;
  // How long a gateway may leave a login, a join or a hurried message unanswered, and how long a token may take,
  // before the next gateway is dialled. 0 for 5 s.
  uint32_t patience_ms;
  // How long a close waits for fates and answers. 0 for 10 s.
  uint32_t close_timeout_ms;
  // Rooms at once. One more ends as FULL. 0 for 64.
  uint32_t rooms_max;
  // Requests that have not been freed. One more is FULL. 0 for 256.
  uint32_t requests_max;
} MoorlineSessionConfig;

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

// Ends its connections and sessions at once, and frees all below it. It returns when the closes have been sent and the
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

// Frees its streams too. If it is still open and not a session's, it is closed gracefully with code 0.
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

// The reason that the server's application gave with it, for DENIED, LOGIN_DENIED, KICKED and FULL. Otherwise empty.
// It is not escaped.
const char *moorline_last_reason(void);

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

// Sends a request of up to 64 KiB, and again on each new connection until it is answered, so THE SERVER MAY RUN IT MORE
// THAN ONCE. Each try has the same ID. It has no deadline, and an ANSWERED event follows unless this call fails.
MoorlineStatus moorline_request_send(MoorlineSession session,
                                     const uint8_t *data,
                                     size_t length,
                                     MoorlineRequest *request);

// With the player, these two are the request's ID on the server.
MoorlineStatus moorline_request_id(MoorlineRequest request, uint64_t *instance, uint64_t *number);

// Copies the answer into `buffer`, and puts its size in `length`, also if that is TOO_LARGE. It is at most 1 MiB.
// Until there is one it says WOULD_BLOCK. After a failure an earlier try may have run.
MoorlineStatus moorline_request_answer(MoorlineRequest request, uint8_t *buffer, size_t capacity, size_t *length);

// If it has no answer yet, this ends the repeats, and the server may have run it or not.
MoorlineStatus moorline_request_free(MoorlineRequest request);

// Joins the room `number`. `config` may be null. The room takes messages at once, and its ENTERED or ENDED says how the
// join went. A session is in a room once, and a new join waits for the end of one that is leaving.
MoorlineStatus moorline_room_join(MoorlineSession session,
                                  uint64_t number,
                                  const MoorlineRoomConfig *config,
                                  MoorlineRoom *room);

// Takes a message of up to 64 KiB for the other members, also while no gateway can be reached. OK promises a FATE with
// the number that is put in `ticket`, which may be null. Tickets count from 0. Unless `lifetime_ms` is 0, the message is
// brief: it is neither sent nor replayed after that time.
//
// After any other status it was not taken. FULL means that too many await their fate, or that events are unread: read
// the room, and try again after a FATE.
MoorlineStatus moorline_room_publish(MoorlineRoom room,
                                     const uint8_t *data,
                                     size_t length,
                                     uint32_t lifetime_ms,
                                     uint64_t *ticket);

// Gives the room's next event, with its message in `buffer`. Read every room, even one where you only publish.
// Only WOULD_BLOCK asks for another ROOM_READABLE. After ENDED it says END_OF_STREAM.
//
// A message that is TOO_LARGE for the buffer stays the next, and the event has its `length`.
MoorlineStatus moorline_room_recv(MoorlineRoom room, MoorlineRoomEvent *event, uint8_t *buffer, size_t capacity);

// Asks for the fates of all messages so far, which may otherwise wait 10 s. Others hear a message at once either way.
// Call it when a player waits to see "sent".
MoorlineStatus moorline_room_hurry(MoorlineRoom room);

// Leaves after all that was published. ENDED follows their fates.
MoorlineStatus moorline_room_leave(MoorlineRoom room);

// If it has not ended, it leaves. An unknown fate still counts in its session's end.
MoorlineStatus moorline_room_free(MoorlineRoom room);

// Begins a session with the first of `addresses` that works. They and `server_name` are as for `moorline_connect_any`,
// and `config` may be null. It dials, logs in and joins its rooms again by itself, after a gateway's death or drain, a
// suspend, or a tunnel of any length. Joins, messages and requests need not wait for any event.
//
// The client's config has the settings of its dials, except that their first wait is 250 ms by default.
MoorlineStatus moorline_session_new(MoorlineClient client,
                                    const char *addresses,
                                    const char *server_name,
                                    const MoorlineSessionConfig *config,
                                    MoorlineSession *session);

// Answers TOKEN_WANTED, in that frame or a later one. WOULD_BLOCK means that no connection waits for a token now.
MoorlineStatus moorline_session_log_in(MoorlineSession session, const uint8_t *token, size_t length);

// Replaces the list of gateways, as for a new match. The connection in use stays.
MoorlineStatus moorline_session_set_addresses(MoorlineSession session, const char *addresses, const char *server_name);

// Why it is not logged in: the status of the last dial that failed or connection that ended since a login passed, with
// the gateway in `moorline_last_error`. OK if there is none.
MoorlineStatus moorline_session_last_failure(MoorlineSession session);

// `moorline_room_hurry` for each of its rooms. Call it before the app is suspended.
MoorlineStatus moorline_session_hurry(MoorlineSession session);

// With `graceful`, leaves every room, and waits for all fates and answers. Otherwise it ends now, and the rooms hear
// that the player has left only after the server's grace. SESSION_ENDED says whether all is accounted for.
MoorlineStatus moorline_session_close(MoorlineSession session, bool graceful);

// Frees its rooms, requests and connections too. If it is still open, it closes gracefully for as long as its client
// lives, and nobody is told how that went. It can ask for no token then, so without a fixed one, what has yet to be sent
// is lost unless it is logged in and stays so. Close it first, and poll until SESSION_ENDED.
MoorlineStatus moorline_session_free(MoorlineSession session);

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
