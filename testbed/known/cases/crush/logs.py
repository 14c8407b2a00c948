"""What the scripts about rooms' logs share."""

import time

from lab import ask


def watch(lab, crowd, seconds):
    """Newcomers dial for so long after the speakers have gone. The bug is that the last ten seconds' are all refused."""
    newcomers, began, first, rounds = lab.phones("count=0"), time.monotonic(), ask(crowd, "counts"), []
    while time.monotonic() < began + seconds and rounds[-3:] != [{"ok": 5}] * 3:
        time.sleep(2)
        rounds.append(ask(newcomers, "probe 5"))
    last, metrics, took = ask(crowd, "counts"), lab.metrics(1), time.monotonic() - began
    if any("ok" != end and "REFUSED" not in end for it in rounds for end in it):
        raise RuntimeError(rounds)
    return not any("ok" in it for it in rounds[-5:]), (
        f"{sum(it.get('ok', 0) for it in rounds)} of {5 * len(rounds)} newcomers got in, in the {took:.0f} s after the speakers had said "
        f"{last['said'] >> 20} MiB and gone; {metrics['connections']} connections, which read {(last['read'] - first['read']) / took / 1000:.0f} KB/s; "
        f"{last['reset']} members reset; held_bytes {metrics['held_bytes']}, resident {lab.usage(1)[1]} MiB"
    )
