# Changes before 0.1.0

The changelog as it stood at `20c7414`, which is 0.1.0. Its upgrade steps still hold for whoever runs an earlier build. Below, "0.1.0"
means the very first build, which had that number too.

## 20c7414

These are the changes since ddf82da. Every file, connection ID, token, ticket and envelope works unchanged. The take-over has a version 2,
and still speaks ddf82da's both ways, [with its limits](../docs/operations.md).

### Changes that may need a step

| Change | To upgrade |
|---|---|
| `Turn::finish` gives `NotOpen` for a stream that has a `StreamWriter`, and `ConnectionRef::finish` resets such a stream. They could pass accepted bytes. | Call the writer's `finish`. |
| Dropping a `RecvStream` stops the peer only once that stream's finished sending half has arrived, and not during a close. | Call `stop` to stop it at once. |
| `close` gives an error if the peer stopped a stream before its FIN was acknowledged, or before a message was published to its member. After a take-over from ddf82da, a member that had left counts as stopped while its stream is held. | Await `delivered` on the streams that matter. |
| `packets_lost_total` also counts the packets that a change of path gives up, though some have arrived. | Allow for that in an alert on loss. |
| A second `drain` can only bring the deadline forward or raise the rate. The first code stands. | Give the first one the code. |
| A message that is published after a `close` has begun does not reach that connection's members. | Publish first. |
| A `close` or `Turn::leave` after a drain's close has begun gives `Closed { delivered: false }` if a group's member had not left. It confirmed messages and a FIN that were never sent. | Finish members when you start the drain. |
| After a take-over, the old process calls `on_data` and `on_closed` of the handlers that did not pass. Its paused tasks go on if the successor has no `carry_over`. | Do not wait in those calls for what `pause` has stopped. Let such tasks read to the end before you exit, and keep them out of `publish_waiting`, which never returns there. |
| `on_data` is called once more for each stream with unread bytes when its connection ends. | Take them there, or leave them as before. |
| Past the whole memory budget, unread bytes end their connection with INTERNAL_ERROR and stay readable. Their stream used to be stopped. | Dial again on that error. |
| Half messages are no longer stopped at three quarters of the budget. They end their connection past fifteen sixteenths, as does an old gap behind unread bytes. | Put a deadline of your own on unfinished messages. |
| A drain repeats its close until the phone answers, so one that has vanished adds up to `close_timeout`. Pieces of over 1,200 bytes down, or of 300 up, count as a transfer, which is served until the deadline, unless their stream has asked for early repeats. | Call `set_early_repeat` at the draining end on a match's streams, or shorten the deadline. |
| In a group of up to 64, a member past its bound is reset after a second without credit, and not at once. | None, unless a test expects it sooner. |
| The gateway relays a room's stream until the phone's FIN or reset, even if the phone has stopped the other half. | Finish or reset the stream to leave. |
| A send of over 1,200 bytes takes nothing while a sibling of at least its priority waits. A writer without credit is woken about once a second. | Handle `on_writable`, which may find no room, or post. |
| A peer that is heard but takes no more of a stream, gets no HANDSHAKE_DONE, MAX_DATA or MAX_STREAMS, or proves no address, for two idle timeouts (30 s at least, and 60 s at most if it goes on acknowledging small packets) loses its connection with NO_VIABLE_PATH. | Dial again on that error. |
| `on_heard` and HEARD come with the first acknowledgement, and so may follow data. A client sends one PING 1.25 s after a flow from its server stops, even without keep-alives. | Do not wait for it before reading. |
| A connection that a failover gives up ends as `TimedOut`, where it was `Closed`. `Failover::connection` can give one that has ended, to be read. With 64 such waiting, the failover ends. | Read it to its end, and take the next. |
| `FailoverEnded::last_failure` is set only if a dial's failure ended the failover. | Read `FailoverEnded::cause` or `FailoverRef::end_cause`. |
| C has a new event, `SEND_FAILED`, whose stream may have been freed. Closing a failover's connection ends the failover, even if that connection has just ended. With `host_thread`, the system's trust is asked inside `poll`. | Handle the event, or ignore it as any unknown kind. |
| A server's chain with any certificate outside its dates is refused by `build`, a reload and a take-over. A gateway's start on a free address only warns. | Take expired cross-signatures out, or call `allow_invalid_upper_dates`. |
| `PeerInfo::certificates` holds only what was verified. It leaves out the root, and is the leaf alone with a pin, a custom verifier, `platform_trust` or `from_rustls`. | Read the issuers in your verifier. |
| A `with_verifier` is also called before a session is resumed, with no OCSP response. If it refuses, the handshake is a full one. | Expect the call. |
| Where a server may ask for certificates, a client's TLS messages may take 32 KiB in all. A chain that can be ordered in very many ways is refused. One of over 8 KiB gets no ticket, and a ticket of ddf82da's for one of over 15 KB can fail one dial. | Trim the chain, and take repeated certificates out. |
| A listener with `carry_over` hands over only after its first `accept`. `on_taken_over` must return within 2 s. | Restore your state before that call. Do slow work after `on_taken_over`. |
| A take-over in the middle of `send_all`, `send_bytes` or `send_last` resets that stream, and `close` then gives an error. It used to repeat or lose bytes. | Use `send`, and `save` after each. |
| A take-over fails a half of a stream that has moved bytes through `AsyncRead` or `AsyncWrite` since its own last `save`, as in `write_all`, `read_exact` or `copy`. It first waits up to 5 s for such a reader to save, and then the take-over fails, [with three exceptions](../docs/library.md). New reads through `AsyncRead` wait for up to 2 s around the freeze. Bytes used to be repeated or lost. | Call `save` on that half after each such call, or drop the stream when you are done. |
| A roll-back to ddf82da waits for phones to acknowledge their streams' stops, and fails while one is out of reach. | Try again, or drain. |
| tokio's `read`, `read_buf`, `read_u8`, `read_i8`, `write`, `write_buf` and `write_vectored` are also the streams' own methods, and need no such `save`. | Remove an import of `AsyncReadExt` or `AsyncWriteExt` that is now unused. Rename your own extension methods of those names. |
| `ClientTls::from_rustls` does not resume sessions, since its verifier could not be asked about them. | Use `with_verifier`, or `from_rustls_resuming` if your verifier never changes its mind. |
| A successor in another PID namespace needs the running keyring, and must be this release or later. A library's successor fails if the running server's keyring has changed meanwhile. | Give it the keyring, or start it again. |
| An overloaded worker may offer `on_data` a stream's new bytes a piece at a time. No offer leaves out bytes that an earlier one had. | Treat it as data that came in smaller packets. `Turn::unread` gives all. |
| The systemd unit has `Restart=always`. | Install the new `deploy/moorline.service`. |
| A keyring that gives a retired secret's config ID to another is refused until that secret is erased. | After restoring a backup, wait 2 minutes before loading the next `add`. |
| A server without a keyring makes up its secret under config ID 6, not 0, so that a deploy can give it one from `keys create`. | Use another ID than 6 in a first keyring, and another than 0 to follow ddf82da. |
| A gateway on the wildcard address refuses a list that gives its host another number. A log filter with `MODULE=` is refused. | Follow the error's advice. |
| The libraries require the versions of their dependencies that they are tested with. | Let Cargo update your lock file. |

