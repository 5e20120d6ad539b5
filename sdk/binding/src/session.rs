//! A client on a thread of its own. The caller's event loop starts calls, and takes their events when woken.

use std::{
    collections::HashMap,
    mem::{forget, take},
    panic::AssertUnwindSafe,
    sync::{Arc, Mutex, PoisonError},
    time::Duration,
};

use futures::FutureExt;
use tokio::{runtime, sync::mpsc, task::JoinSet};
use tollway_client::Client;

use crate::{Failure, Network, keys::Keys, parse, requests::Call};

/// An event is `[id, "part", value]`, or a call's last: `[id, "done", value]` or `[id, "failed", failure]`.
/// `[question, "sign", value]` asks for signatures, as `keys.rs` says.
pub struct Session {
    /// A forked process has none of its parent's threads, and any lock may be held for good. There the
    /// session does nothing, and is never freed.
    process: u32,
    commands: mpsc::UnboundedSender<Command>,
    mailbox: Arc<Mailbox>,
    keys: Arc<Keys>,
}

/// The caller's number for a call.
type Id = i64;

enum Command {
    Start(Id, Box<Call>),
    Cancel(Id),
    Close,
}

struct Mailbox {
    /// With commas between them.
    events: Mutex<String>,
    wake: Box<dyn Fn() + Send + Sync>,
}

impl Session {
    /// `wake` is called, on another thread, when there come to be events to take.
    pub fn open(
        network: &Network,
        options: &str,
        wake: impl Fn() + Send + Sync + 'static,
    ) -> Result<Self, Failure> {
        let mailbox = Arc::new(Mailbox { events: Mutex::default(), wake: Box::new(wake) });
        let asked = mailbox.clone();
        let keys = Keys::new(move |question, value| asked.post(question, "sign", &value));
        let client = network.client(parse(options)?, &keys)?;
        let (commands, inbox) = mpsc::unbounded_channel();
        let serve = serve(client, keys.clone(), inbox, mailbox.clone());
        let cannot_start =
            |error| Failure::Node { message: format!("cannot start a thread: {error}") };
        // Idle threads would wait in a table that is global to the process, and corrupt it in a forked one.
        let mut builder = runtime::Builder::new_current_thread();
        let runtime =
            builder.enable_all().thread_keep_alive(Duration::ZERO).build().map_err(cannot_start)?;
        let run = move || {
            runtime.block_on(serve);
            runtime.shutdown_background();
        };
        std::thread::Builder::new().name("tollway".into()).spawn(run).map_err(cannot_start)?;
        Ok(Self { process: std::process::id(), commands, mailbox, keys })
    }

    pub fn start(&self, id: Id, request: &str) -> Result<(), Failure> {
        if self.send(Command::Start(id, parse(request)?)) {
            Ok(())
        } else {
            Err(Failure::value("the client is closed"))
        }
    }

    /// The answer to a request for signatures.
    pub fn reply(&self, question: i64, reply: &str) -> Result<(), Failure> {
        if self.is_inherited() { Ok(()) } else { self.keys.on_reply(question, reply) }
    }

    /// Ends the call's retries. What has been sent is not recalled.
    pub fn cancel(&self, id: Id) {
        self.send(Command::Cancel(id));
    }

    /// Ends every call, and closes the connections.
    pub fn close(&self) {
        self.send(Command::Close);
    }

    /// The events since the last time, as an array.
    pub fn take(&self) -> String {
        if self.is_inherited() {
            return "[]".into();
        }
        let events = take(&mut *self.mailbox.events.lock().unwrap_or_else(PoisonError::into_inner));
        format!("[{events}]")
    }

    fn send(&self, command: Command) -> bool {
        !self.is_inherited() && self.commands.send(command).is_ok()
    }

    fn is_inherited(&self) -> bool {
        self.process != std::process::id()
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        if self.is_inherited() {
            forget((self.commands.clone(), self.mailbox.clone(), self.keys.clone()));
        }
    }
}

impl Mailbox {
    fn post(&self, id: Id, kind: &str, value: &str) {
        let mut events = self.events.lock().unwrap_or_else(PoisonError::into_inner);
        if events.is_empty() {
            (self.wake)();
        } else {
            events.push(',');
        }
        events.extend([&format!("[{id},\"{kind}\","), value, "]"]);
    }
}

async fn serve(
    client: Client,
    keys: Arc<Keys>,
    mut inbox: mpsc::UnboundedReceiver<Command>,
    mailbox: Arc<Mailbox>,
) {
    let (mut tasks, mut calls) = (JoinSet::new(), HashMap::new());
    loop {
        tokio::select! {
            command = inbox.recv() => match command {
                Some(Command::Start(id, call)) => {
                    calls.insert(id, tasks.spawn(run(id, *call, client.clone(), keys.clone(), mailbox.clone())));
                }
                Some(Command::Cancel(id)) => calls.remove(&id).iter().for_each(|task| task.abort()),
                Some(Command::Close) | None => return,
            },
            Some(ended) = tasks.join_next() => drop(ended.map(|id| calls.remove(&id))),
        }
    }
}

async fn run(id: Id, call: Call, client: Client, keys: Arc<Keys>, mailbox: Arc<Mailbox>) -> Id {
    let answer = call.answer(&client, &keys, |part| mailbox.post(id, "part", &part));
    let panicked = |_| Err(Failure::Node { message: "the client has a bug, and panicked".into() });
    match AssertUnwindSafe(answer).catch_unwind().await.unwrap_or_else(panicked) {
        Ok(value) => mailbox.post(id, "done", &value),
        Err(failure) => mailbox.post(id, "failed", &failure.to_json()),
    }
    id
}
