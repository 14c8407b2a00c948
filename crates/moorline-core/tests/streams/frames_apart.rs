//! An upload from a client that is stepped once in each of a game's frames.

use crate::harness::*;
use moorline_core::bottleneck::Bottleneck;

struct Upload {
    /// From a send to its last byte's leaving, for each send.
    waits: Vec<Micros>,
    /// What a frame's first packet waits at the bottleneck, at the 90th percentile.
    queue: Micros,
    lost_permille: u64,
    kbit: u64,
}

/// What 10 s bring after slow start, over a bottleneck with `buffer` of queue.
fn upload(kbit: u64, rtt: Micros, buffer: Micros, frame: Micros) -> Upload {
    lossy_upload(kbit, rtt, buffer, frame, 0, true)
}

fn lossy_upload(kbit: u64, rtt: Micros, buffer: Micros, frame: Micros, loss_percent: u64, is_hosted: bool) -> Upload {
    let mut world = World::new();
    world.one_way = rtt / 2;
    let mut world = world.with_pair(|config| config.transport.stream_window = 8 << 20);
    let now = world.now;
    world[CLIENT].configure_workers(now, |worker| if is_hosted { worker.hosted() } else { worker });
    let (client, server) = world.connect();
    let (address, stream) = (world[CLIENT].address, world.open(&client));
    let mut link = Bottleneck::new(kbit * 125, (kbit * buffer / 8000) as usize);
    let (note_queue, queues) = std::sync::mpsc::channel();
    let (mut last_sent, mut random) = (world.now, 1_u64);
    world.set_link(move |datagram| {
        if datagram.from != address {
            return Fate::Pass;
        }
        random = random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        if (random >> 33) % 100 < loss_percent {
            return Fate::Lose;
        }
        let delay = link.enter(datagram.sent, datagram.bytes.len());
        if std::mem::replace(&mut last_sent, datagram.sent) != datagram.sent {
            note_queue.send(delay.unwrap_or(buffer)).unwrap();
        }
        delay.map_or(Fate::Lose, Fate::Delay)
    });
    let (mut accepted, mut sends) = (0, Vec::new());
    let mut lost_before = 0;
    for number in 0..13 * SECOND / frame {
        world[CLIENT].paused = false;
        world.run_for(0);
        if number == 3 * SECOND / frame {
            lost_before = world.stats(&client).packets_lost;
            sends.clear();
            world.wire.clear();
        }
        let taken = world.turn(&client, move |turn| turn.send(stream, &vec![0; 1 << 20])).unwrap();
        accepted += taken as u64;
        sends.extend((taken > 0).then_some((accepted, world.now)));
        world[CLIENT].paused = true;
        world.run_for(frame);
    }
    world[CLIENT].paused = false;
    let ends = |it: &Datagram, end| {
        it.has(|frame| matches!(frame, Frame::Stream { offset, data, .. } if offset + data.len() as u64 >= end))
    };
    let packets = Vec::from_iter(world.sent_by(CLIENT));
    let mut next = packets.iter().peekable();
    let waits = sends.iter().map_while(|&(end, at)| {
        while next.next_if(|it| !ends(it, end)).is_some() {}
        Some(next.peek()?.sent - at)
    });
    let (waits, packets) = (waits.collect(), packets.len() as u64);
    let lost_permille = (world.stats(&client).packets_lost - lost_before) * 1000 / packets;
    let mut queues = Vec::from_iter(queues.try_iter());
    queues.sort();
    Upload { waits, queue: queues[queues.len() * 9 / 10], lost_permille, kbit: server.read_len(stream) as u64 / 1625 }
}

#[test]
fn bytes_that_a_frame_accepts_leave_within_the_deadline_and_fill_the_path() {
    for (frame, kbit, rtt) in [(33, 5000, 40), (33, 50_000, 10), (33, 20_000, 150), (50, 20_000, 50), (50, 20_000, 150)]
    {
        let upload = upload(kbit, rtt * MS, 300 * MS, frame * MS);
        let longest = upload.waits.iter().max().unwrap() / MS;
        assert!(longest <= rtt + 50, "{longest} ms at {kbit} kbit/s and {rtt} ms, with frames of {frame}");
        assert!(upload.kbit * 3 > kbit, "{} of {kbit} kbit/s", upload.kbit);
    }
}

#[test]
fn a_shallow_buffer_loses_no_more_of_a_frames_bursts_than_of_a_punctual_senders_packets() {
    let [punctual, late] = [1, 33].map(|frame| upload(5000, 40 * MS, 20 * MS, frame * MS).lost_permille);
    assert!(late <= punctual.max(5), "{late} and {punctual} in 1,000");
}

fn assert_frames_get_percent_of_their_ceiling(percent: u64) {
    for (frame, kbit, rtt, buffer) in [(33, 5000, 40, 20), (33, 50_000, 10, 300), (50, 20_000, 150, 300)] {
        let [punctual, late] = [1, frame].map(|frame| upload(kbit, rtt * MS, buffer * MS, frame * MS).kbit);
        // Of what leaves in one instant, only a buffer's worth and the packet in service get through.
        let most = punctual.min(punctual * (buffer * kbit + 1500 * 8) / (frame * kbit));
        assert!(late * 100 > most * percent, "frames of {frame} ms left the path idle: {late} of {most} kbit/s");
    }
}

#[test]
fn a_sender_with_frames_gets_most_of_what_a_punctual_one_does() {
    assert_frames_get_percent_of_their_ceiling(75);
}

#[test]
#[should_panic(expected = "left the path idle")]
fn a_sender_with_frames_gets_nearly_all_that_its_buffer_lets_through() {
    assert_frames_get_percent_of_their_ceiling(90);
}

#[test]
fn bursts_that_overflow_the_buffer_cut_the_window() {
    for (frame, kbit, rtt, buffer) in [(33, 5000, 40, 50), (50, 20_000, 50, 50), (50, 20_000, 150, 20)] {
        let lost = upload(kbit, rtt * MS, buffer * MS, frame * MS).lost_permille;
        assert!(lost < 20, "{lost} in 1,000 at {kbit} kbit/s and {rtt} ms");
    }
}

#[test]
fn a_sender_with_frames_bears_a_radios_loss() {
    for (kbit, rtt) in [(5000, 40), (50_000, 10), (20_000, 150)] {
        let upload = lossy_upload(kbit, rtt * MS, 300 * MS, 33 * MS, 2, true);
        assert!(upload.kbit * 2 > kbit, "{} of {kbit} kbit/s", upload.kbit);
    }
}

#[test]
fn a_frames_first_packet_waits_behind_no_more_than_a_frame_and_keels_target() {
    for (kbit, rtt) in [(5000, 40), (50_000, 10), (20_000, 150)] {
        let queue = upload(kbit, rtt * MS, 300 * MS, 33 * MS).queue / MS;
        assert!(queue < 33 + 20, "{queue} ms at {kbit} kbit/s");
    }
}

/// As under a CPU quota. It makes up for only 15 ms each time.
#[test]
fn a_worker_on_its_own_thread_has_no_frames_however_often_it_is_late() {
    let [own, hosted] = [false, true].map(|it| lossy_upload(20_000, 150 * MS, 300 * MS, 50 * MS, 0, it).kbit);
    assert!(own * 3 < hosted * 2, "{own} and {hosted} kbit/s");
}