### Fixed

Lost data and false confirmations:

- `close` confirmed what a group or `ConnectionRef::finish` had taken for a stream that the peer had stopped.
- A `close` that an outage held up, or dropping or freeing a finished stream, made a peer such as the gateway give up what was still being delivered.
- `close` and `delivered` gave `Ok` for a FIN that never arrived, for bytes that came after the peer's stop, and for a group's messages that were never sent or were cut short.
- `Turn::finish` could go ahead of bytes that a `StreamWriter` or a `Poster` had accepted, with a clean FIN.
- The gateway and the examples' rooms dropped messages that they had acknowledged, if their sender closed while the room was full, frozen or not yet joined.
- `harbor_async` dropped confirmed messages that came just as it stopped a slow member. A relay on the handles avoids that with `RecvStream::stop_and_keep`.
- The memory budget, a drain, and a sibling that was resumed from every offer could each discard bytes that were acknowledged and unread.
- A quinn sender's `stopped()` said that discarded bytes had arrived, if the first stop was lost.
- A close's code was lost with one datagram around the handshake, and a drain's with three. A drain cut slow transfers after a second, and uploads after a short outage or just after their handshake.
- A failover confirmed data on connections that it then threw away.
- In C and C#, `CLOSED` could come before a stream's last event, a read said `WOULD_BLOCK` with data left, and a finished stream could fail in silence.
- A take-over in the middle of tokio's `write_all`, `read_exact` or `copy` repeated or lost bytes with no error. A group's member that had left was given to each successor again.
- Two successors at once lost ended connections and the application's saved state. A take-over on the handles lost outcomes, unread datagrams, and what `recv_to_end` had read.

