# No disk keeps a gateway down

## The problem

Restart hints were already written by a thread of their own, so that no worker waited for a disk. That was not enough.
With the state directory's filesystem frozen, the writer sits in the kernel in an uninterruptible wait, which outlasts even
SIGKILL. A process's descriptors close only when its last thread has gone, so the dead gateway kept its sockets. In one run
fifteen restarts failed with "address in use", and 10,313 phones timed out. The next gateway would have hung too, creating its
own file before it served. A directory with no inodes stopped the start outright, and a full one lost hints with a debug line.

qlog traces and key logs had the worse form of the fault: the workers wrote them. Each trace held a descriptor, the files were
world-readable, and `QLOGDIR` turned tracing on in any program that linked the library.

## Options

| option | verdict |
|---|---|
| A helper process | It alone would also let the dead gateway be reaped. But a library cannot fork safely beside other threads, and has no program of its own to start. Not built. |
| Map the file | A page fault on a frozen filesystem blocks the worker itself, and truncation is a SIGBUS. Rejected earlier. |
| Accept only tmpfs | Breaks `--state-dir` on a mounted volume, which the manual recommends for containers. |
| **Give the thread a descriptor table of its own** | One call, `close_range(3, ~0, CLOSE_RANGE_UNSHARE)`. The sockets go with the other threads, whatever this one does. Chosen. |

`disk.rs` is now the only place where a server touches a disk after reading its settings, but for a cluster's `cluster.redb`, which has such a thread too. A start waits 1 s for the old hints, a
stop waits 1 s for the file's deletion, and both then go on. A failed write keeps its changes, one for each slot, and is tried
twice a second, so hints return when there is room.

The lab's `frozen_disk` freezes a real ext4 image. c359ef6 never frees its address. Now the gateway serves again after SIGKILL
and after SIGTERM.

A cluster's `cluster.redb` fell into the same trap at first. With its filesystem frozen, a killed voter kept its three UDP sockets, and its successor failed with "address in use". With redb on such a thread it keeps none, and a successor with another directory is ready.
The stuck thread keeps that file's lock until the thaw.

## Traps

- **Such a thread must not log.** The subscriber's descriptor is not in its table, or is the number of the hint file. It leaves
  its error for a worker to log and count.
- **It must block signals.** tokio's handler writes to a pipe from whichever thread gets the signal. On this one SIGTERM would
  have been lost. Found by reading, before any run.
- The spawner waits until the table is separate, or the thread's copies would hold the port for a moment after a quick stop.

## What remains

The killed process stays in the process list until the disk thaws, so a supervisor that waits for it is held up by its own stop
timeout. Its stuck thread also keeps the lock on its hint file, which [no longer matters](bugs/k52-locked-hints.md).

## qlog

The `qlog` crate now writes the format. Version 0.16 is the last with schema 0.3, which the traces had before. Records go to
an appender that opens each file for one batch, so 1,200 traces take one descriptor. A trace that loses a record ends there,
since a gap would look like loss on the path.
