//! The result of a run as a short table, drawn from the JSON so that the two agree.

use serde_json::Value;

/// The named fields of an object, as "name value, name value".
fn fields(object: &Value, names: &[&str]) -> String {
    names.iter().map(|name| format!("{name} {}", object[name])).collect::<Vec<_>>().join(", ")
}

/// All fields of an object in the same form.
fn all_fields(object: &Value) -> String {
    let names: Vec<_> = object.as_object().into_iter().flat_map(|map| map.keys().map(String::as_str)).collect();
    fields(object, &names)
}

fn items(array: &Value) -> impl Iterator<Item = &Value> {
    array.as_array().into_iter().flatten()
}

fn mib(bytes: &Value) -> f64 {
    bytes.as_f64().unwrap_or(0.0) / f64::from(1 << 20)
}

fn draw_each_gateway(gateways: &Value, mut row: impl FnMut(&str, &str)) {
    row("gateway", &format!("{:>22}{:>11}{:>11}{:>11}", "address", "cores", "MiB", "peak MiB"));
    for (index, gateway) in items(gateways).enumerate() {
        let (address, cores) =
            (gateway["address"].as_str().unwrap_or_default(), gateway["cores"].as_f64().unwrap_or(0.0));
        let [now, peak] = ["rss_at_end", "rss_peak"].map(|name| mib(&gateway[name]));
        row(&index.to_string(), &format!("{address:>22}{cores:>11.4}{now:>11.1}{peak:>11.1}"));
    }
}

pub fn draw(result: &Value) -> String {
    let mut table = String::new();
    let mut row = |label: &str, text: &str| {
        if !text.is_empty() {
            table += &format!("{label:<13} {text}\n");
        }
    };
    if items(&result["gateways"]).count() > 1 {
        draw_each_gateway(&result["gateways"], &mut row);
    }
    let (handshakes, gateway, generator) = (&result["handshakes"], &result["gateway"], &result["generator"]);
    row("run", &fields(result, &["phones", "fewest_in_service", "duration_s", "ramp_s", "drain_s"]));
    row("left in s", &Vec::from_iter(items(&result["leaves_s"]).map(Value::to_string)).join(", "));
    row("messages", &fields(result, &["sent_per_s", "delivered_per_s", "download_bytes_per_s"]));
    row("packets", &fields(result, &["packets_to_gateway_per_s", "packets_from_gateway_per_s"]));
    row("ms", &format!("{:>11}{:>11}{:>11}{:>11}{:>11}", "count", "p50", "p99", "p99.9", "max"));
    let delays = result["delay_ms"].as_object().into_iter().flatten().map(|(kind, value)| (kind.as_str(), value));
    let others = [
        ("tick slip", &result["tick_slip_ms"]),
        ("handshake", &handshakes["time_ms"]),
        ("match apart", &result["failover"]["apart_ms"]),
        ("own send lag", &generator["send_lag_ms"]),
    ];
    let populations = items(&result["populations"]).filter(|_| items(&result["populations"]).count() > 1);
    let populations = populations.map(|it| (it["name"].as_str().unwrap_or_default(), &it["delay_ms"]["all"]));
    for (label, timings) in
        delays.chain(populations).chain(others).filter(|(_, timings)| timings["count"].as_u64() > Some(0))
    {
        let cells =
            ["p50", "p99", "p999", "max"].map(|name| format!("{:>11.3}", timings[name].as_f64().unwrap_or(0.0)));
        row(label, &format!("{:>11}{}", timings["count"].to_string(), cells.concat()));
    }
    row("longest wait", &all_fields(&result["longest_wait_ms"]));
    row("datagrams", &all_fields(&result["datagrams"]));
    row("late", &all_fields(&result["late"]));
    row("handshakes", &fields(handshakes, &["per_s", "refused", "timed_out", "failed", "longest_gap_ms"]));
    if gateway.is_object() {
        row("gateway CPU", &fields(gateway, &["cores", "user_cores", "system_cores", "us_per_delivered"]));
        let [before, with, peak] = ["rss_before", "rss_with_phones", "rss_peak"].map(|name| mib(&gateway[name]));
        let each = &gateway["bytes_per_phone"];
        row(
            "gateway RSS",
            &format!("{before:.0} MiB before, {with:.0} with phones, {peak:.0} peak, {each} bytes a phone"),
        );
    }
    row("generator", &fields(generator, &["threads", "cores", "rss", "socket_drops"]));
    row("activity", &all_fields(&result["activity"]));
    row("gateways saw", &all_fields(&result["gateway_counters"]));
    items(&result["kills"]).for_each(|kill| row("kill", &all_fields(kill)));
    items(&result["take_overs"]).for_each(|take_over| row("take-over", &all_fields(take_over)));
    row("matches", &all_fields(&result["failover"]["matches"]));
    row("failover", &all_fields(&result["failover"]["phones"]));
    row("expected ends", &all_fields(&result["expected_ends"]));
    row("faults", &fields(result, &["wrong", "stalled", "hung", "unexpected_closes", "unexpected_stream_resets"]));
    for (label, list) in [("example", "examples"), ("BROKEN", "broken"), ("INVALID", "invalid")] {
        items(&result[list]).for_each(|line| row(label, line.as_str().unwrap_or_default()));
    }
    row("verdict", &fields(result, &["valid", "promises_kept", "within_budget", "ramp_complete"]));
    table
}
