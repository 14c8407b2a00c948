//! The cast of phones, their dials, and the end of the run.

use crate::on_chromium::Page;
use crate::phone::Phone;
use crate::record::{Connection, Device, End, Manner, now};
use crate::wire::{PHONES_MAX, address_near, address_of};
use crate::{on_quinn, puppet};
use moorline::{Client, ClientTls, Dial, EndpointConfig, Network, Route};
use moorline_web::http::Request;
use std::collections::HashMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

/// Longer than the idle timeout, so that only a live connection can still be waiting.
const PATIENCE: Duration = Duration::from_secs(45);
/// Nothing tells a phone when a closed connection's messages have been ordered.
const WITNESSES_STAY: Duration = Duration::from_secs(3);
const STEP: Duration = Duration::from_millis(20);
const DIALS_A_STEP: usize = 20;

/// For all but the witnesses, and for those.
static MUST_LEAVE: [AtomicBool; 2] = [const { AtomicBool::new(false) }; 2];

#[derive(clap::Args)]
pub struct Flags {
    #[arg(long)]
    connect: SocketAddr,
    #[arg(long)]
    ca: PathBuf,
    /// Each dial comes from another address of this /16.
    #[arg(long)]
    sources: Ipv4Addr,
    /// A phone that cannot choose its address dials its own alias of the fleet's in this /16, by which a NAT knows it.
    #[arg(long)]
    aliases: Ipv4Addr,
    #[arg(long)]
    rooms: usize,
    /// Further rooms, with flooders.
    #[arg(long)]
    floods: usize,
    /// Listeners in one further room.
    #[arg(long)]
    hall: usize,
    #[arg(long)]
    record: PathBuf,
    /// Each manner's phones take these in turn.
    #[arg(long, value_delimiter = ',', required = true)]
    devices: Vec<Device>,
    #[arg(long)]
    ferry_port: u16,
    /// An interface's index.
    #[arg(long)]
    wifi: u64,
    /// An interface's index.
    #[arg(long)]
    cell: u64,
    /// Where the browser's page asks for its orders.
    #[arg(long)]
    page: SocketAddr,
    /// The gateways have a store.
    #[arg(long)]
    requests: bool,
}

/// Each phone's room, manner and device.
fn cast(flags: &Flags) -> Vec<(u64, Manner, Device)> {
    use Manner::*;
    let room = [Witness, Player, Player, Leaver, Closer, Slow];
    let mut rooms = vec![room.to_vec(); flags.rooms];
    rooms.extend(vec![[&room[..], &[Flooder]].concat(); flags.floods]);
    rooms.push([&room[..], &vec![Listener; flags.hall]].concat());
    let mut cast = Vec::new();
    for (name, manners) in rooms.into_iter().enumerate() {
        // So that some rooms have two of one device.
        let stride = 1 + name / flags.devices.len();
        for (place, manner) in manners.into_iter().enumerate() {
            let device = match flags.devices[(name + place * stride) % flags.devices.len()] {
                // Their readers cannot be paused.
                Device::Quinn | Device::Chromium if manner == Slow => Device::Udp,
                device => device,
            };
            cast.push((name as u64, manner, device));
        }
        cast.extend(flags.requests.then_some((name as u64, GameServer, Device::Udp)));
    }
    cast
}

/// These phones have a client each, since a client's connections share its sockets and tunnels.
fn own_client(flags: &Flags, tls: &ClientTls, device: Device) -> anyhow::Result<Client> {
    let builder = Client::builder(tls.clone()).tcp_port(Some(flags.ferry_port)).udp(device != Device::Tcp);
    let client = builder.bind((Ipv4Addr::UNSPECIFIED, 0).into())?;
    if device == Device::TwoNetworks {
        client.set_networks(&[Network::unmetered(flags.wifi), Network::metered(flags.cell)])?;
    }
    Ok(client)
}

