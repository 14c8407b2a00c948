#!/usr/bin/env python3
"""An app is killed on one lone gateway and restarts on another, which then drains. The control's first run is in another room."""

from lab import CONTROL, phone, server, verdict

first, second = server(), server("127.0.0.1:4434")
earlier = phone("ada")
earlier.join("r", 2 if CONTROL else 1)
earlier.kill()
ada = phone("ada", "127.0.0.1:4434,127.0.0.1:4433")
ada.join("r", 1)
second.do("drain")
second.need("stopped", 30)
end = ada.wait("ended", 4)
verdict(int(bool(end)), f"the player's only device had the end {end and end['end']}")
