//! Which validators of a local network lie.

use anyhow::{Result, ensure};
use clap::ValueEnum;
use tollway_node::Leaders;

use super::{LocalNetwork, POLL_INTERVAL, rig};
use crate::lies::{Lie, first_leaders};

/// With `--liars-lead`, the leader and the next two.
const LEADING_LIARS: usize = 3;

#[derive(Clone, Debug, clap::Args)]
pub struct Liars {
    /// How many validators lie. They are the last ones, and count among the f.
    #[arg(long = "liars", value_name = "LIARS", default_value_t = 0, requires = "lie")]
    pub count: usize,
    /// How they lie: the value of `tollway-rig node --lie`.
    #[arg(long, value_parser = lies)]
    lie: Option<String>,
    /// How the last of them lies instead.
    #[arg(long, value_name = "LIE", value_parser = lies, requires = "lie")]
    last_lie: Option<String>,
    /// Have the first leader and the next two among them. They all behave until the load starts.
    //
    // In a short run no liar might lead otherwise. It is off because it is the worst case and not the usual
    // one. Use it for lies that only a leader can tell. Its gain was not measured. See `journal/leaders.md`.
    #[arg(long = "liars-lead", requires = "lie")]
    lead: bool,
}

impl Liars {
    /// Those that lead come first, in their order.
    pub fn among(&self, network: &LocalNetwork) -> Result<Vec<usize>> {
        let mut liars = Vec::new();
        if self.lead {
            let leaders = first_leaders(&Leaders::new(&network.folder().spec()?));
            liars.extend(leaders.take(LEADING_LIARS.min(self.count)));
        }
        let others = (0..network.validators).rev().filter(|node| !liars.contains(node));
        let others = Vec::from_iter(others.take(self.count - liars.len()));
        liars.extend(others.into_iter().rev());
        Ok(liars)
    }

    /// Has them lie from their next start.
    pub fn plant(&self, network: &mut LocalNetwork) -> Result<()> {
        let Some(lie) = &self.lie else { return Ok(()) };
        let (liars, rig) = (self.among(network)?, rig()?);
        let allies = liars.iter().map(|liar| liar.to_string()).collect::<Vec<_>>().join(",");
        for liar in &liars {
            let lie = self.last_lie.as_ref().filter(|_| liars.last() == Some(liar)).unwrap_or(lie);
            let mut arguments = vec!["node", "--lie", lie, "--allies", &allies];
            arguments.extend(self.lead.then_some("--lie-under-load"));
            network.set_command(*liar, &rig, &arguments);
        }
        Ok(())
    }

    /// Whether they lead as `--liars-lead` asks, by what the honest node `witness` sees.
    pub async fn are_in_place(&self, network: &LocalNetwork, witness: usize) -> Result<bool> {
        let (liars, status) = (self.among(network)?, network.probe(witness).full_status().await?);
        let mut leaders = status.leaders.into_iter().map(usize::from).take(self.count);
        Ok(!self.lead || leaders.all(|leader| liars.contains(&leader)))
    }

    /// Waits for a load to reach `witness`, and fails unless the liars were in place until then.
    pub async fn ensure_leading(&self, network: &LocalNetwork, witness: usize) -> Result<()> {
        loop {
            let were_in_place = self.are_in_place(network, witness).await?;
            if !self.lead
                || network.reader(witness)?.count("tollway_gateway_accepted_total").await? > 0
            {
                return Ok(());
            }
            ensure!(were_in_place, "a liar lost its term before the load: is the machine busy?");
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

/// Refuses an unknown lie now, which would otherwise stop the liars as they start.
fn lies(text: &str) -> Result<String> {
    for name in text.split(',') {
        let is_known = Lie::from_str(name, false).is_ok();
        ensure!(is_known, "`{name}` is no lie: `tollway-rig node --help` lists them");
    }
    Ok(text.to_owned())
}
