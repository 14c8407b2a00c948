//! The cast of phones, their dials, and the end of the run.

use crate::phone::{Phone, address_near};
use crate::record::{Connection, End, Manner};
use moorline::{Client, ClientTls, Dial, EndpointConfig, Route};
use moorline_web::http::Request;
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
const BROWSERS_ONE_IN: usize = 5;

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
}

/// Each phone's room and manner.
fn cast(flags: &Flags) -> Vec<(u64, Manner)> {
    use Manner::*;
    let room = [Witness, Player, Player, Leaver, Closer, Slow];
    let mut rooms = vec![room.to_vec(); flags.rooms];
    rooms.extend(vec![[&room[..], &[Flooder]].concat(); flags.floods]);
    rooms.push([&room[..], &vec![Listener; flags.hall]].concat());
    (0..).zip(rooms).flat_map(|(name, manners)| manners.into_iter().map(move |it| (name, it))).collect()
}

pub fn run(flags: &Flags) -> anyhow::Result<()> {
    let ca = fs::read(&flags.ca)?;
    let [native, browser] = ["harbor/1", moorline_web::ALPN].map(|it| ClientTls::trusting_pem(&ca)?.alpn([it]).build());
    let (native, browser, mut config) = (native?, browser?, EndpointConfig::default());
    config.balance_load = false;
    let builder = Client::builder(native.clone()).config(config).workers(4).source_addresses(true);
    let client = builder.bind((Ipv4Addr::UNSPECIFIED, 0).into())?;
    let (cast, (sender, ended)) = (cast(flags), mpsc::channel());
    let dial = |index: usize| -> anyhow::Result<()> {
        let ((room, manner), phone, is_browser) = (cast[index], index as u32, index.is_multiple_of(BROWSERS_ONE_IN));
        let (established, streams, ended) = Default::default();
        let record = Connection { phone, manner, is_browser, established, streams, end: End::Stalled, ended };
        let phone = Phone::new(record, room, &MUST_LEAVE[usize::from(manner == Manner::Witness)], sender.clone());
        let route = Route { remote: flags.connect, local: Some(address_near(flags.sources)) };
        if is_browser {
            let session = moorline_web::session(Request::get("https://localhost/harbor").body(())?, phone)?;
            client.endpoint().dial(Dial::new(browser.clone(), route, "localhost"), Box::new(session))?;
        } else {
            client.endpoint().dial(Dial::new(native.clone(), route, "localhost"), Box::new(phone))?;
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
    client.shut_down();
    let stalled = ended.try_iter().map(|it| Connection { end: End::Stalled, ..it });
    record.extend(stalled.inspect(|it| undialled.push(it.phone as usize)));
    anyhow::ensure!(undialled.len() == cast.len(), "a handler was never told of its connection's end");
    Ok(fs::write(&flags.record, serde_json::to_vec(&record)?)?)
}
