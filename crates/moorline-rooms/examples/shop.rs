//! What stays outside the library: a purchase that happens once, a direct message, and a push from a web backend.
//!
//! The database holds the truth. Each player has a room of its own, which only tells it when to ask for its letters. So
//! a letter reaches a player who was away, and is read once however often that room rings. SQLite stands for the
//! database that all gateways of a cluster would share.

use anyhow::{Context, Result, bail, ensure};
use axum::extract::{Path, State};
use axum::http::StatusCode;
use moorline::{Bytes, Client, ClientTls, Endpoint, Server, ServerTls};
use moorline_rooms::{Event, Game, Refusal, RequestId, Room, RoomControl, Rooms, Session, Terms};
use rusqlite::{Connection, OptionalExtension, Transaction, TransactionBehavior};
use std::sync::{Arc, Mutex, OnceLock};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

const SCHEMA: &str = "
    CREATE TABLE players (inbox INTEGER PRIMARY KEY, name TEXT UNIQUE, coins INTEGER, sails INTEGER);
    CREATE TABLE letters (number INTEGER PRIMARY KEY AUTOINCREMENT, recipient TEXT, text TEXT);
    CREATE TABLE answers (key TEXT PRIMARY KEY, answer TEXT);
    INSERT INTO players VALUES (1, 'Ada', 25, 0), (2, 'Bo', 0, 0);";

#[derive(Clone)]
struct Shop {
    database: Arc<Mutex<Connection>>,
    /// Set once the server has started.
    endpoint: Arc<OnceLock<Endpoint>>,
}

impl Shop {
    async fn transact<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Transaction<'_>) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T> {
        let database = self.database.clone();
        let run = move || {
            let mut database = database.lock().expect("no transaction panics");
            let transaction = database.transaction_with_behavior(TransactionBehavior::Immediate)?;
            let outcome = work(&transaction)?;
            transaction.commit()?;
            Ok(outcome)
        };
        tokio::task::spawn_blocking(run).await?
    }

    /// Does the work once for each key. Its answer is stored in the same transaction, and a repeat gets that.
    async fn once(
        &self,
        key: String,
        work: impl FnOnce(&Transaction<'_>) -> rusqlite::Result<String> + Send + 'static,
    ) -> Result<String> {
        self.transact(move |sql| {
            let stored = sql.query_row("SELECT answer FROM answers WHERE key = ?", [&key], |row| row.get(0));
            if let Some(answer) = stored.optional()? {
                return Ok(answer);
            }
            let answer = work(sql)?;
            sql.execute("INSERT INTO answers VALUES (?, ?)", [&key, &answer])?;
            Ok(answer)
        })
        .await
    }

    async fn inbox_of(&self, player: String) -> Result<Option<u64>> {
        let query = "SELECT inbox FROM players WHERE name = ?";
        let inbox = self.transact(move |sql| sql.query_row(query, [player], |row| row.get(0)).optional()).await?;
        Ok(inbox.map(i64::cast_unsigned))
    }

    async fn buy_sail(&self, key: String, player: String) -> Result<String> {
        let update =
            "UPDATE players SET coins = coins - 10, sails = sails + 1 WHERE name = ? AND coins >= 10 RETURNING sails";
        self.once(key, move |sql| {
            let sails: Option<i64> = sql.query_row(update, [player], |row| row.get(0)).optional()?;
            Ok(sails.map_or("too few coins".into(), |sails| format!("sail {sails}")))
        })
        .await
    }

    /// Gives false if there is no such player.
    async fn send_letter(&self, key: String, recipient: String, text: String) -> Result<bool> {
        let Some(inbox) = self.inbox_of(recipient.clone()).await? else { return Ok(false) };
        let insert = "INSERT INTO letters (recipient, text) VALUES (?, ?)";
        self.once(key, move |sql| sql.execute(insert, [recipient, text]).map(|_| String::new())).await?;
        // A repeat rings too, since the first try may have died between its commit and here.
        let endpoint = self.endpoint.get().context("the server is starting")?;
        RoomControl::new(endpoint, inbox).publish(b"ring").await?;
        Ok(true)
    }

    /// The first letter after that number, as `NUMBER TEXT`, or nothing.
    async fn letter_after(&self, player: String, number: i64) -> Result<String> {
        let query = "SELECT number || ' ' || text FROM letters WHERE recipient = ? AND number > ? ORDER BY number";
        let letter = self.transact(move |sql| sql.query_row(query, (player, number), |row| row.get(0)).optional());
        Ok(letter.await?.unwrap_or_default())
    }
}

fn text(bytes: &[u8]) -> Result<String, Refusal> {
    String::from_utf8(bytes.into()).map_err(|_| Refusal::denied("not UTF-8"))
}

fn try_again(error: anyhow::Error) -> Refusal {
    eprintln!("{error:#}");
    Refusal::TryAgain
}

impl Game for Shop {
    async fn login(&self, token: Bytes) -> Result<Bytes, Refusal> {
        // Ask your account service here.
        Ok(token)
    }

    async fn admit(&self, player: Bytes, room: u64) -> Result<Terms, Refusal> {
        let is_own = self.inbox_of(text(&player)?).await.map_err(try_again)? == Some(room);
        is_own.then(|| Terms::default().presence(false)).ok_or(Refusal::denied("not your inbox"))
    }

