"""One server through all of its lives, and the faults that can be done to it."""

import shutil
import signal
import subprocess
import threading
import time
import urllib.request
from http.client import HTTPException
from pathlib import Path

from .notes import Notes, Process
from .wire import Wire

FORCED = ["--rotate-reset-key-every", "2s", "--update-keys-every-packets", "200"]
DOWNTIME_S = 1


class Server:
    process: Process

    def __init__(self, directory: Path, memory: Path, recorder: bool, wire: Wire, port: int, workers: int) -> None:
        self.directory, self.recorder, self.wire, self.port, self.workers = directory, recorder, wire, port, workers
        self.memory, self.notes = memory, Notes(memory / "faults.jsonl")
        self.keyring, self.state, self.backup = directory / "keyring", directory / "state", directory / "old-state"
        self.lives = 0
        self.flags: list[str] = []
        self.take_over_s = 0.0
        self._keys("create")

    @property
    def log(self) -> Path:
        """The latest process's."""
        return self.directory / f"server-{self.lives}.log"

    def spawn(self, workers: int, *flags: str) -> Process:
        self.lives += 1
        files = self.directory.parent
        record = self.memory / f"server-{self.lives}.jsonl"
        command = ["audit-server", "--record", record] if self.recorder else ["moorline", "gateway"]
        command += ["--listen", f"{self.wire.host}:{self.port}", "--metrics", f"127.0.0.1:{self.port}", "--id", "7"]
        command += ["--cert", files / "cert.pem", "--key", files / "key.pem", "--secret-file", self.keyring]
        command += ["--state-dir", self.state, "--workers", workers, "--no-pin", *FORCED, *self.flags, *flags]
        command += ["--datapath", "xdp"] if self.wire.far_end else []
        # Phones that have vanished never acknowledge, so a drain lasts until its timeout.
        command += ["--drain-timeout", "4s"]
        with self.log.open("wb") as log:
            return subprocess.Popen([str(word) for word in command], stdout=log, stderr=log)

    def start(self) -> None:
        self.notes.add("start")
        self.process = self.spawn(self.workers)
        while not self.scrape():
            if self.process.poll() is not None:
                raise SystemExit(f"the server did not start: see {self.log}")
            time.sleep(0.01)
        self.notes.add("ready")
        self.watch(self.process)

    def watch(self, process: Process) -> None:
        self.notes.watch_lag(process)
        self.notes.watch_use(process)
        threading.Thread(target=self._keep_scraping, args=[process], daemon=True).start()

    def scrape(self) -> bool:
        life = self.lives
        try:
            direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            with direct.open(f"http://127.0.0.1:{self.port}/metrics", timeout=1) as reply:
                lines = reply.read().decode().splitlines()
        except (OSError, HTTPException):
            return False
        series = (line.removeprefix("moorline_").rsplit(" ", 1) for line in lines if line.startswith("moorline_"))
        self.notes.add("metrics", life=life, values={name: float(value) for name, value in series})
        return True

    def _keep_scraping(self, process: Process) -> None:
        while process.poll() is None:
            if process is self.process:
                self.scrape()
            time.sleep(0.5)

    def _keys(self, action: str) -> None:
        subprocess.run(["moorline", "keys", action, self.keyring], check=True, capture_output=True)

    def back_up_state(self) -> None:
        shutil.copytree(self.state, self.backup)

    def kill(self, state: str, secret: str = "kept") -> None:
        self.scrape()
        self.notes.add("kill", state=state, secret=secret)
        self.process.kill()
        self.notes.add("exit", code=self.process.wait())
        if state != "kept":
            shutil.rmtree(self.state)
        if state == "old":
            shutil.copytree(self.backup, self.state)
        if secret == "lost":
            self.keyring.unlink()
            self._keys("create")
        time.sleep(DOWNTIME_S)
        self.start()

    def stop(self) -> None:
        self.scrape()
        self.notes.add("drain")
        self.process.terminate()
        self.notes.add("exit", code=self.process.wait(timeout=40))

    def drain(self) -> None:
        self.stop()
        time.sleep(DOWNTIME_S)
        self.start()

    def pause(self, seconds: float) -> None:
        self.notes.add("pause")
        self.process.send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        self.process.send_signal(signal.SIGCONT)
        self.notes.add("ready")

    def cut(self, seconds: float) -> None:
        """Silently drops the server's datagrams, both ways."""
        table = f"inet moorline_audit_{self.port}"
        rules = f"""table {table} {{
            chain arriving {{ type filter hook input priority 0; udp dport {self.port} drop; }}
            chain leaving {{ type filter hook output priority 0; udp sport {self.port} drop; }}
        }}"""
        # AF_XDP passes the server's own firewall by.
        ends: dict[tuple[str, ...], str] = {(): rules}
        if self.wire.far_end:
            ends[self.wire.far_end] = rules.replace("hook output", "hook input")
        self.notes.add("cut")
        for end, text in ends.items():
            subprocess.run([*end, "nft", "--file", "-"], input=text, text=True, check=True)
        try:
            time.sleep(seconds)
        finally:
            for end in ends:
                subprocess.run([*end, "nft", f"delete table {table}"], check=True)
        self.notes.add("ready")

    def roll_secret(self) -> None:
        self._keys("roll")
        self.notes.add("roll")
        self.process.send_signal(signal.SIGHUP)
