#[expect(dead_code, reason = "only its match is played here")]
#[path = "../../examples/regatta.rs"]
mod regatta;

#[test]
fn the_guide_is_the_example_and_runs() {
    let blocks = include_str!("../../../../docs/guide.md").split("```rust\n").skip(1);
    let guide = Vec::from_iter(blocks.map(|block| block.split_once("```").unwrap().0)).join("\n");
    let (_, example) = include_str!("../../examples/regatta.rs").split_once("\n\n").unwrap();
    assert_eq!(guide, example.replace("pub async fn play", "async fn play"));
    tokio::runtime::Runtime::new().unwrap().block_on(regatta::play()).unwrap();
}
