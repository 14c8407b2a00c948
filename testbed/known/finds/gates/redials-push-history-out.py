#!/usr/bin/env python3
"""Ada is away for under 5 s, while one other player publishes all that it may and dials again. She must come back with no gap.

In the control that player keeps its first connection.
"""

from lab import ASK, IS_CONTROL, OWN, SKIP, Lab, holds_within, need, now, publish, verdict

with Lab(3) as lab:
    puppet = lab.puppet()
    ada, bo = puppet.dial(2).login(b"Ada"), puppet.dial(3).login(b"Bo")
    bos = bo.join(5, read="few").answered()
    adas = ada.join(5).answered()
    position, left = adas.position(), now()
    adas.order("reset").order("stop")
    bos.send(publish(b"are you there?"))
    dials = said = 0
    while now() - left < 3 and said < 80:
        loud, dials = puppet.dial(1).login(b"Loud"), dials + 1
        stream, count = loud.join(5), 80 if IS_CONTROL else 5
        holds_within(1, lambda: stream.frames or stream.end)
        if stream.frames:
            stream.send(publish(b"x" * 60_000) + ASK, count)
            holds_within(left + 3 - now(), lambda: len(stream.of(OWN)) == count)
        said += len(stream.of(OWN))
        loud.close()
    adas = ada.join(5, first=0, start=position).answered()
    need("Ada is welcomed", lambda: adas.frames, 1)
    away, has_gap = now() - left, adas.frames[0].kind == SKIP
    if away > 8:
        verdict(2, "cannot judge: Ada was away for too long")
    verdict(
        int(has_gap),
        f"one player said {said * 0.06:.1f} MB in {dials} dials; after {away:.1f} s Ada had {'a' if has_gap else 'no'} gap",
    )
