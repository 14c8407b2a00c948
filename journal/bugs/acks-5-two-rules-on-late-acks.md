# acks-5: four seeds failed two wrong rules on late ACKs

**Found by** sweeps of fresh seeds on 0.1.0. Two were pinned as expected failures.

Each cause was proven on `20c7414`, by changing that one rule and nothing else. Its two seeds then passed, and the other two still failed.

| Seeds | What the transport did | What was wrong with the rule |
|---|---|---|
| 400438653890, 3300070118 | The stop's ACK came from a port that was not validated yet, and released the FIN's packet. The amplification limit then left 303 and 321 bytes. An ACK needs 128, beside 200 that are kept for challenges. | Ordinary ACKs have no deadline during a validation, and released ones had. |
| 400438725954, 3400082078 | A withheld FIN had overtaken earlier packets of its stream, which were withheld too. ACKs stopped short of the FIN, within the probe timeout that is allowed. | It remembered only the withheld packet that had come last. ACKs had passed that one's number, so it took the excuse for over. |

**Fix.** A released packet's deadline begins when the validation ends. The other rule looks at every withheld packet that no ACK has passed, and has lost a round trip of slack that only a dropped reader needed.

Both waits depart from RFC 9000 13.2.1, and the manual now lists them. Spending the challenges' share on the ACK would mend the first, but a quiet peer that has its ACK sends nothing
more, so nothing would pay for a lost challenge.

**Tests.** `a_fin_whose_stop_is_acknowledged_from_a_new_address_…` and `packets_behind_a_withheld_fin_…`, in `moorline-core/tests/faults/given_up/waits.rs`, script both runs and bound both waits.