Gateways that ended, or did not come back:

- A successor that was short of descriptors, was interrupted, or panicked in `on_taken_over` ended the service.
- After `systemctl reload`, a stop killed the gateway with no drain.
- Ctrl-C did not call off `--take-over --detach`, and SIGHUP ended that command but not the deploy. A SIGHUP to a gateway that had just handed over was lost, and is now passed on.
- On shared cores a killed gateway kept its port, and a take-over froze, for seconds.
- Phones behind a small MTU kept an AF_XDP gateway from starting. So did 192 workers under the usual limit of descriptors.
- A take-over failed while other sockets came and went, beside full rooms, long uploads or a hosted game loop, with AF_XDP's documented locked memory, or if `--metrics` moved.
- With a stuck log reader the gateway never exited. Idle connections to the metrics port kept probes and reloads out.
- A C client on `host_thread` overflowed a small stack, and started threads for the system's trust.

Hangs and stalls:

- Accepted bytes could miss their deadline beside repairs, after reordering, behind a sudden queue, or when hundreds of streams each sent a few. In a small connection window, lower priorities waited for many round trips.
- A group's member was reset for the waits of a busy worker, and under memory pressure so was a reader whose ACKs were queued behind its upload.
- A narrow path could keep a client from being confirmed, or from getting credit or streams, with no error. A timer could run after its connection's idle timeout.
- A client that only listened kept a port that was blocked outbound until its server had given it up.
- After a migration a stream could spend seconds repairing bytes that its peer had acknowledged.
- On a path that carried only small packets, new IDs could end a connection with CONNECTION_ID_LIMIT_ERROR.
- At five or six times a worker's capacity, or under a CPU quota, long rounds of turns made longer ones, and streams waited 4 to 9 s.
- On Linux, handshakes from dead addresses on the gateway's own link no longer keep other newcomers out.
- In C, an empty send cancelled `WRITABLE`. In a group of over 64, a join made a broadcast skip members.
- Streams of one connection starved each other, depending on how they were written or read. So did a full group's publishers, also across deploys.
- Messages that filled the path could shut out all of their connection's downloads, and a tick that was late once never caught up beside downloads.
- A member that stopped reading and changed worker, or that read slowly beside a download, held its room up for good.
- Streams stalled after a change of address and a loss, when the MTU narrowed, against a `receive_limit`, or at an end that was paused again and again. A path under 1,200 bytes now ends with an error, also if only FINs, resets or stops wait.
- A `close` did not get its bytes to a peer that reads only while it can write.
- A failover did not connect on a slow path, stayed with a server that acknowledged nothing, and never ended if every server rejected the client's certificate.
- `open_bi` hung behind futures that were not polled, also beside `poll_open_bi`, `drain` in a loop closed nothing, and `drain` and `wait_idle` never returned after a hand-over.
- A worker that ran as a tokio task could sleep on a datagram until its next timer, often for 20 to 24 ms.
- One lost packet of a failover's handshake cost 450 ms, and on a short path now costs 150.
- A blocked tokio runtime delayed a connection by 500 ms, and now does by 30. A supplied socket in an unusual state spun or stalled its worker.
- A cut that took a quinn phone's first data cost its connection, and a held Finished stalled it. A wait in the handshake stayed in the round trip.
- A client whose spare IDs were lost was never followed to another network. A quiet phone missed its next message after a change of port and an outage.
- Streams waited behind a sibling's retransmissions for a minute.
- A download to an end that seldom runs crawled. A client that is stepped once a frame accepted more than it could send in time.

Security:

- The verifier of `ClientTls::from_rustls` was not asked about a resumed session. A ticket for a client's old certificate failed its handshake, although it had a new one, large or small.
- Failed or abandoned handshakes kept their places, and had everybody refused. Costly chains, late halves of a ClientHello, hooks and dead addresses delayed established connections.
- Resumption passed a verifier that had begun to ask for certificates, and outlived the server's chain.
- Groups' logs passed the memory budget, and peers that read nothing but kept sending kept newcomers out.
- Another container with the same user number was given the fleet's secret, and any local user could block deploys.
- `keys roll` dropped the keyring's ACL, and left secrets behind if it was killed. Each take-over gave a removed secret a new grace.
- On a busy host, a gateway that had handed over could lose its last log lines.
- A restart took on a retired secret that had been erased. The state directory now records that.
- A connection that was closed for a retired secret, or because a take-over could not carry it, counted as `cause="error"`. It is now `application`.
- A dial that changed network used one connection ID on both paths. Handshake keys had no limit on their packets.

