"""Ways to doctor a true record, each of which one rule must catch. Each says whether it found something to change."""

import math
from collections.abc import Callable

from . import take_overs
from .record import Connection, Events, Lane

Doctoring = Callable[[Lane, Connection], bool]


def _halves(connection: Connection, side: str, kind: str) -> list[Events]:
    """One end's record of the streams of a kind that ended cleanly, after several reads."""
    streams = (stream for stream in connection.streams.values() if stream.kind == kind)
    halves = (getattr(stream, side) for stream in streams if stream.client.how("recv_end") == "fin")
    return [half for half in halves if len(half.named("got")) > 3]


def on_stream(side: str, kind: str, change: Callable[[Events], object]) -> Doctoring:
    def doctor(_: Lane, connection: Connection) -> bool:
        halves = _halves(connection, side, kind)
        for half in halves:
            change(half)
        return bool(halves)

    return doctor


def on_every_stream(side: str, change: Callable[[Events], object]) -> Doctoring:
    def doctor(_: Lane, connection: Connection) -> bool:
        halves = [half for stream in connection.streams.values() if (half := getattr(stream, side)).first("got")]
        for half in halves:
            change(half)
        return bool(halves)

    return doctor


def corrupt(events: Events) -> None:
    events.named("got")[1]["crc"] ^= 1


def lose(events: Events) -> None:
    events.remove(events.named("got")[2])


def repeat(events: Events) -> None:
    got = events.named("got")[2]
    events.insert(events.index(got), got)


def swap(events: Events) -> None:
    first, second = (events.index(got) for got in events.named("got")[1:3])
    events[first], events[second] = events[second], events[first]


def cut_short(events: Events) -> None:
    events.remove(events.named("got")[-1])


def deafen(events: Events) -> None:
    for got in events.named("got")[1:]:
        events.remove(got)


def forget(name: str) -> Callable[[Events], None]:
    return lambda events: events.remove(events.first(name))


def forget_server_outcome(lane: Lane, connection: Connection) -> bool:
    """A phone's close may never leave, and a kill may then come before the server has any outcome to forget."""
    outlived = connection.server.when("end") + 1 < lane.killed_at(connection)
    return outlived and on_every_stream("server", forget("send_end"))(lane, connection)


def rewrite(name: str, **fields: object) -> Callable[[Events], None]:
    return lambda events: events.first(name).update(fields)


def delay_reads(seconds: float) -> Callable[[Events], None]:
    def delay(events: Events) -> None:
        for event in events.named("got", "recv_end"):
            event["t"] += seconds

    return delay


def fail_after_confirmation(_: Lane, connection: Connection) -> bool:
    confirmed = [s for s in connection.streams.values() if s.client.how("send_end") == "delivered"]
    for stream in confirmed:
        stream.server.first("recv_end").update(how="connection")
    return bool(confirmed)


def confirm_a_close_falsely(_: Lane, connection: Connection) -> bool:
    streams = [stream for stream in connection.streams.values() if stream.server.how("recv_end") == "connection"]
    for stream in streams:
        stream.client.append({"e": "sent", "n": 1, "t": connection.client.when("close")})
    return bool(streams) and connection.client.how("end") == "closed_delivered"


def stop_unfinished_by_a_close(_: Lane, connection: Connection) -> bool:
    """The server is stopped with the dropped code once the phone has closed, on a stream that it never finished."""
    closed = connection.client.when("close")
    for stream in connection.streams.values() if closed < math.inf else ():
        if (stream.client.how("recv_end"), stream.client.how("send_end")) == ("fin", "delivered") and stream.server:
            connection.dial["stack"] = "Moorline"
            forget("finish")(stream.server)
            stream.server.append({"e": "send_end", "how": "stopped", "code": 11, "t": closed})
            return True
    return False


def tell_a_successor_again(events: Events) -> None:
    events.append({**events.first("recv_end", "end"), "file": "another"})


def end_twice(_: Lane, connection: Connection) -> bool:
    if has_ended := bool(connection.server.first("end")):
        tell_a_successor_again(connection.server)
    return has_ended


