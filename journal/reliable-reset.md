# RESET_STREAM_AT, and which drafts of WebTransport to announce

## The problem

[WebTransport](webtransport.md) first spoke drafts 02 and 07. Every later draft requires reliable stream reset at both ends, so a
client that knows only those, such as webtransport-go, could not connect. Reports on Safari disagree about which draft it needs.

## When the reader hears of the reset

The frame says that the first so many bytes are still delivered. A handler takes what it likes of each offer, and leaves the rest.

| The reset is reported | |
|---|---|
| At once, as for RESET_STREAM | It breaks the draft. A unidirectional stream's prefix could be lost, which is what the frame is for. |
| Once the reader has *taken* the reliable bytes | This was my first plan, and it was wrong. A handler that leaves half a message, to wait for the rest, would wait for good. A FIN has no such trap, because the offer says that it is the last. |
| **Once it has been *offered* them** | Chosen. A handler that had only paused finds what it left by `unread`, in `on_read_failed`. At first that was dropped, which lost the bytes that came ahead of a session. |

The handles take all that they are offered, into an inbox, and a reset used to empty that. They now ask `Turn::is_reset_reliable`, and then give
the error after the bytes.

The state is one number among a receiving half's rare fields. The traps were all places that took a known final size for a FIN: the offer's
`fin`, `discard`, which would have waited for bytes that never come, and a take-over by 0.1.0, which would have passed a cut stream off as whole.
Such a connection names `Extension::PendingReset`, so it stays with the process that understands it.

## Sending it

A reset already [waits for its prefix to be acknowledged](webtransport.md#a-reset-that-overtakes-the-prefix), which every browser needs. A peer that
offers the extension is then sent RESET_STREAM_AT with a reliable size of 3. Sending both at once would save a round trip for a stream that is reset
as soon as it is opened, and take a second way for a half to end. An application cannot ask for a larger size, since nobody has wanted to.

Only a server with a layer offers the parameter. Its parameters are fixed before it sees the client's protocol, so its native phones get those 11 bytes too.

## The settings

We have no Safari. These are others' reports, from real ones:

| Server's settings | Safari | Source |
|---|---|---|
| Draft 07, no capsules | 26.6.2 works | hyperium/h3 347 |
| Draft 07, no capsules | 27 cannot open a stream | A project's notes on webtransport-go 0.10 |
| Drafts 14 and 15, no credit | Connects, and cannot send | nghttp3 442 |
| Draft 14 with many sessions, and no flow-control settings | Refuses | webtransport-go 355 |
| The same with those settings | 26.4 works | webtransport-go 261 |
| Drafts 07 and 14 with those settings | 26.4 refuses. It works with capsules in their place | A library's notes |
| Draft 07 and any later one, on aioquic, which lacks reliable reset | Refuses | A project's notes |

So we announce every draft, with one session and none of the flow-control settings, and offer reliable reset under both of its numbers. A client
whose own settings show that it knows a session's flow control is sent the largest limits as capsules. The draft has it ignore them, and
the reports suggest that Safari does not. Announcing flow control instead would oblige us to obey the client's limits, which is a second
flow control beside QUIC's. **This is a reading of reports, and is untested.**

h3 0.0.9 refuses the later `:protocol`, `webtransport-h3`, so that field is renamed before h3 checks the headers.