Wrong answers, and the rest:

- A qlog, or any other tap, ended at a take-over. The successor now opens one, by `TapFactory::resume`.
- A take-over undid a confirmed reload, refused valid Retry tokens, changed streams' errors, lost IPv6 scopes and the replay of hints, and counted old drops as its own.
- A take-over refused handshakes that had only just entered a hook. A gateway that was killed on a frozen disk kept its restart hints from the next.
- A frozen disk under the log, the qlog directory or the key log kept a gateway from starting. So did the AF_XDP queues of one that was killed on a frozen disk.
- A reload took a chain with an expired or wrong issuer. The expiry metric is now the earliest end in the chain.
- A stream that ended during a failover's standby lost its stop's code. Cancelling thousands of waiting calls at once took seconds.
- A failover named the wrong cause, skipped a new first address, and dialled again after the application's close.
- `close` returned before the close had left, and a dropped endpoint answered its own closes with resets.
- A drain cut transfers in full flow, could return while a connection moved between workers, and gave code 0 in mid-handshake.
- Readers that kept up were reset for our own lateness, for their own messages, or for another stream's large post.
- Heavy loss with wide windows, a damaged datagram after a Retry, or very many client roots ended good connections.
- The gateway never echoed full-size datagrams, and kept the memory that an overload had taken.
- Beside a paused or restarted gateway, a client's automatic rebinds used up its IDs and ended the connection before its timeout.
- A client's connection to a dead server kept its others from a new socket. A client that sends did not leave a port that was blocked only outbound. One that only listens to a slow tick [still does not](../README.md#known-issues).
- After `rebind` the old network's window and round trip stayed.
- Two `keys` commands at once lost a secret. Lost hints and capped socket buffers drew no warning. `fleet` passed gateways that refused everybody.
- Junk hid the warning of an unknown secret, and `connections` read low in a move. Lost log lines are now counted in `log_lines_dropped_total`.
- `load_permille` left out new handshakes. It now reads higher in a rush of them, so check your alerts on it.
- The h3 adapter turned a 431 into a reset, and ended a connection for a cancelled response.

## ddf82da

These are the changes since c359ef6. Keyrings, gateway lists, workloads and restart hints work unchanged. So do connection IDs, reset tokens, tickets and envelopes, in a
rolling upgrade.

### Changes that may need a step

