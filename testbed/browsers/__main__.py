"""Plays cases.js in a headless browser, against a gateway and moorline-web's examples.

cargo build --workspace --bins --examples && python3 testbed/browsers
"""

import argparse
import contextlib
import json
import os
import queue
import signal
import subprocess
import sys
import tempfile
import threading
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.request import ProxyHandler, build_opener

from servers import HOST, Servers

PATIENCE_S = 60
PAGE = b'<!doctype html><script type="module" src="/cases.js"></script>'
CHROMIUM_FLAGS = (
    "--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking "
    "--disable-component-update --disable-sync"
)
FIREFOX_SWITCHES = [
    "app.normandy.enabled",
    "datareporting.policy.dataSubmissionEnabled",
    "network.captive-portal-service.enabled",
    "network.connectivity-service.enabled",
]

Actions = dict[str, Callable[[bytes], bytes | None]]


def serve_page(actions: Actions) -> str:
    class Handler(BaseHTTPRequestHandler):
        def reply(self, kind: str, body: bytes) -> None:
            self.send_response(200)
            self.send_header("content-type", kind)
            self.end_headers()
            self.wfile.write(body)

        def do_GET(self) -> None:
            if self.path == "/cases.js":
                self.reply("text/javascript", Path(__file__).with_name("cases.js").read_bytes())
            else:
                self.reply("text/html", PAGE)

        def do_POST(self) -> None:
            self.reply("text/plain", actions[self.path](self.rfile.read(int(self.headers["content-length"]))) or b"")

        def log_message(self, format: str, *args: object) -> None:
            pass

    server = ThreadingHTTPServer((HOST, 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://{HOST}:{server.server_port}/"


def browser_command(browser: str, profile: Path) -> list[str]:
    profile.mkdir()
    if "firefox" in browser:
        (profile / "user.js").write_text("".join(f'user_pref("{name}", false);\n' for name in FIREFOX_SWITCHES))
        return [browser, "--headless", "--no-remote", "--profile", str(profile)]
    # Chromium does not start as root with its sandbox.
    return [browser, *CHROMIUM_FLAGS.split(), f"--user-data-dir={profile}", *["--no-sandbox"] * (os.geteuid() == 0)]


def play(stack: contextlib.ExitStack, arguments: argparse.Namespace) -> bool:
    folder = Path(stack.enter_context(tempfile.TemporaryDirectory(ignore_cleanup_errors=True)))
    servers = Servers(stack, arguments.build.resolve(), folder)
    results: queue.Queue[dict[str, str] | None] = queue.Queue()
    ports = {"gateway": servers.port, "relay": servers.relay.port, "peer": servers.peer_port}
    site = {**ports, "hash": servers.hash, "cases": arguments.cases, "patience_ms": 1000 * PATIENCE_S}
    url = serve_page(
        {
            "/site": lambda _: json.dumps(site).encode(),
            "/result": lambda body: results.put(json.loads(body)),
            "/dots": lambda origin: build_opener(ProxyHandler({})).open(servers.start_dots(origin.decode())).read(),
            "/phone/join": lambda body: servers.join(int(body)),
            "/phone/say": servers.say,
            "/phone/hear": lambda _: servers.hear(),
            "/change-port": lambda _: servers.relay.change_ports(),
            "/deploy": lambda _: servers.deploy(),
            "/drain": lambda _: servers.drain(),
        }
    )
    command = [*browser_command(arguments.browser, folder / "profile"), url]
    with open(folder / "browser.log", "wb") as log:
        browser = stack.enter_context(subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True))
    stack.callback(os.killpg, browser.pid, signal.SIGKILL)

    passed = []
    try:
        while result := results.get(timeout=2 * PATIENCE_S):
            print(f"{result['name']:20}", f"FAILED: {result['error']}" if result["error"] else "passed", flush=True)
            passed.append(not result["error"])
    except queue.Empty:
        print("The browser has stopped reporting:", (folder / "browser.log").read_text()[-2000:])
        passed.append(False)
    if not all(passed):
        print((folder / "gateway.log").read_text()[-2000:])
    return all(passed) and len(passed) >= max(len(arguments.cases), 1)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--browser", default="chromium", help="Chromium's or Firefox's command")
    parser.add_argument("--build", type=Path, default=Path("target/debug"), help="where Cargo has put the programs")
    parser.add_argument("cases", nargs="*", help="default: all")
    with contextlib.ExitStack() as stack:
        return 0 if play(stack, parser.parse_args()) else 1


sys.exit(main())
