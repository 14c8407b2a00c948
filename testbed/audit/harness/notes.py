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
FULL_SAMPLE_S = 0.4
FULL_SHARE = 0.9
TRANSPORT_THREADS = "moorline-"


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


def thread_times(process: Process, prefix: str = "") -> dict[Path, tuple[float, float]]:
    """How long each thread whose name has this prefix has run, and has waited for a CPU, by the kernel's count."""
    times = {}
    with suppress(FileNotFoundError, ProcessLookupError):
        for thread in Path(f"/proc/{process.pid}/task").iterdir():
            if (thread / "comm").read_text().startswith(prefix):
                ran, waited, _ = (thread / "schedstat").read_text().split()
                times[thread] = int(ran) / 1e9, int(waited) / 1e9
    return times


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
                for thread, (_, total) in thread_times(process).items():
                    lag = max(lag, total - waited.get(thread, total))
                    waited[thread] = total
                if lag > LAG_S:
                    self.add("behind", since=previous - lag)

        threading.Thread(target=watch, daemon=True).start()

    def watch_use(self, process: Process) -> None:
        """Notes whenever one of the transport's own threads has filled its CPU."""

        def watch() -> None:
            while process.poll() is None:
                before, since = thread_times(process, TRANSPORT_THREADS), time.time()
                time.sleep(FULL_SAMPLE_S)
                after, elapsed = thread_times(process, TRANSPORT_THREADS), time.time() - since
                shares = [(after[thread][0] - before[thread][0]) / elapsed for thread in after.keys() & before.keys()]
                if max(shares, default=0) > FULL_SHARE:
                    self.add("full")

        threading.Thread(target=watch, daemon=True).start()
