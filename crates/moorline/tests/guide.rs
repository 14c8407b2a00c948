//! The guide's code is the example `backend`, which `cargo test` runs.

#[test]
fn the_guides_blocks_are_the_whole_example() {
    let blocks = include_str!("../../../docs/guide.md").split("```rust\n").skip(1);
    let program = Vec::from_iter(blocks.map(|rest| rest.split_once("```").unwrap().0)).join("\n");
    let (_heading, example) = include_str!("../examples/backend.rs").split_once("\n\n").unwrap();
    assert_eq!(program, example);
}
