//! Which validators of a local network lie.

use std::{env, ops::Range};

use anyhow::Result;

use super::LocalNetwork;

#[derive(Clone, Debug, clap::Args)]
pub struct Liars {
    /// How many validators lie. They are the last ones, and count among the f.
    #[arg(long = "liars", value_name = "LIARS", default_value_t = 0, requires = "lie")]
    count: usize,
    /// How they lie: the value of `tollway-rig node --lie`.
    #[arg(long)]
    lie: Option<String>,
}

impl Liars {
    pub fn among(&self, validators: usize) -> Range<usize> {
        validators.saturating_sub(self.count)..validators
    }

    /// Has them lie from their next start.
    pub fn plant(&self, network: &mut LocalNetwork) -> Result<()> {
        let Some(lie) = &self.lie else { return Ok(()) };
        let (liars, rig) = (self.among(network.validators), env::current_exe()?);
        let allies = liars.clone().map(|liar| liar.to_string()).collect::<Vec<_>>().join(",");
        for liar in liars {
            network.set_command(liar, &rig, &["node", "--lie", lie, "--allies", &allies]);
        }
        Ok(())
    }
}
