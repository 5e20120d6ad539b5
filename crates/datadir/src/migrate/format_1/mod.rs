//! Reads a chain of format 1. Its headers are of another protocol, so no node of today can go on from them.
//!
//! The disks are not believed. Every header hangs from a finalization, and every state is compared with
//! any root that is committed for it.

mod journals;
mod log;
mod wire;

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use tollway_ledger::State;
use tollway_protocol::{
    ChainSpec, Genesis, Height, StateSummary, Transfer, limits::PROTOCOL_VERSION,
};

use self::log::Log;
pub use self::wire::Header;
use crate::{Folder, last_state, read_json};

pub struct OldChain {
    /// The old one, as today's protocol would have it.
    pub genesis: Genesis,
    /// After the last committed block.
    pub state: State,
    headers: BTreeMap<Height, Header>,
    summaries: BTreeMap<Height, StateSummary>,
    log: Log,
}

pub struct OldBlock<'a> {
    pub header: &'a Header,
    pub transfers: Vec<Transfer>,
    pub after: StateSummary,
}

impl OldChain {
    /// As far as any of the data folders proves it.
    pub fn read(network: &Path, data_folders: &[PathBuf]) -> Result<Self> {
        let old: Genesis = read_json(&network.join("genesis.json"))?;
        let mut genesis = Genesis { version: PROTOCOL_VERSION, ..old.clone() };
        let batches_max = &mut genesis.rules.block_batches_max;
        *batches_max = (*batches_max).max(old.validators.len() as u32);
        let spec = ChainSpec::with_id(genesis.clone(), wire::network_id(&old))?;

        let mut log = Log::default();
        data_folders.iter().try_for_each(|data| log.add(data))?;
        let logged_view = committed(&spec, &log)?.pop_last().map_or(0, |(_, last)| last.view);
        journals::add_finalizations(&mut log, &spec, data_folders, logged_view)?;
        let headers = committed(&spec, &log)?;
        let mut summaries: BTreeMap<_, _> =
            headers.values().map(|header| (header.carried.height, header.carried)).collect();

        let folder = Folder::new(network);
        let keys = folder.account_keys(&old)?;
        log.snapshots.retain(|it| summaries.get(&it.summary.height) == Some(&it.summary));
        log.snapshots.sort_by_key(|snapshot| Reverse(snapshot.summary.height));
        let mut state = match log.snapshots.iter().find_map(|it| it.restore(keys.clone())) {
            Some(state) => state,
            None => last_state::genesis(&folder, &spec, keys)?,
        };
        while headers.range(state.height().next()..).next().is_some() {
            let height = state.height().next();
            let transfers = headers.get(&height).map(|it| log.transfers(it)).transpose()?.flatten();
            let transfers = transfers.with_context(|| {
                format!("block {height} is missing or damaged: add --with and another node's data")
            })?;
            let after =
                state.execute(&old.rules, headers[&height].time, &Vec::from_iter(&transfers));
            state = after.with_context(|| format!("cannot execute block {height}"))?;
            let committed = summaries.entry(height).or_insert(*state.summary());
            ensure!(committed == state.summary(), "another root is committed for block {height}");
        }
        Ok(Self { genesis, state, headers, summaries, log })
    }

    /// The committed blocks that some folder holds, from the lowest.
    pub fn blocks(&self) -> impl Iterator<Item = Result<OldBlock<'_>>> {
        self.headers.values().filter_map(|header| {
            let after = *self.summaries.get(&header.height)?;
            let transfers = self.log.transfers(header).transpose()?;
            Some(transfers.map(|transfers| OldBlock { header, transfers, after }))
        })
    }
}

/// The headers that a finalization proves, with their ancestors.
fn committed(spec: &ChainSpec, log: &Log) -> Result<BTreeMap<Height, Header>> {
    let mut finalized = Vec::from_iter(&log.finalizations);
    finalized.sort_by_key(|(header, _)| Reverse(header.height));
    let mut headers = BTreeMap::<Height, Header>::new();
    for (header, finalization) in finalized {
        let (height, hash) = (header.height, header.hash());
        if let Some(known) = headers.get(&height) {
            ensure!(
                known.hash() == hash,
                "the data holds two chains, which differ at block {height}"
            );
            continue;
        }
        ensure!(
            spec.epoch_at(Height::GENESIS).finalized(finalization) == Ok(hash),
            "this network's validators did not finalize block {height}: is some data another network's?"
        );
        let ancestry = std::iter::successors(Some(header), |it| log.headers.get(&it.parent));
        headers.extend(ancestry.map(|header| (header.height, header.clone())));
    }
    Ok(headers)
}
