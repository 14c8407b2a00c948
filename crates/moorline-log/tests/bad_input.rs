//! A peer's bytes may be wrong, through a bug or a mismatch of releases. That may end the link, but never the worker.

mod damaged_links;

use damaged_links::play;

#[test]
fn no_byte_on_a_link_can_cause_a_panic() {
    let (count, is_refused) = play(&[]);
    assert!(count > 1000 && !is_refused);
    let largest = [255, 255, 255, 255, 255, 255, 255, 255, 255, 1];
    let half = [128, 128, 128, 128, 128, 128, 128, 128, 128, 1];
    let replacements: [&[u8]; 7] = [&[], &[0], &[1], &[2], &[100], &largest, &half];
    let refusals = (0..count).flat_map(|place| replacements.map(|it| play(&[(place, it)]).1)).filter(|&it| it).count();
    assert!(refusals > count, "{refusals} of {count}");
}
