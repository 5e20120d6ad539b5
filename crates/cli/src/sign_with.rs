//! `--sign-with`: a command that reads a message a line, and writes a signature a line, in hexadecimal.
//!
//! It is run once for each batch, and its input is then closed. So it need not flush, or stay alive.

use std::{fs::File, process::Stdio, sync::Arc, time::Duration};

use anyhow::{Context, Result, anyhow, ensure};
use rustix::process::{Pid, Signal, kill_process_group};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    process::{Child, Command},
    time::timeout,
};
use tollway_client::Key;
use tollway_protocol::{PublicKey, Signature};

/// A signature's 128 digits, with room for spaces and a line's end.
const LINE_BYTES_MAX: u64 = 256;

/// How much of its standard error a message repeats.
const COMPLAINT_BYTES_MAX: usize = 1000;

/// A process that it left behind may keep its standard error open.
const COMPLAINT_WAIT: Duration = Duration::from_millis(100);

pub fn key(command: &str, public: PublicKey, limit: Duration) -> Key {
    let command = Arc::<str>::from(command);
    Key::outside(public, move |messages| {
        let command = command.clone();
        async move {
            let signed = timeout(limit, run(&command, messages)).await;
            let signed = signed.unwrap_or_else(|_| Err(anyhow!("it did not answer in time")));
            signed.map_err(|error| format!("{error:#}").into())
        }
    })
}

async fn run(command: &str, messages: Vec<Vec<u8>>) -> Result<Vec<Signature>> {
    let mut shell = Command::new("sh");
    shell.args(["-c", command]).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    // In a group of its own it could not ask for a PIN at the terminal.
    let has_group = File::open("/dev/tty").is_err();
    if has_group {
        shell.process_group(0);
    }
    let mut child = shell.kill_on_drop(true).spawn().context("cannot start `sh`")?;
    let mut errors = child.stderr.take().expect("it is piped");
    let complaint = tokio::spawn(async move {
        let mut complaint = Vec::new();
        let mut part = [0; COMPLAINT_BYTES_MAX];
        while let Ok(count @ 1..) = errors.read(&mut part).await {
            complaint.extend(&part[..count]);
            complaint.drain(..complaint.len().saturating_sub(COMPLAINT_BYTES_MAX));
        }
        String::from_utf8_lossy(&complaint).trim().to_owned()
    });
    let error = match exchange(child, has_group, messages).await {
        Ok(signatures) => return Ok(signatures),
        Err(error) => error,
    };
    match timeout(COMPLAINT_WAIT, complaint).await {
        Ok(Ok(complaint)) if !complaint.is_empty() => {
            Err(anyhow!("{error:#}, and said {complaint:?}"))
        }
        _ => Err(error),
    }
}

/// Ends all that a shell has started, if it is given up. A signer that hangs would leave a process for each payment.
struct Group(Option<Pid>);

impl Drop for Group {
    fn drop(&mut self) {
        if let Some(leader) = self.0 {
            _ = kill_process_group(leader, Signal::KILL);
        }
    }
}

async fn exchange(
    mut child: Child,
    has_group: bool,
    messages: Vec<Vec<u8>>,
) -> Result<Vec<Signature>> {
    let mut group = Group(child.id().filter(|_| has_group).and_then(|id| Pid::from_raw(id as i32)));
    let (mut input, output) = child.stdin.take().zip(child.stdout.take()).expect("they are piped");
    let lines: String = messages.iter().map(|message| hex::encode(message) + "\n").collect();
    // One that stops reading shows that by its exit code, or by the signatures that it lacks.
    tokio::spawn(async move { _ = input.write_all(lines.as_bytes()).await });
    let mut output = BufReader::new(output);
    let (mut signatures, mut line) = (Vec::new(), Vec::new());
    while signatures.len() < messages.len()
        && (&mut output).take(LINE_BYTES_MAX).read_until(b'\n', &mut line).await? > 0
    {
        let mut signature = Signature([0; 64]);
        ensure!(
            hex::decode_to_slice(line.trim_ascii(), &mut signature.0).is_ok(),
            "line {} of its output is not 128 hexadecimal digits",
            signatures.len() + 1
        );
        signatures.push(signature);
        line.clear();
    }
    let status = child.wait().await?;
    group.0 = None;
    ensure!(status.success(), "it ended with {status}");
    Ok(signatures)
}
