"""The harness's own part of the record."""

import json
import subprocess
import threading
import time
from contextlib import suppress
from pathlib import Path

Process = subprocess.Popen[bytes]
LAG_SAMPLE_S = 0.05
LAG_S = 0.01


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


class Notes:
    def __init__(self, path: Path) -> None:
        self.file = path.open("xb", buffering=0)

    def add(self, event: str, **fields: object) -> None:
        self.file.write(json.dumps({"t": time.time(), "e": event, **fields}).encode() + b"\n")

    def watch_lag(self, process: Process) -> None:
        """Notes whenever, by the kernel's count, a thread of the process has had to wait for a CPU."""

        def watch() -> None:
            waited: dict[Path, float] = {}
            sampled = time.time()
            while process.poll() is None:
                time.sleep(LAG_SAMPLE_S)
                previous, sampled = sampled, time.time()
                # A paused virtual machine shows only in the length of this sleep.
                lag = sampled - previous - LAG_SAMPLE_S
                with suppress(FileNotFoundError, ProcessLookupError):
                    for thread in Path(f"/proc/{process.pid}/task").iterdir():
                        total = int((thread / "schedstat").read_text().split()[1]) / 1e9
                        lag = max(lag, total - waited.get(thread, total))
                        waited[thread] = total
                if lag > LAG_S:
                    self.add("behind", since=previous - lag)

        threading.Thread(target=watch, daemon=True).start()