def reset_a_live_phone(_: Lane, connection: Connection) -> bool:
    connection.server.insert(0, {"e": "end", "how": "reset", "t": connection.dial["t"] - 1})
    return True


def stall(lane: Lane, connection: Connection) -> bool:
    """Holds back every read of a connection, at a time with no fault to excuse it."""
    began = connection.dial["t"]
    return lane.calm(began, began + 8) and on_every_stream("client", delay_reads(7))(lane, connection)


def wait_past_the_overload_bound(lane: Lane, connection: Connection) -> bool:
    """Less than `stall` does, on a phone with no ticks that stays where it is."""
    began = connection.dial["t"]
    suitable = connection.dial["role"] == "Visitor" and lane.calm(began, began + 4)
    return suitable and on_every_stream("client", delay_reads(3.1))(lane, connection)


def return_late(lane: Lane, connection: Connection) -> bool:
    """The ticks that waited out a pause or a cut come 2.1 s later, and three round trips."""
    late = 2.1 + 3 * connection.client.first("up")["rtt"]
    for stream in connection.streams.values() if connection.dial["role"] == "Quiet" else ():
        delay = late + int.from_bytes(stream.header[1:5]) / 1000
        began, over = stream.client.when("got"), min(stream.client.when("finish"), lane.lost_at(connection))
        outages = [f for f in lane.faults if f.kind in ("pause", "cut") and began < f.begin and f.end + delay < over]
        if outages:
            for event in stream.client.named("got", "recv_end"):
                event["t"] += delay if event["t"] > outages[-1].end else 0
            return not any(outages[-1].end < fault.begin < outages[-1].end + delay for fault in lane.faults)
    return False


def on_end(side: str, was: str, later_s: float = 0, **fields: object) -> Doctoring:
    """Changes how or when a connection ended."""

    def doctor(_: Lane, connection: Connection) -> bool:
        end = getattr(connection, side).first("end")
        if end.get("how") != was:
            return False
        end.update(fields, t=end["t"] + later_s)
        return True

    return doctor


def undisturbed(doctor: Doctoring) -> Doctoring:
    """Only on a connection that met no fault."""

    def only(lane: Lane, connection: Connection) -> bool:
        up, end = connection.client.when("up"), connection.client.when("end")
        return connection.established and lane.calm(up, end + 1) and doctor(lane, connection)

    return only


def establish(_: Lane, connection: Connection) -> bool:
    connection.server.append({"e": "up", "t": connection.dial["t"]})
    return True


def fail_handshake(_: Lane, connection: Connection) -> bool:
    connection.client[1:] = [{"e": "end", "how": "error", "t": connection.dial["t"] + 0.01}]
    return True


def abort_handshake(_: Lane, connection: Connection) -> bool:
    connection.client[1:] = [{"e": "end", "how": "error", "t": connection.client[1]["t"]}]
    return True


def delay_handshake(_: Lane, connection: Connection) -> bool:
    for event in connection.client[1:]:
        event["t"] += 5
    return True


def drop_answers(_: Lane, connection: Connection) -> bool:
    """Nothing arrives within 80 ms of anything that the phone sent."""
    sent = [datagram["t"] for datagram in connection.datagrams.named("out")]
    for datagram in connection.datagrams.named("in"):
        if any(0 < datagram["t"] - moment < 0.08 for moment in sent):
            connection.datagrams.remove(datagram)
    return True


def delay_answers(lane: Lane, connection: Connection) -> bool:
    """Each answer comes 1 ms after the documented limit, and nothing else arrives sooner."""
    late = 0.051 if lane.recorded else 0.076
    sent, answer = connection.datagrams.named("out"), connection.datagrams.first("in")
    answers = [{**answer, "t": datagram["t"] + late} for datagram in sent]
    connection.datagrams[:] = sent + [x for x in answers if not any(0 < x["t"] - y["t"] < late - 1e-4 for y in sent)]
    return True


def keep_one_id(_: Lane, connection: Connection) -> bool:
    """The server follows a phone, which has a new ID for each port, under the first ID that it had."""
    sent, received = connection.datagrams.named("out"), connection.datagrams.named("in")
    for datagram in received:
        datagram["id"] = received[0]["id"]
    unlinked = len({datagram["id"] for datagram in sent}) == len(sent)
    return unlinked and len({datagram["port"] for datagram in received}) > 1


