"""The echo peer on aioquic. testbed/interop/README.md has the protocol."""

import argparse
import asyncio
import os
import sys
from collections import defaultdict
from functools import partial
from typing import TypeVar

from aioquic.asyncio.protocol import QuicConnectionProtocol
from aioquic.asyncio.server import serve
from aioquic.quic import events
from aioquic.quic.configuration import QuicConfiguration
from aioquic.quic.connection import QuicConnection
from aioquic.tls import CipherSuite, SessionTicket

Kind = TypeVar("Kind")


class Failed(Exception):
    """A command's answer, when that is not "ok"."""


class Answerer(QuicConnectionProtocol):
    def __init__(self, quic: QuicConnection, stream_handler: None, update_keys: bool) -> None:
        super().__init__(quic, stream_handler)
        self.update_keys = update_keys
        self.streams: set[int] = set()

    def quic_event_received(self, event: events.QuicEvent) -> None:
        if isinstance(event, events.DatagramFrameReceived):
            self.quic_connection.send_datagram_frame(event.data)
        elif isinstance(event, events.StreamDataReceived):
            if self.update_keys and event.stream_id not in self.streams:
                self.streams.add(event.stream_id)
                self.request_key_update()
            self.quic_connection.send_stream_data(event.stream_id, event.data, event.end_stream)


class Caller(QuicConnectionProtocol):
    def __init__(self, quic: QuicConnection, update_keys: bool) -> None:
        super().__init__(quic)
        self.update_keys = update_keys
        self.events: asyncio.Queue[events.QuicEvent] = asyncio.Queue()

    def quic_event_received(self, event: events.QuicEvent) -> None:
        self.events.put_nowait(event)

    async def next(self, kind: type[Kind]) -> Kind:
        self.transmit()
        while not isinstance(event := await self.events.get(), kind):
            if isinstance(event, events.ConnectionTerminated):
                raise Failed("reset" if event.reason_phrase == "Stateless reset" else f"closed: {event}")
        return event

    async def bind(self, host: str) -> None:
        self.socket, _ = await asyncio.get_running_loop().create_datagram_endpoint(lambda: self, local_addr=(host, 0))

    async def migrate(self) -> None:
        old = self.socket
        await self.bind(old.get_extra_info("sockname")[0])
        old.close()
        self.change_connection_id()

    async def echo(self, streams: int, size: int) -> None:
        sent: dict[int, bytes] = {}
        received: dict[int, bytearray] = defaultdict(bytearray)
        for _ in range(streams):
            if self.update_keys:
                self.request_key_update()
            stream = self.quic_connection.get_next_available_stream_id()
            sent[stream] = os.urandom(size)
            self.quic_connection.send_stream_data(stream, sent[stream], end_stream=True)
        while sent:
            event = await self.next(events.StreamDataReceived)
            received[event.stream_id] += event.data
            if event.end_stream and sent.pop(event.stream_id) != received[event.stream_id]:
                raise Failed("wrong echo")

    async def datagram(self, size: int) -> None:
        sent = os.urandom(size)
        self.quic_connection.send_datagram_frame(sent)
        if (await self.next(events.DatagramFrameReceived)).data != sent:
            raise Failed("wrong echo")


def split(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host.strip("[]"), int(port)


async def run_server(options: argparse.Namespace, config: QuicConfiguration) -> None:
    config.load_cert_chain(options.cert, options.key)
    tickets: dict[bytes, SessionTicket] = {}
    await serve(
        *split(options.listen),
        configuration=config,
        create_protocol=partial(Answerer, update_keys=options.update_keys),
        session_ticket_fetcher=tickets.get,
        session_ticket_handler=lambda ticket: tickets.update({ticket.ticket: ticket}),
        retry=options.retry,
    )
    print("ok", flush=True)
    await asyncio.to_thread(sys.stdin.read)


async def dial(address: str, config: QuicConfiguration, update_keys: bool) -> Caller:
    host, port = split(address)
    quic = QuicConnection(configuration=config, session_ticket_handler=partial(setattr, config, "session_ticket"))
    caller = Caller(quic, update_keys)
    await caller.bind(host)
    caller.connect((host, port, 0, 0) if ":" in host else (host, port))
    await caller.next(events.HandshakeCompleted)
    return caller


async def run_client(options: argparse.Namespace, config: QuicConfiguration) -> None:
    config.load_verify_locations(options.cert)
    config.server_name = "localhost"
    print("ok", flush=True)
    while line := await asyncio.to_thread(sys.stdin.readline):
        try:
            match line.split():
                case ["connect", address]:
                    caller = await dial(address, config, options.update_keys)
                case ["echo", streams, size]:
                    await caller.echo(int(streams), int(size))
                case ["datagram", size]:
                    await caller.datagram(int(size))
                case ["migrate"]:
                    await caller.migrate()
                case ["close"]:
                    caller.close()
                case _:
                    raise Failed("unknown command")
            print("ok", flush=True)
        except Failed as failure:
            print(failure, flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("role", choices=["client", "server"])
    parser.add_argument("--listen", default="127.0.0.1:4433")
    parser.add_argument("--cert", required=True)
    parser.add_argument("--key", default="key.pem")
    parser.add_argument("--retry", action="store_true")
    parser.add_argument("--update-keys", action="store_true")
    parser.add_argument("--chacha20", action="store_true")
    options = parser.parse_args()
    is_client = options.role == "client"
    config = QuicConfiguration(is_client=is_client, alpn_protocols=["echo"], max_datagram_frame_size=65_535)
    if options.chacha20:
        config.cipher_suites = [CipherSuite.TLS_CHACHA20_POLY1305_SHA256]
    asyncio.run((run_client if is_client else run_server)(options, config))


if __name__ == "__main__":
    main()
