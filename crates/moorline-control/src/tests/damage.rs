use super::world::{World, keys};
use crate::properties::check;
use crate::transport::Keys;
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::collections::BTreeMap;

/// `CONTROL_CORPUS=DIR` also saves the messages there, as seeds for the fuzzer.
#[test]
fn damaged_messages_cause_no_panic() {
    let mut world = World::new(0);
    world.net.wires().recording = Some(Vec::new());
    world.grow(3);
    world.status(0);
    let (keys, recording) = (Keys::new(keys(&world.keyring)), world.net.wires().recording.take().unwrap());
    let opened = recording.iter().filter_map(|it| keys.open(&it.bytes)).filter(|it| it.0.pieces == 1);
    let mut messages = BTreeMap::from_iter(opened.map(|(_, body)| (body.len(), body.to_vec())));
    // A real one with rows takes many datagrams.
    let mut state = crate::state::State::new(8, 1);
    let plan = std::sync::Arc::make_mut(&mut state.plan);
    (plan.version, plan.rows) = (world.plan().version, world.plan().rows[..8].to_vec());
    let crate::message::Request::Gateway { stamp, to, .. } =
        messages.values().find_map(|it| postcard::from_bytes(it).ok().filter(|_| it[0] == 0)).unwrap()
    else {
        panic!("its tag is a gateway's");
    };
    let question = crate::message::Question::News(state.news_since(0));
    messages.insert(0, crate::encode(&crate::message::Request::Gateway { stamp, to, question }));

    let mut random = StdRng::seed_from_u64(0);
    for (name, message) in messages {
        if let Some(corpus) = std::env::var_os("CONTROL_CORPUS") {
            std::fs::write(std::path::Path::new(&corpus).join(name.to_string()), &message).unwrap();
        }
        for place in 0..message.len() {
            check(&message[..place]);
            for byte in [0, 0x7f, 0xff, random.random()] {
                check(&[&message[..place], &[byte], &message[place + 1..]].concat());
            }
        }
    }
}
