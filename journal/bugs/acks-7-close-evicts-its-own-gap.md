# acks-7: under memory pressure a close stopped its peer for a gap of its own making

**Found** from a tester's lead: one graceful close had its echo stopped with code 1, which is `overflow_code`. That run was not kept, so this is a cause that fits it.

**Cause.** A closing end discards all new data, repairs too. What lay behind a gap when the close began stayed there, and after a second the budget's review
blamed the peer for leaving the gap open. It stopped the stream, and an echo then gives up what the close is delivering.

**Fix.** When a close discards a stream's data, it frees what lies behind that stream's gaps, which can never be read. A gap whose repair does not come is still the peer's.

**Tests.** `a_close_under_memory_pressure_stops_no_stream_…`, in `moorline-core/tests/faults/given_up/waits.rs`, fails without the fix.
