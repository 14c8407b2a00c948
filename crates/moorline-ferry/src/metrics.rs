//! What a ferry counts.

use prometheus_client::encoding::prometheus_text;
use prometheus_client::metrics::{counter::Counter, gauge::ConstGauge};
use prometheus_client::registry::Registry;

macro_rules! counters {
    ($($name:ident $help:literal,)*) => {
        #[derive(Default)]
        pub struct Metrics {
            $(pub $name: Counter,)*
        }

        impl Metrics {
            pub fn page(&self, tunnels: usize) -> String {
                let (mut registry, mut page) = (Registry::with_prefix("moorline_ferry"), String::new());
                registry.register("tunnels", "Tunnels that are open or opening", ConstGauge::new(tunnels as i64));
                $(registry.register(stringify!($name), $help, self.$name.clone());)*
                prometheus_text::encode(&mut page, &registry).expect("a string takes any text");
                page
            }
        }
    };
}

counters! {
    tunnels_opened "Tunnels that have opened",
    refused_full "Tunnels refused since the ferry was full",
    refused_for_address "Tunnels refused since their address had too many",
    handshakes_failed "Tunnels whose TLS or request was wrong or late",
    datagrams_to_gateway "Datagrams passed to the gateway",
    datagrams_to_phones "Datagrams passed to phones",
    bytes_to_gateway "Bytes of the datagrams passed to the gateway",
    bytes_to_phones "Bytes of the datagrams passed to phones",
    messages_dropped "Messages from phones that were not QUIC packets",
    slowed "Times that a tunnel reached its limit of datagrams a second",
    socket_errors "Failed socket calls, as when the gateway is down or descriptors have run out",
}