| Change | To upgrade |
|---|---|
| `Turn::send` on a stream that was handed to a `StreamWriter` gives `NotOpen`. It could pass the peer's credit. | Send through the writer, or post. |
| A full queue of datagrams gives `DatagramError::Full`, in place of dropping the oldest. It holds 16 times as much, and a datagram waits for at most a second and four round trips. | Skip that state, or use `DatagramOptions::replaces` or `send_datagram_wait`. |
| tokio's `AsyncRead` and `AsyncWrite` are the default feature `tokio`. | Add it if you turn off default features. |
| `Connection::stats` answers at once, as of the last turn, and no longer waits for earlier calls to take effect. | Await `SendStream::blocked` where you need that order. |
| On Linux, a lightly loaded worker behind the handles runs as a task on the caller's tokio runtime. It returns to its thread if that is blocked or slow. | Set `own_threads(true)` if your runtime is often blocked, or has no I/O driver while another in the process has one. |
| aws-lc is the default feature `aws-lc`. Without it a client is smaller, and handshakes are slower. | Add it if you turn off default features on a server, or use P-521 or ML-DSA certificates. |
| The library ignores `QLOGDIR`, which turned tracing on in any program that linked it. The `moorline` program still obeys it. | Pass the variable to `qlog_dir`. |
| `prometheus` and `qlog_dir` are the default features `metrics` and `qlog`. | With `default-features = false`, name those that you use. |
| An unusable `state_dir` no longer fails the start. | Alert on `restart_hint_failures_total`. |
| The program refuses a word in `--log` that is no level, a `--memory-budget` under 1 MiB, and a gateway list that gives its address another number. | Follow the error's advice. |
| Moorline no longer turns on rustls's `aws_lc_rs` feature, which made programs that use its `ring` provider panic. | Pass `moorline::tls::crypto_provider()` where rustls wants a provider, or depend on `rustls = "0.23"` yourself. |
| A server's chain that has expired, is not valid yet or is damaged is refused. | Renew it, or call `ServerTlsBuilder::allow_invalid_dates` if clients pin it. |
| A resumed client's certificate is verified again. | Expect the verifier to be called for resumed sessions too. |
| The gateway's `--memory-budget` includes rooms and their long messages, which came on top. | Raise it if rooms carry much. Allow the process a fifth more than the budget. |
| An overloaded worker serves connections that keep to their usual rate first, and the others wait. `queue_delay_microseconds` is the wait of the first kind. | Call `set_allowance` where a connection's rate jumps for a good reason, as when a match begins. |
| The gateway pins its workers only if it has one for every usable core, and no lower CPU quota. | Pass `--pin` where it has more cores to itself than workers. |
| After its own `close`, an application is given no new streams, data or datagrams, and a `reset` does nothing. `close` is an error if accepted bytes were ever discarded, other than by its own earlier reset. | Read the last reply before closing. Use `abort` to give up on a close. |
| A drain serves each connection until its requests have finished, so it can take a second longer, or up to its deadline. A rate of 0 spreads the closes over three quarters of the deadline. | Shorten the deadline to bound it. |
| A client ignores a `preferred_address` that is loopback, link-local or private, unless its server's address is too. | Offer an address of the same scope as the fleet's. |
| Envelopes leave from a port of their own, so that dead siblings cannot fill the phones' socket. | Let the gateways reach each other's listening port from any source port. |
| A dial that the system refuses to send fails at once with `ConnectionError::Unreachable`. `rebind` refuses a socket that cannot reach an open connection's IP version. | Dial again as after a timeout. Rebind to `[::]:0`, or close that connection first. |
| The default congestion controller is [Keel](../crates/moorline-core/CONGESTION.md). Messages no longer wait behind a download, and a download on a clean path takes about 5% longer. | Set `congestion_control` to `Cubic`, or pass `--congestion-control cubic`, where only bulk travels. |
| Messages on a lossy path are no longer sent twice. That saves a third of their bytes, and their p99 delay rises from about 14 to 54 ms at 2% loss. | For the old behaviour set `early_repeat` to `Eager`, call `set_early_repeat` on the streams that need it, or pass `--early-repeat eager`. |
| `moorline-core` exports `Partition`, `Outbox` and `EndpointSetup` only from its `driver` module, and they have changed. | Run a `moorline::Driver` on your own thread, in place of driving a partition. |

### Added

- Deploys that keep every connection: `moorline gateway --take-over`, and `ServerBuilder::take_over` and `hand_over` for handlers and
  the async handles. c359ef6 cannot hand over, so drain it one last time. The systemd unit's reload is a take-over.
