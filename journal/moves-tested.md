# Moves between gateways, tested on real processes

The tester had not written [the moves](moves-between-gateways.md). The lab is `journal/prototypes/moves-lab.patch`, in the
commit "Add the lab that tested moves on real processes". Apply it, build the example `moves_lab`, and run its `lab.py` as root.

## Method

Three or five gateways ran in network namespaces behind the kernel's ECMP, each with two workers and its own boot clock.
A handler kept each stream's offsets in its saved state, and asked for a random gateway every 10 to 750 ms on average and
at a third of all FINs. It also updated keys and changed workers, and one gateway refused up to 30% of connections.

Up to 400 Moorline and quinn phones echoed, uploaded to fast and slow readers, downloaded, stopped, were stopped, and
closed or were closed with data in flight. Every byte depends on its offset, and both ends logged what they read and
what they were told. The judge looks for wrong bytes, false ends, confirmations of what nobody read, two owners,
a reset of a live connection, and a session that lasts 40 s. A `restore` that rewound an offset by 8 bytes tripped the first three.

There were about 50 runs of 8 to 32 s, with a million moves and 170,000 streams. The idle timeout was 8 s.

## What held

No run had a wrong byte, a false end, two owners, a reset of a live connection, a hang or a panic.

| fault | what phones saw |
|---|---|
| Up to 8% loss, changes of port, refusals, uploads of 3 MB, 5 s without signal | No move was lost. |
| Pauses of 0.3 and 0.6 s | Nothing, in 25,000 moves. |
| A target paused for 4 s, with 400 phones | Exactly 64 connections from each source timed out, as the manual says. |
| A source killed while its phones had no signal, with and without a new hash | No connection on a live gateway ended. |
| A target put out by a pause of 1 s or more | Its unsettled connections were closed, as the manual says. |
| Rolls of the keyring, also without signal and among deploys | No move was lost. |
| A successor killed before the freeze, 5 times | Nothing, and moves to that gateway went on. |
| Deploys and drains, after the fix below | No move was lost. Five deploys among 400 phones ended no connection. |
| A deploy while no phone had a signal | Unsettled connections were closed: 59 in 5 deploys. They heard no close, and nearly all timed out. |

## What did not

1. **Every deploy lost connections, and a drain's exit lost a few.** [Fixed](bugs/moves-sent-to-a-process-that-leaves.md).
2. **A lost move takes acknowledged bytes with it, and no handler is told.** Open, with no test. A source sends to a dead,
   paused or cut-off target until that is out, so the loss is not only of moves that were under way. Cuts of a single link
   lost 37 in one run, with every process alive. After kills, three uploads that a live source had confirmed were never
   read to their end. Their phones got an error later. A handler can avoid that by not saving while it has unread bytes.
   A source could send fewer records to a target that has stopped answering, or ask a target that comes back what it adopted.
3. **quinn can take a stopped upload for delivered.** Its `stopped()`, called straight after `finish`, reported no stop
   for 6 uploads in the last 37,000 streams. In one the handler had stopped at 72,405 of 143,279 bytes. It also happens
   with one gateway, and never happened with Moorline's client. The guess, not proved: on a path of 0.1 ms quinn takes the stop and
   the last ACK before the waiting task runs. The judge excused stopped uploads for most runs, on the wrong guess that only a FIN had
   crossed the stop. It now compares lengths.
4. **quinn phones went silent after a pause of 1 s**, and both ends timed out: up to 18 in a run. It took quinn's
   `force_key_update` and the gateway's own updates together. Three runs without the first had none, nor had one without the second.
   It also happened with one gateway, but only once or twice in a run. That fits the first find of [the audit](audit.md), in which quinn
   gets two generations ahead. The packets were not traced. My first guess, a name that was lost in a move, found no support.
   [Since fixed](bugs/peer-two-key-updates-ahead.md).

A few quinn phones that changed port in runs with loss timed out unseen by any handler, also with one gateway. The two
that were looked at never had HANDSHAKE_DONE.

## Not tested

- A long round trip: the kernel had no `netem`. A take-over's wait of 250 ms will settle fewer connections on a slow path.
- A phone that keeps an old ID, which is the last row of the manual's table.
- WebTransport, deferred credit, a `StreamOpener`, datagrams, and packet numbers on the wire.
