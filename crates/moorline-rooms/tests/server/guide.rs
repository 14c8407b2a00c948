#[expect(dead_code, reason = "only its match is played here")]
#[path = "../../examples/regatta.rs"]
mod regatta;
#[path = "../../examples/shop.rs"]
mod shop;

#[test]
fn the_guide_is_the_example_and_runs() {
    let blocks = include_str!("../../../../docs/guide.md").split("```rust\n").skip(1);
    let guide = Vec::from_iter(blocks.map(|block| block.split_once("```").unwrap().0)).join("\n");
    let (_, example) = include_str!("../../examples/regatta.rs").split_once("\n\n").unwrap();
    assert_eq!(guide, example.replace("pub async fn play", "async fn play"));
    tokio::runtime::Runtime::new().unwrap().block_on(regatta::play()).unwrap();
}

#[test]
fn the_shop_sells_once_and_delivers_each_letter_once() {
    let (sender, outcome) = std::sync::mpsc::channel();
    std::thread::spawn(move || sender.send(shop::main()));
    outcome.recv_timeout(patience::LIMIT).unwrap().unwrap();
}
