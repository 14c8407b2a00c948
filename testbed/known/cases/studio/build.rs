//! Takes the programs out of the manual and the examples, so that they run as printed.
use std::{env, fs, path::Path};

fn read(path: &str) -> String {
    let path = format!("../../../../{path}");
    println!("cargo::rerun-if-changed={path}");
    fs::read_to_string(path).unwrap()
}

fn blocks(page: &str) -> Vec<String> {
    read(page)
        .split("```rust")
        .skip(1)
        .map(|it| it.split_once('\n').unwrap().1.split("```").next().unwrap().into())
        .collect()
}

fn block(page: &str, with: &str) -> String {
    blocks(page).into_iter().find(|it| it.contains(with)).unwrap()
}

fn example(name: &str) -> String {
    let text = read(&format!("crates/moorline/examples/{name}.rs"));
    let lines = text.lines().filter(|it| !it.starts_with("//!") && *it != "mod certificate;");
    lines.take_while(|it| *it != "#[tokio::main]").map(|it| format!("{it}\n")).collect()
}

fn main() {
    let write =
        |name: &str, text: String| fs::write(Path::new(&env::var("OUT_DIR").unwrap()).join(name), text).unwrap();
    // The one change: `gateway` shares its listener, so that somebody can call `evacuate`.
    let guide = String::from_iter(blocks("docs/guide.md").into_iter().filter(|it| !it.contains("fn main(")));
    write("guide.rs", guide.replace("(listener: Listener)", "(listener: std::sync::Arc<Listener>)"));
    write("chat.rs", block("docs/library.md", "async fn chat("));
    write("tally.rs", block("docs/take-over.md", "struct Tally("));
    write("scores.rs", block("docs/take-over.md", "async fn store_scores("));
    write("tick.rs", block("docs/take-over.md", "async fn tick("));
    write("news.rs", block("docs/take-over.md", "async fn news("));
    write("room_relay.rs", example("room_relay"));
    write("take_over_async.rs", example("take_over_async"));
}
