#!/usr/bin/env python3
"""K114. 918 MB are echoed on the handles, unread for the first 8 s: first by 6,000 streams, and then by 54,000, which take the
server to about half of its budget. It passes if the many take at most three times as long as the few, and no stream waits 30 s.
The control plays the 6,000 twice. Both programs share one core."""

from lab import *

os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})


def play(connections, seconds):
    """How long it took from the first read, and both ends' counts."""
    echoes = server("server", 1024, program="admitted-echoes")
    crowd = Program(f"{BIN}/admitted-echoes", "crowd", str(connections), "120", str(17000 * 450 // connections), "8")
    crowd.need("", "counts", 30)
    began, counts = time.time() + 7, lambda: crowd.all("", "counts")[-1]
    left = lambda: connections * 120 - counts()["finished"] - counts()["failed"]
    until(lambda: left() == 0, 7 + seconds, 0.5)
    outcome = {
        **counts(),
        "left": left(),
        "seconds": round(time.time() - began),
        "server": echoes.all("", "counts")[-1],
    }
    say(outcome, crowd.all("", "error"))
    crowd.kill()
    echoes.kill()
    return outcome


few = play(50, 80)
need(few["finished"] == 6000, "the 6,000 echoes have not all finished")
many = play(50 if CONTROL else 450, 3 * few["seconds"])
size = lambda it: it["server"]["bytes"] // it["server"]["sends"]
words = f"6000 echoes took {few['seconds']} s at {size(few)} bytes a send; of {many['opened']}, {many['left']} are open after {many['seconds']} s at {size(many)}"
verdict(
    many["left"] > 0 or many["waits_of_30_s"] > 0,
    f"{words}; {many['waits_of_30_s']} waited 30 s, {many['failed']} failed",
)
