//! Times the async handles beside quinn, with the client and the server in processes of their own.

mod protocol;
mod relay;
mod shapes;
mod stack;

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum};
use shapes::Shape;
use std::io::{BufRead, BufReader, Read};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Stack {
    Moorline,
    /// Moorline with `own_threads(true)` at both ends.
    OwnThreads,
    Quinn,
}

#[derive(Clone, Copy, ValueEnum)]
enum Runtime {
    CurrentThread,
    MultiThread,
}

/// Prints a Markdown table for each kind of runtime: the median of the rounds, and their range.
#[derive(Parser)]
struct Flags {
    /// The stacks take turns within each round.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    rounds: u32,
    #[arg(long, value_delimiter = ',', default_values = Shape::value_variants().iter().map(name))]
    shapes: Vec<Shape>,
    #[arg(long, value_delimiter = ',', default_values = Stack::value_variants().iter().map(name))]
    stacks: Vec<Stack>,
    #[arg(long, value_delimiter = ',', default_values = Runtime::value_variants().iter().map(name))]
    runtimes: Vec<Runtime>,
    /// Makes this process one end, on the first stack and runtime. The server leaves its certificate in this file.
    #[arg(long, hide = true)]
    certificate: Option<PathBuf>,
    /// Makes that end the client, of the first shape.
    #[arg(long, hide = true)]
    server: Option<SocketAddr>,
}

fn name(value: &impl ValueEnum) -> String {
    value.to_possible_value().expect("no value is skipped").get_name().into()
}

fn main() -> Result<()> {
    let flags = Flags::parse();
    let Some(certificate) = flags.certificate.clone() else { return compare(&flags) };
    let mut runtime = match flags.runtimes[0] {
        Runtime::CurrentThread => tokio::runtime::Builder::new_current_thread(),
        Runtime::MultiThread => tokio::runtime::Builder::new_multi_thread(),
    };
    let (runtime, stack) = (runtime.enable_all().build()?, flags.stacks[0]);
    // On a task, as most programs' work is. `block_on` would add a hop of its own on several threads.
    let end = match flags.server {
        Some(server) => runtime.spawn(client(stack, certificate, server, flags.shapes[0])),
        None => runtime.spawn(server(stack, certificate)),
    };
    runtime.block_on(end)?
}

async fn server(stack: Stack, certificate_file: PathBuf) -> Result<()> {
    // It ends with its parent, which holds the other end of this pipe.
    std::thread::spawn(|| std::process::exit(std::io::stdin().read(&mut [0]).map_or(1, |_| 0)));
    let made = rcgen::generate_simple_self_signed(["localhost".into()])?;
    let (certificate, key) = (made.cert.der().clone(), made.signing_key.into());
    std::fs::write(certificate_file, &certificate)?;
    if stack == Stack::Quinn {
        let endpoint = stack::listen_quinn(certificate, key)?;
        println!("{}", endpoint.local_addr()?);
        protocol::serve(endpoint.accept().await.context("the endpoint closed")?.await?).await;
    } else {
        let listener = stack::listen_moorline(certificate, key, stack == Stack::OwnThreads)?;
        println!("{}", listener.local_addr());
        protocol::serve(listener.accept().await?).await;
    }
    Ok(())
}

async fn client(stack: Stack, certificate_file: PathBuf, server: SocketAddr, shape: Shape) -> Result<()> {
    let certificate = std::fs::read(certificate_file)?.into();
    let measured = async {
        if stack == Stack::Quinn {
            let client = stack::quinn_client(certificate)?;
            shape.measure(client.connect(server, "localhost")?.await?).await
        } else {
            let client = stack::moorline_client(certificate, stack == Stack::OwnThreads)?;
            shape.measure(client.connect(server, "localhost").await?).await
        }
    };
    println!("{}", tokio::time::timeout(Duration::from_secs(60), measured).await??);
    Ok(())
}

fn run(stack: Stack, runtime: Runtime, shape: Shape, certificate: &Path) -> Result<f64> {
    let end = || {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["--stacks", &name(&stack), "--runtimes", &name(&runtime), "--shapes", &name(&shape)]);
        command.arg("--certificate").arg(certificate).stdout(Stdio::piped()).stderr(Stdio::inherit());
        anyhow::Ok(command)
    };
    let mut server = end()?.stdin(Stdio::piped()).spawn()?;
    let output = BufReader::new(server.stdout.take().expect("it is piped"));
    let mut address: SocketAddr = output.lines().next().context("the server did not start")??.parse()?;
    if let Some(round_trip) = shape.round_trip() {
        address = relay::start(address, round_trip)?;
    }
    let client = end()?.args(["--server", &address.to_string()]).output()?;
    server.wait()?;
    ensure!(client.status.success(), "{} failed on {}", name(&shape), name(&stack));
    Ok(String::from_utf8(client.stdout)?.trim().parse()?)
}

fn compare(flags: &Flags) -> Result<()> {
    let certificate = tempfile::NamedTempFile::new()?;
    for &runtime in &flags.runtimes {
        let stacks: Vec<_> = flags.stacks.iter().map(name).collect();
        println!("\n| {} | {} |\n|---|{}", name(&runtime), stacks.join(" | "), "---|".repeat(stacks.len()));
        for &shape in &flags.shapes {
            let mut results = vec![Vec::new(); stacks.len()];
            for _ in 0..flags.rounds {
                for (&stack, results) in flags.stacks.iter().zip(&mut results) {
                    results.push(run(stack, runtime, shape, certificate.path())?);
                }
            }
            let cells: Vec<_> = results.into_iter().map(summary).collect();
            println!("| {} | {} |", shape.title(), cells.join(" | "));
        }
    }
    Ok(())
}

fn summary(values: Vec<f64>) -> String {
    let (least, most) = values.iter().fold((f64::MAX, 0.0_f64), |(least, most), &it| (least.min(it), most.max(it)));
    let median = shapes::median(values);
    let digits = if median < 10.0 { 2 } else { 0 };
    format!("{median:.digits$} ({least:.digits$} to {most:.digits$})")
}
