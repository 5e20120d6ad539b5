//! Asks the nodes what a change would put at risk, without giving any of them the means to submit it.

use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::timeout;
use tollway_client::{Client, Node};
use tollway_protocol::{Edit, Epoch, SignedChange};

use crate::{exit::Exit, not_ready};

/// How long a node has to answer.
const RISK_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
struct Answers {
    safe: usize,
    risks: Vec<String>,
}

/// Up to f nodes may invent a risk or hide one. So it takes f + 1 that see none, or all that are listed.
pub async fn ensure_no_risk(client: &Client, signed: &SignedChange, ended: &Epoch) -> Result<()> {
    let is_harmless =
        |edit: &Edit| matches!(edit, Edit::Operator(_) | Edit::Fee(_) | Edit::OpeningFee(_));
    if signed.change.edits.iter().all(is_harmless) {
        return Ok(());
    }
    let enough = client.nodes().len().min(ended.faults() + 1);
    let Answers { safe, risks } = ask(client, signed, ended).await;
    if safe >= enough && risks.len() < enough {
        return Ok(());
    }
    match risks.iter().max_by_key(|&risk| risks.iter().filter(|&it| it == risk).count()) {
        Some(risk) => bail!(
            "the change is not submitted: {}. To go ahead all the same, give --force",
            risk.replace(char::is_control, " ")
        ),
        None => Err(anyhow!(
            "the change is not submitted: only {safe} of the {enough} nodes that it takes say what it \
             would put at risk. The others are down or behind"
        )
        .context(Exit::Unknown)),
    }
}

async fn ask(client: &Client, signed: &SignedChange, ended: &Epoch) -> Answers {
    let ask = async |node: &Node| {
        timeout(RISK_TIMEOUT, not_ready::wait_out(async || node.risk_of_change(signed).await)).await
    };
    let (mut asked, mut answers) =
        (FuturesUnordered::from_iter(client.nodes().iter().map(ask)), Answers::default());
    while answers.safe + answers.risks.len() <= 2 * ended.faults()
        && let Some(answer) = asked.next().await
    {
        match answer {
            Ok(Ok(None)) => answers.safe += 1,
            Ok(Ok(Some(risk))) => answers.risks.push(risk),
            _ => {}
        }
    }
    answers
}