- Sending by AF_XDP (`--datapath xdp`, `ServerBuilder::datapath`), and a profile-guided build (`scripts/build-release`).
- A scheduler that keeps ordinary phones ahead of heavy ones, with `set_allowance`.
- Broadcast groups (`Group`, `Member`), which the gateway's rooms use, and `Turn::reserve_window` for long messages.
- [A C interface and a C# package](../crates/moorline-ffi/GUIDE.md).
- For a dead server: `Handler::on_silent`, `Connection::silent`, `set_keep_alive`, `Client::connect_any` and `dial_any`.
  `ConnectionError::refused` tells a drain from an overload.
- Datagrams that expire, replace each other or report their outcome (`DatagramOptions`). The gateway sends datagrams back.
- On the handles: `poll_` and `try_` forms of accepting, opening and waiting; `send_vectored`, `send_last`, `delivery`, `received_reset`,
  `set_wide_priority`, `wait_idle`, `drain_with_code`, `exporter`, `current_stats`, `id` and equality, `rebind_any` and `listen_on`.
  Opening a stream is ready at once, and its window starts from what its connection has needed.
- `ServerTls::from_rustls`, `ClientTls::from_rustls`, `receive_limit`, `ack_frequency`, `StreamOpener`, `Handler::on_turn_end`,
  `Turn::is_closing`, `key_log`, and `Duration` arithmetic on `Instant`.
- A host can run the workers itself (`Driver`), and supply a client's socket (`adopt`, `rebind_to`).
- For operators: `/healthz` and `/readyz` (`Server::health`), systemd's notification and a unit, `--log-format json`, histograms, causes
  of refusals, the certificate's expiry, alert rules, and `moorline keys quic-lb`.
- `moorline phones` has datagrams, `--failover`, bottlenecks, and a network and figures for each population.

### Fixed

- `close` confirmed bytes that a dropped writer, an overflow or the peer's stop had thrown away.
- `resume_reading` did nothing inside that stream's `on_data`, so a handler missed messages.
- `send` could pass the peer's credit on a stream that had also been posted to, and one large `post` reset an eager reader.
- A late worker reset readers for the posts that had piled up behind it. A full socket lost packets, and delayed all phones alike.
- Datagrams that had been accepted were dropped uncounted.
- One client's reset token could keep others from connecting.
- Memory pressure ended phones that held almost nothing, or that kept reading. Bytes that had been read could count against the budget.
- Streams waited for many seconds on a path that worked again: after a pause of the peer, with keep-alives off, after a copied packet,
  under a small connection window, or beside dead siblings.
- A worker that fell behind with many quiet connections could stay overloaded for good.
- A client that changed network several times late in an outage never came back.
- A handshake hung if its post-quantum ServerHello was lost three times beside a long chain. A slow certificate hook completed none.
- The code of an `abort` straight after the handshake, or of a `close` just before a shutdown, did not reach the peer.
- Priority did not hold for `try_send`, and `pollster::block_on` could spin inside a tokio program.
- Reordering was taken for loss, a narrowed path went unnoticed, and MsQuic was made to repeat lone messages.
- A frozen or full state directory, a refused steering program or another user's socket could keep a gateway from starting.
- A retired secret stayed in force for ever, and retiring one could close healthy connections. `keys roll` locked the file's group out.
- An intermediate certificate was dropped from a file in which the one before it had no last newline.
- A peer could predict skipped packet numbers, and hide its losses. qlog traces and key logs were readable by every user.

## c359ef6

Coming from 0.1.0, take these steps first.

| Change | To upgrade |
|---|---|
| The memory budget and `held_bytes` count the memory that stream buffers take, spare capacity included, and the unread bytes of ended connections' handles. The same traffic counts for somewhat more. | Raise a tight `memory_budget`, and any alert on `held_bytes`. |
| Under memory pressure, streams are also ended for peers that have stopped reading, and for those whose part of a message stays unread for 5 s. They can no longer have new connections refused. | Read promptly, or keep `held_bytes` below five eighths of the budget. See [Limits](../docs/limits.md). |
| The gateway delays an ACK by up to 50 ms, which saves packets. The library's default stays 25 ms. | Pass `--max-ack-delay 25ms` to have phones repeat a lost packet as soon as before. |
| On a worker that is 65% busy, peers may be asked to hold ACKs for 500 ms in place of 250. | Allow for it in alerts, or add workers. |
| No connection ID is used on two paths. A client with no unused ID stays on its old address until it gets one. A server does not follow a client that changes its address and ID together without having given it one. | Have the peer issue spare IDs, as RFC 9000 9.5 requires. Dial again after a timeout. |
| `rebind_silently`, and `move_to` on a client, are migrations under a new ID. | Set `TransportConfig::imitate_nat` in a test that needs them to keep the ID. |
| `Client::rebind` keeps the old socket open for connections that may not leave it: those in their handshake, with no unused ID, or whose server forbids migration. They time out if that network is gone. | Dial again when one times out. |
| A client leaves its port after a silence only if the server answers another port, so an outage no longer moves it. | Call `Client::rebind` if you want a move anyway. |
| A silent peer is given up after at most the idle timeout and one keep-alive interval, 40 s by default. A server took 45 s, and an end without keep-alives up to 60 s. If the peer can still hear, it gets a NO_ERROR close. | Raise `idle_timeout` to sit out longer outages. |
| A panic in the transport closes the connection with INTERNAL_ERROR, in place of a stateless reset. | Have clients dial again on that error too. |
| A client that does not resume also refuses a ticket with a wrong `max_early_data_size`. | Have the server send 0xffffffff or none (RFC 9001 4.6.1). |
| Gateways forward Handshake packets too, so a handshake survives a rehash. A 0.1.0 gateway drops them. | Expect a few `envelopes_dropped_total{cause="looping"}` until the whole fleet is upgraded. |
| Portable sockets set DF. | Give the path room for 1,200-byte payloads, as QUIC requires. |
| Log targets below `moorline_core::partition` have new module names. | Filter on `moorline_core::partition` or `moorline_core`. |

## 0.1.0

The first release. Its keyring has format version 1, whose first line is `moorline-keyring 1`. Any other version is refused. A plain
secret of 64 hex digits is accepted in its place.
