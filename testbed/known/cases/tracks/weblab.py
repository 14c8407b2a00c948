"""Servers, a relay and a headless Chromium on loopback, for the scripts beside this file."""

import contextlib
import heapq
import itertools
import json
import os
import queue
import random
import select
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

HOST = "127.0.0.1"
MOORLINE = Path(os.environ.get("MOORLINE", "target/release/moorline")).resolve()
BUILD = Path("target/cases/release").resolve()
IS_CONTROL = "control" in sys.argv[1:]
CHROMIUM = [
    "chromium",
    "--headless",
    "--no-sandbox",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--no-proxy-server",
    "--disable-breakpad",
    "--disable-domain-reliability",
    "--disable-background-timer-throttling",
] + ["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE 10.*"]

PRELUDE = """
const ask = async (what, body = null) => (await fetch(`/${what}`, { method: "POST", body: JSON.stringify(body) })).json();
const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
const pattern = (length) => Uint8Array.from({ length }, (_, at) => at % 251);
const within = (ms, promise) => Promise.race([promise, sleep(ms).then(() => "timeout")]);
const held = [];
function dial(port, path, host = "127.0.0.1") {
  const value = Uint8Array.from(site.hash.match(/../g), (pair) => parseInt(pair, 16));
  const made = new WebTransport(`https://${host}:${port}${path}`, { serverCertificateHashes: [{ algorithm: "sha-256", value }] });
  made.end = made.closed.then((it) => `${it.closeCode} ${it.reason}`, (error) => `${error}`);
  held.push(made);
  return made;
}
async function connect(...where) {
  const made = dial(...where);
  await made.ready;
  return made;
}
const readAll = async (readable) => new Uint8Array(await new Response(readable).arrayBuffer());
"""


class Process:
    """Its output is JSON lines."""

    def __init__(self, lab, command, env=None):
        self.lines = []
        command = [str(it) for it in command]
        self.process = subprocess.Popen(
            command, cwd=lab.folder, stdout=subprocess.PIPE, env={**os.environ, **(env or {})}
        )
        lab.stack.callback(self.process.wait)
        lab.stack.callback(self.process.kill)
        threading.Thread(
            target=lambda: [self.lines.append(json.loads(it)) for it in self.process.stdout], daemon=True
        ).start()

    def having(self, key):
        return [it for it in self.lines if key in it]

    def wait_for(self, key, count=1, seconds=20):
        until = time.monotonic() + seconds
        while len(self.having(key)) < count:
            if time.monotonic() > until:
                raise TimeoutError(f"no {key} among {self.lines[-20:]}")
            time.sleep(0.01)
        return self.having(key)

    def mib(self):
        return int(Path(f"/proc/{self.process.pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") >> 20


class Relay:
    """Delays datagrams by `delay` each way and up to `jitter` more, and loses those for which `drops(is_upward, data)` is true."""

    def __init__(self, port, delay=0.0, drops=lambda is_upward, data: False, jitter=0.0, host=HOST):
        self.server, self.delay, self.drops, self.jitter, self.backs = (host, port), delay, drops, jitter, {}
        self.front = self.new_socket()
        self.port = self.front.getsockname()[1]
        threading.Thread(target=self.run, daemon=True).start()

    @staticmethod
    def new_socket():
        made = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        made.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        made.bind(("0.0.0.0", 0))
        return made

    def run(self):
        backs, clients, due, order = self.backs, {}, [], itertools.count()
        while True:
            wait = max(0, due[0][0] - time.monotonic()) if due else 0.05
            for ready in select.select([self.front, *clients], [], [], wait)[0]:
                data, sender = ready.recvfrom(65536)
                if ready is self.front and sender not in backs:
                    backs[sender] = self.new_socket()
                    clients[backs[sender]] = sender
                way = (backs[sender], self.server) if ready is self.front else (self.front, clients[ready])
                if not self.drops(ready is self.front, data):
                    heapq.heappush(
                        due, (time.monotonic() + self.delay + self.jitter * random.random(), next(order), data, way)
                    )
            while due and due[0][0] <= time.monotonic():
                _, _, data, (out, to) = heapq.heappop(due)
                with contextlib.suppress(OSError):
                    out.sendto(data, to)


class Lab:
    def __init__(self, stack):
        self.stack = stack
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory(ignore_cleanup_errors=True)))
        made = subprocess.run(
            [MOORLINE, "cert", "--browser"], cwd=self.folder, text=True, capture_output=True, check=True
        )
        self.hash = made.stdout.split()[-1]

    def server(self, program, *arguments, env=None):
        started = Process(self, [BUILD / program, *arguments], env)
        started.wait_for("listening")
        return started

    def page(self, script, site=None, actions=None, seconds=90):
        """Runs the body of an async function in Chromium, and returns its result."""
        results = queue.Queue()
        actions = {**(actions or {}), "result": results.put}
        site = json.dumps({"hash": self.hash, **(site or {})})
        html = f"""<!doctype html><meta charset=utf-8><script type="module">const site = {site};{PRELUDE}
            (async () => {{ {script} }})().then((ok) => ask("result", {{ ok }}), (error) => ask("result", {{ error: `${{error}} ${{error.stack}}` }}));
            </script>"""

        class Handler(BaseHTTPRequestHandler):
            def reply(self, kind, body):
                self.send_response(200)
                self.send_header("content-type", kind)
                with contextlib.suppress(OSError):
                    self.end_headers()
                    self.wfile.write(body.encode())

            def do_GET(self):
                self.reply("text/html", html)

            def do_POST(self):
                body = json.loads(self.rfile.read(int(self.headers["content-length"])))
                self.reply("application/json", json.dumps(actions[self.path[1:]](body), default=str))

            def log_message(self, *_):
                pass

        server = ThreadingHTTPServer((HOST, 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        profile = tempfile.mkdtemp(dir=self.folder)
        extra = os.environ.get("CHROMIUM_EXTRA", "").split()
        command = [*CHROMIUM, *extra, f"--user-data-dir={profile}", f"http://{HOST}:{server.server_port}/"]
        quiet = {"stdout": subprocess.DEVNULL, "stderr": None if extra else subprocess.DEVNULL}
        browser = subprocess.Popen(
            command, start_new_session=True, env={**os.environ, "HOME": profile, "TMPDIR": profile}, **quiet
        )
        try:
            result = results.get(timeout=seconds)
        finally:
            os.killpg(browser.pid, signal.SIGKILL)
            browser.wait()
        if "error" in result:
            raise RuntimeError(result["error"])
        return result.get("ok")


def main(play):
    """`play(lab)` returns whether the bug shows, and its figures."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with contextlib.ExitStack() as stack:
            shows, figures = play(Lab(stack))
    except Exception as error:
        traceback.print_exc()
        print(f"cannot judge: {error!r}")
        sys.exit(2)
    print(("BUG: " if shows else "holds: ") + figures)
    sys.exit(1 if shows else 0)