def follow_late_under_one_id(lane: Lane, connection: Connection) -> bool:
    for datagram in connection.datagrams.named("in"):
        datagram["t"] += 60
    return keep_one_id(lane, connection)


def time_out_late(lane: Lane, connection: Connection) -> bool:
    """The server gives up a phone that has left 0.4 s after P2's bound."""
    ended = connection.server.when("end")
    left = ended - connection.idle_timeout * 4 / 3 - 0.45
    connection.client.first("end")["t"] = left
    return ended < lane.killed_at(connection) and lane.calm(left, ended)


def _too_recently(connection: Connection) -> float:
    return float(connection.server.when("end") - connection.dial["idle"] + 0.4)


def time_out_after_a_read(lane: Lane, connection: Connection) -> bool:
    moment = _too_recently(connection)
    connection.streams[-1].server.append({"e": "got", "n": 1, "t": moment})
    return not lane.just_resumed(moment)


def time_out_after_a_send(_: Lane, connection: Connection) -> bool:
    """The server reads the byte only as the connection ends."""
    connection.streams[-1].client.append({"e": "sent", "n": 1, "t": _too_recently(connection)})
    connection.streams[-1].server.append({"e": "got", "n": 1, "t": connection.server.when("end")})
    return True


def end_in_a_take_over(how: str) -> Doctoring:
    def doctor(lane: Lane, connection: Connection) -> bool:
        up, end = connection.client.when("up"), connection.client.first("end")
        clean = next((x for x in lane.take_overs if up < x.began and x.settled < end["t"] and not x.blow), None)
        if clean:
            end.update(how=how, code=0, t=clean.settled)
        return bool(clean)

    return doctor


def refuse_in_a_take_over(lane: Lane, connection: Connection) -> bool:
    met = any(what == "the handshake" for what, *_ in take_overs.delays(lane, connection))
    connection.client[1:] = [{"e": "end", "how": "refused", "t": connection.dial["t"] + 0.01}]
    return met


def hold_in_a_take_over(what: str) -> Doctoring:
    """One thing of that kind comes 1 ms too late, and nothing that follows it comes sooner."""

    def doctor(lane: Lane, connection: Connection) -> bool:
        for name, _, due, came in take_overs.delays(lane, connection):
            held = due + take_overs.LATE_S + 0.001
            held += lane.lag(due, due + take_overs.SERVED_S)
            if name == what and came < held:
                for events in (connection.client, *(stream.client for stream in connection.streams.values())):
                    for event in events.named("up", "got"):
                        event["t"] = max(event["t"], held) if event["t"] >= came else event["t"]
                return True
        return False

    return doctor


def keep_both(lane: Lane) -> None:
    lane.take_overs[0].codes = (None, None)


def lose_both(lane: Lane) -> None:
    lane.take_overs[-1].codes = (0, 1)


def serve_nobody(lane: Lane) -> None:
    for connection in lane.connections.values():
        if connection.dial["t"] > lane.take_overs[0].settled:
            connection.client.first("up")["t"] = math.inf


def issue_twice(lane: Lane) -> None:
    sent = [datagram for connection in lane.connections.values() if (datagram := connection.datagrams.first("out"))]
    sent[-1]["id"] = sent[0]["id"]


def stop_unasked(lane: Lane) -> None:
    lane.stops.append(lane.servers.when("ready"))


def crash(lane: Lane) -> None:
    lane.servers.named("exit")[-1]["code"] = 101


def lose_hints(lane: Lane) -> None:
    for connection in lane.connections.values():
        if connection.client.how("end") == "reset":
            connection.client.first("end")["t"] += 5


def count_a_repair(lane: Lane) -> None:
    lane.metrics[-1]["values"]["audit_repairs_total"] = 1


def never_move(lane: Lane) -> None:
    for sample in lane.metrics:
        sample["values"]["partition_moves_total"] = 0


def break_background(lane: Lane) -> None:
    lane.load["promises_kept"] = False
