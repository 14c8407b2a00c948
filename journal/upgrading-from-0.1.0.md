# What 0.2.0 does to a user of 0.1.0

The changelog's steps were written change by change, and nobody had yet tried the whole upgrade. A model that wrote none of
the code did so, on a busy machine, with the library of "Give the broadcast's figure, and list the looser checks that are not agreed".
Each check ran once, and judges outcomes, not delays.

| From 0.1.0 | Against 0.2.0 |
|---|---|
| The README's program, the manual's six snippets and the one doc test | All pass. |
| Seven examples | Six build, and the five of those that check themselves pass. `take_over_async` does not compile, as the changelog says. |
| The library's integration tests | 132 of 132 pass. The `take_over` suite does not compile, for the same reason. `dependencies` and `tshark` were not run. |
| The program's source | It builds unchanged. |
| The program's tests, on the new program | 110 pass, 6 fail and 2 never end. Four need version 1 of the take-over, and two a reload that was passed on for ddf82da. One expects status 0 where systemd now gets 75, and one that the demo has five verdicts. |
| The C and C# examples, with the old header and bindings and with the new | All pass with the new library, against both gateways. |
| Flags and their defaults, metrics' names, the phones' JSON, and ten failing commands' exit codes | Only additions. |
| 3,000 phones of either release, through five take-overs between the two, four of them under load | Nothing wrong, stalled or closed. Sessions resume on both. |
| Four gateways, two of each release, behind a balancer | `forwarding`, `full_packets`, `kill` and `take_over` hold, with each restart changing the release. |
| Keyrings, a gateway list and 42 workloads, of c359ef6 too, also with a BOM and CRLF | All open. Keyrings and workloads print what they do in 0.1.0. |
| Restart hints, of c359ef6 too, and 0.2.0's in 0.1.0 | A silent phone is reset within 0.2 s. |

Comparing rustdoc's JSON found three changes that the changelog lacked, all below the `moorline` crate: new fields in
`SocketStats` and `TransportParameters`, and the type of `Steer`. No setting's default has changed. Comparing constants found one
change that it lacked: the pace of an overloaded worker's rounds went from 1 s to 0.9 s.

## What did not pass, or was not tried

- The fleet lab's `deploy` failed in the mixed fleet. A new gateway took its whole 25 s to drain old phones, as the changelog
  warns, so the phones' 45 s ended before the last restart. They saw no fault.
- Its `roll` needs `faketime`, which the machine lacked.
- Address tokens were only read: their format is unchanged, and the new Retry key is used only in a cluster.
