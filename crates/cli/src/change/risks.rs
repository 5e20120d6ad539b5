//! Asks the nodes what a change would put at risk, without giving any of them the means to submit it.

use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use futures::{StreamExt, future::ready};
use tokio::time::sleep;
use tollway_client::{Client, Node};
use tollway_protocol::{Edit, Epoch, SignedChange};

use crate::exit::Exit;

/// How long the nodes have to answer.
const RISK_TIMEOUT: Duration = Duration::from_secs(10);

/// Up to f nodes may invent a risk or hide one. So it takes f + 1 that see none, or all that are listed.
pub async fn ensure_no_risk(client: &Client, signed: &SignedChange, ended: &Epoch) -> Result<()> {
    let is_harmless =
        |edit: &Edit| matches!(edit, Edit::Operator(_) | Edit::Fee(_) | Edit::OpeningFee(_));
    if signed.change.edits.iter().all(is_harmless) {
        return Ok(());
    }
    let enough = client.nodes().len().min(ended.faults() + 1);
    let answers = client.ask_several(|node: Node| async move { node.risk_of_change(signed).await });
    let answers = answers.filter_map(|answer| ready(answer.ok())).take(2 * ended.faults() + 1);
    let answers: Vec<_> = answers.take_until(sleep(RISK_TIMEOUT)).collect().await;
    let risks = Vec::from_iter(answers.iter().flatten());
    let safe = answers.len() - risks.len();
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
             would put at risk. The others are down or behind, or are followers"
        )
        .context(Exit::Unknown)),
    }
}