    async fn request(&self, player: Bytes, id: RequestId, request: Bytes) -> Result<Bytes, Refusal> {
        let (player, request) = (text(&player)?, text(&request)?);
        // The phone chooses the ID, so the key names the player too.
        let key = format!("phone {} {} {player}", id.instance, id.number);
        let answer = match Vec::from_iter(request.splitn(3, ' '))[..] {
            ["buy", "sail"] => self.buy_sail(key, player).await,
            ["tell", recipient, words] => {
                let is_sent = self.send_letter(key, recipient.into(), format!("{player}: {words}")).await;
                is_sent.map(|is_sent| if is_sent { "sent" } else { "no such player" }.into())
            }
            ["read", "after", number] => {
                self.letter_after(player, number.parse().map_err(|_| Refusal::denied("not a number"))?).await
            }
            _ => return Err(Refusal::denied("no such request")),
        };
        answer.map(Bytes::from).map_err(try_again)
    }
}

/// `PUT /letters/PLAYER/KEY`, which the web backend repeats with the same key until it has an answer under 500.
/// It has no authentication, so serve it only on an inner address.
async fn push(State(shop): State<Shop>, Path((player, key)): Path<(String, String)>, text: String) -> StatusCode {
    match shop.send_letter(format!("web {key} {player}"), player, text).await {
        Ok(true) => StatusCode::NO_CONTENT,
        Ok(false) => StatusCode::NOT_FOUND,
        Err(_) => StatusCode::SERVICE_UNAVAILABLE,
    }
}

/// A phone's side of its letters.
struct Inbox {
    session: Session,
    room: Room,
    last_read: i64,
}

impl Inbox {
    async fn next_letter(&mut self) -> Result<String> {
        loop {
            let answer = self.session.request(format!("read after {}", self.last_read)).await?;
            if let Some((number, text)) = str::from_utf8(&answer)?.split_once(' ') {
                self.last_read = number.parse()?;
                return Ok(text.into());
            }
            // Any event is a reason to ask again: a ring, and also the entry or a gap, which may have hidden one.
            if let Event::Ended(end) = self.room.next().await.context("the room is over")? {
                bail!(end);
            }
        }
    }
}

#[tokio::main]
pub async fn main() -> Result<()> {
    let database = Connection::open_in_memory()?;
    database.execute_batch(SCHEMA)?;
    let shop = Shop { database: Arc::new(Mutex::new(database)), endpoint: Arc::default() };

    let made = rcgen::generate_simple_self_signed(["localhost".into()])?;
    let tls = ServerTls::from_pem(made.cert.pem().as_bytes(), made.signing_key.serialize_pem().as_bytes())?.build()?;
    let server = Rooms::new(shop.clone()).serve(Server::builder(tls).workers(1), "127.0.0.1:0".parse()?)?;
    shop.endpoint.get_or_init(|| server.endpoint().clone());
    let web = TcpListener::bind("127.0.0.1:0").await?;
    let web_address = web.local_addr()?;
    let routes = axum::Router::new().route("/letters/{player}/{key}", axum::routing::put(push));
    tokio::spawn(axum::serve(web, routes.with_state(shop.clone())).into_future());

    let client = Client::new(ClientTls::pinned(made.cert.der().clone()).build()?)?;
    let session = |token| Session::new(&client, &[server.local_addr()], "localhost", token);
    let ada = session("Ada")?;

    // A request comes twice, as it does when a gateway dies between its commit and its answer. Ada pays once.
    for _ in 0..2 {
        ensure!(
            shop.request("Ada".into(), RequestId { instance: 7, number: 0 }, "buy sail".into()).await
                == Ok("sail 1".into())
        );
    }
    ensure!(ada.request("buy sail").await? == "sail 2");
    ensure!(ada.request("buy sail").await? == "too few coins");

    // Bo is away, and reads the letter later.
    ensure!(ada.request("tell Bo race me at noon").await? == "sent");
    let bo = session("Bo")?;
    let mut inbox = Inbox { room: bo.join(2), session: bo, last_read: 0 };
    ensure!(inbox.next_letter().await? == "Ada: race me at noon");

    // The web backend repeats its first push, and Bo reads it once.
    let backend = async {
        for (key, text) in
            [("order-1", "your hull has come"), ("order-1", "your hull has come"), ("order-2", "and a mast")]
        {
            let mut http = TcpStream::connect(web_address).await?;
            let head = format!("PUT /letters/Bo/{key} HTTP/1.0\r\nContent-Length: {}", text.len());
            http.write_all(format!("{head}\r\n\r\n{text}").as_bytes()).await?;
            let mut response = String::new();
            http.read_to_string(&mut response).await?;
            ensure!(response.starts_with("HTTP/1.0 204"), "{response}");
        }
        Ok(())
    };
    let phone = async { Ok([inbox.next_letter().await?, inbox.next_letter().await?]) };
    let ((), letters) = tokio::try_join!(backend, phone)?;
    ensure!(letters == ["your hull has come", "and a mast"]);
    println!("Ada has two sails, and Bo has read {letters:?}");

    ada.close().await?;
    Ok(inbox.session.close().await?)
}
