//! Known bug K4. `serve` is a chat whose speakers stay behind in a take-over, and whose last calls take a second to
//! store and publish their unread words. With `kill-old`, `kill-new` or `control`, this plays the phones and the operator.
use moorline::{Client, ClientTls, ConnectionError, Handler, Member, Server, ServerTls, Service, StreamId, Turn};
use repro_history::sleep;
use std::time::Duration;

struct Phone(Option<Member>);

impl Handler for Phone {
    fn on_data(&mut self, connection: &mut Turn<'_>, stream: StreamId, data: &[u8], _: bool) -> usize {
        if data == b"L" {
            self.0 = connection.join_with(stream, &connection.group(1), b"!").ok();
        }
        self.0.is_some().into()
    }

    fn save(&self, _: &mut Vec<u8>) -> bool {
        self.0.is_some()
    }

    fn on_closed(&mut self, connection: &mut Turn<'_>, _: &ConnectionError) {
        let words = connection.unread(StreamId(0)).0.to_vec();
        std::thread::sleep(Duration::from_secs(1));
        _ = connection.group(1).publish(&words);
    }
}

struct Chat;

impl Service for Chat {
    fn accept(&self, _: &mut Turn<'_>) -> Box<dyn Handler> {
        Box::new(Phone(None))
    }

    fn restore(&self, connection: &mut Turn<'_>, _: &[u8]) -> Option<Box<dyn Handler>> {
        Some(Box::new(Phone(Some(connection.rejoin(StreamId(0), 1)))))
    }
}

struct Process(std::process::Child);

impl Drop for Process {
    fn drop(&mut self) {
        _ = (self.0.kill(), self.0.wait());
    }
}

#[tokio::main(worker_threads = 1)]
async fn main() -> std::process::ExitCode {
    let (role, address, cert) =
        (std::env::args().nth(1).unwrap(), "127.0.0.1:4433".parse().unwrap(), std::fs::read("cert.pem").unwrap());
    if role == "serve" {
        let (tls, (done, exit)) = (
            ServerTls::from_pem(&cert, &std::fs::read("key.pem").unwrap()).unwrap().build().unwrap(),
            std::sync::mpsc::channel(),
        );
        let _server = Server::builder(tls)
            .workers(1)
            .restart_hints(false)
            .take_over(true)
            .hand_over(move |it| _ = done.send(it))
            .serve(address, Chat)
            .unwrap();
        println!("the old process exits, with is_complete = {}", exit.recv().unwrap().is_complete);
        return 0.into();
    }
    let start =
        || Some(Process(std::process::Command::new(std::env::current_exe().unwrap()).arg("serve").spawn().unwrap()));
    let client = Client::new(ClientTls::trusting_pem(&cert).unwrap().build().unwrap()).unwrap();
    let say = async |words: &[u8]| {
        let (mut send, recv) = client.connect(address, "localhost").await.unwrap().open_bi().await.unwrap();
        send.send_all(words).await.unwrap();
        (send, recv)
    };
    let mut old = start();
    sleep(500).await;
    let (mut listener, mut speaker) = (say(b"L").await, say(b"last words").await);
    listener.1.recv().await.unwrap();
    speaker.0.finish().unwrap();
    let is_confirmed = matches!(tokio::time::timeout(Duration::from_secs(2), speaker.0.delivered()).await, Ok(Ok(())));
    let mut new = start();
    _ = speaker.1.recv().await;
    match &*role {
        "kill-old" => drop(old.take()),
        "kill-new" => {
            drop(new.take());
            _ = new.insert(start().unwrap());
            sleep(200).await;
            listener = say(b"L").await;
            listener.1.recv().await.unwrap();
        }
        _ => {}
    }
    let heard = tokio::time::timeout(Duration::from_secs(5), listener.1.recv()).await;
    println!("{role}: the speaker's words were confirmed: {is_confirmed}; the listener got {heard:?}");
    u8::from(is_confirmed && heard.is_err()).into()
}
