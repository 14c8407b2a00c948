"""Every rule, with the doctored records that it must catch."""

from collections.abc import Callable

from . import connections, datagrams, doctor, servers, streams, take_overs
from .doctor import Doctoring, on_end, on_every_stream, on_stream, rewrite, undisturbed
from .record import Cases, Connection, Lane

ConnectionRule = Callable[[Lane, Connection], Cases]
LaneRule = Callable[[Lane], Cases]

MISHAPS = (doctor.lose, doctor.repeat, doctor.swap)

CONNECTION_RULES: dict[str, tuple[ConnectionRule, list[Doctoring]]] = {
    "P1 P3 order": (
        streams.order,
        [on_stream(side, "E", change) for side in ("client", "server") for change in (doctor.corrupt, *MISHAPS)],
    ),
    "P1 P3 tick order": (streams.tick_order, [on_stream("client", "T", change) for change in MISHAPS]),
    "P1 P3 room order": (streams.room_order, [on_stream("client", "R", doctor.repeat)]),
    "P1 room complete": (streams.room_complete, [on_every_stream("client", doctor.deafen)]),
    "P1 accepted only": (streams.accepted_only, [on_stream("server", "E", doctor.repeat)]),
    "P1 true end": (
        streams.true_end,
        [on_stream(side, "E", x) for side in ("client", "server") for x in (doctor.cut_short, doctor.forget("finish"))],
    ),
    "P1 true confirmation": (streams.true_confirmation, [doctor.fail_after_confirmation]),
    "P1 true close": (streams.true_close, [doctor.confirm_a_close_falsely]),
    "P1 graceful close": (streams.graceful_close, [on_every_stream("client", rewrite("recv_end", how="connection"))]),
    "P1 true error": (
        streams.true_error,
        [
            *(on_stream(side, "E", rewrite("recv_end", how="reset", code=1)) for side in ("client", "server")),
            doctor.stop_unfinished_by_a_close,
        ],
    ),
    "P1 outcome": (
        streams.outcome,
        [
            undisturbed(on_every_stream("client", doctor.forget("send_end"))),
            undisturbed(doctor.forget_server_outcome),
            on_stream("server", "E", doctor.tell_a_successor_again),
            doctor.end_twice,
        ],
    ),
    "P1 deadline": (streams.deadline, [on_every_stream("client", doctor.delay_reads(0.07))]),
    "P2 true reset": (
        connections.true_reset,
        [on_end("client", "reset", -100), doctor.reset_a_live_phone],
    ),
    "P2 owed reset": (connections.owed_reset, [on_end("client", "reset", how="timeout")]),
    "P2 no hang": (connections.no_hang, [on_end("client", "reset", 45), doctor.time_out_late]),
    "P2 whole timeout": (connections.whole_timeout, [doctor.time_out_after_a_read, doctor.time_out_after_a_send]),
    "P4 bad handshake": (connections.bad_handshake, [doctor.establish]),
    "P4 good handshake": (connections.good_handshake, [doctor.fail_handshake]),
    "restart admission": (connections.welcome_back, [doctor.delay_handshake]),
    "P5 prompt ACK": (datagrams.prompt_ack, [doctor.drop_answers, doctor.delay_answers]),
    "P5 progress": (streams.progress, [doctor.stall]),
    "P5 overload bound": (streams.overload_bound, [doctor.wait_past_the_overload_bound]),
    "P5 prompt return": (streams.prompt_return, [doctor.return_late]),
    "P3 P5 true cause": (
        connections.true_cause,
        [undisturbed(on_end("client", "closed", -1, how=how, code=0)) for how in ("timeout", "error", "peer_closed")],
    ),
    "one path an ID": (datagrams.one_path_an_id, [doctor.keep_one_id, doctor.follow_late_under_one_id]),
    "drain": (
        connections.drain,
        [on_end("client", "peer_closed", how="timeout"), on_end("client", "peer_closed", code=9)],
    ),
    "drain answers": (streams.drain_answers, [on_every_stream("client", rewrite("recv_end", how="connection"))]),
    "drain handshake": (connections.drain_handshake, [doctor.abort_handshake]),
    "take-over survival": (
        take_overs.survival,
        [doctor.end_in_a_take_over(how) for how in ("reset", "timeout", "peer_closed")],
    ),
    "take-over delay": (
        take_overs.delay,
        [
            doctor.refuse_in_a_take_over,
            *map(doctor.hold_in_a_take_over, ("the handshake", "a tick", "an echo", "a room message")),
        ],
    ),
}

LANE_RULES: dict[str, tuple[LaneRule, list[Callable[[Lane], None]]]] = {
    "P4 listener": (servers.listener, [doctor.stop_unasked, doctor.crash]),
    "P2 fresh IDs": (datagrams.fresh_ids, [doctor.issue_twice]),
    "restart hints": (servers.hints, [doctor.lose_hints]),
    "no repairs": (servers.no_repairs, [doctor.count_a_repair]),
    "changes forced": (servers.forced, [doctor.never_move]),
    "background load": (servers.background, [doctor.break_background]),
    "take-over owner": (take_overs.one_owner, [doctor.keep_both, doctor.lose_both]),
    "take-over serves": (take_overs.somebody_serves, [doctor.serve_nobody]),
}