pub fn run(flags: &Flags) -> anyhow::Result<()> {
    let ca = fs::read(&flags.ca)?;
    let [native, browser] = ["harbor/1", moorline_web::ALPN].map(|it| ClientTls::trusting_pem(&ca)?.alpn([it]).build());
    let (native, browser, mut config) = (native?, browser?, EndpointConfig::default());
    config.balance_load = false;
    let builder = Client::builder(native.clone()).config(config).workers(4).source_addresses(true);
    let client = builder.bind((Ipv4Addr::UNSPECIFIED, 0).into())?;
    let (cast, (sender, ended)) = (cast(flags), mpsc::channel());
    anyhow::ensure!(cast.len() <= PHONES_MAX as usize, "addresses tell only {PHONES_MAX} phones apart");
    let mut own_clients = HashMap::new();
    for (index, &(.., device)) in cast.iter().enumerate() {
        if matches!(device, Device::Tcp | Device::TwoNetworks) {
            own_clients.insert(index, own_client(flags, &native, device)?);
        }
    }
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
    let has_page = flags.devices.contains(&Device::Chromium);
    let page = has_page.then(|| runtime.block_on(Page::accept(flags.page))).transpose()?;
    let (quinn, stop) = (on_quinn::config(&ca)?, tokio::sync::watch::Sender::new(()));
    let dial = |index: usize| -> anyhow::Result<()> {
        let ((room, manner, device), phone, dialled) = (cast[index], index as u32, now());
        let (ways, established, streams, ended) = Default::default();
        let record =
            Connection { phone, manner, device, dialled, ways, established, streams, end: End::Stalled, ended };
        let must_leave = &MUST_LEAVE[usize::from(manner == Manner::Witness)];
        let phone = Phone::new(record, room, flags.requests, must_leave, sender.clone());
        let [source, alias] = [flags.sources, flags.aliases].map(|range| address_of(index as u32, range));
        let alias = SocketAddr::from((alias, flags.connect.port()));
        let route = Route { remote: flags.connect, local: Some(address_near(source)) };
        let _runtime = runtime.enter();
        match device {
            Device::Udp => {
                _ = client.endpoint().dial(Dial::new(native.clone(), route, "localhost"), Box::new(phone))?
            }
            Device::Session => {
                let session = moorline_web::session(Request::get("https://localhost/harbor").body(())?, phone)?;
                client.endpoint().dial(Dial::new(browser.clone(), route, "localhost"), Box::new(session))?;
            }
            Device::Tcp | Device::TwoNetworks => {
                let dial = Dial::new(native.clone(), alias, "localhost");
                own_clients[&index].endpoint().dial(dial, Box::new(phone))?;
            }
            Device::Quinn => {
                on_quinn::dial(quinn.clone(), flags.connect, source, puppet::dial(phone, stop.subscribe()))?
            }
            Device::Chromium => page.as_ref().expect("it has come").dial(alias, puppet::dial(phone, stop.subscribe())),
        }
        Ok(())
    };

    let (mut record, mut undialled) = (Vec::<Connection>::new(), Vec::from_iter(0..cast.len()));
    let input = thread::spawn(|| io::copy(&mut io::stdin(), &mut io::sink()));
    while !input.is_finished() {
        undialled.drain(..undialled.len().min(DIALS_A_STEP)).try_for_each(dial)?;
        thread::sleep(STEP);
        record.extend(ended.try_iter().inspect(|it| undialled.push(it.phone as usize)));
    }
    for (must_leave, are_witnesses) in MUST_LEAVE.iter().zip([false, true]) {
        if are_witnesses {
            thread::sleep(WITNESSES_STAY);
        }
        must_leave.store(true, Relaxed);
        let is_awaited = |index: &usize| (cast[*index].1 == Manner::Witness) == are_witnesses;
        let (awaited, began) = ((0..cast.len()).filter(is_awaited).count(), Instant::now());
        while undialled.iter().copied().filter(is_awaited).count() < awaited && began.elapsed() < PATIENCE {
            thread::sleep(STEP);
            record.extend(ended.try_iter().inspect(|it| undialled.push(it.phone as usize)));
        }
    }
    own_clients.into_values().chain([client]).for_each(|it| it.shut_down());
    drop((stop, sender));
    let stalled =
        std::iter::from_fn(|| ended.recv_timeout(PATIENCE).ok()).map(|it| Connection { end: End::Stalled, ..it });
    record.extend(stalled.inspect(|it| undialled.push(it.phone as usize)));
    anyhow::ensure!(undialled.len() == cast.len(), "a handler was never told of its connection's end");
    Ok(fs::write(&flags.record, serde_json::to_vec(&record)?)?)
}
