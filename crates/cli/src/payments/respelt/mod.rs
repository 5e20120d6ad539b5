//! How a batch notices an order that it has paid under an id which a spreadsheet has changed since.
//!
//! To the ledger `000123` and `123` are two orders, and either is a sound id. So before a batch pays the
//! first, it saves a *note* of what a spreadsheet would make of it. A later batch that has that is refused.
//! For orders that were paid with no note, as on another machine, it asks [the ledger](ledger).

mod ledger;

use std::{
    collections::{BTreeMap, HashSet},
    fs,
    ops::RangeInclusive,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, anyhow};
use tollway_client::Client;
use tollway_datadir::read_json;
use tollway_host::durable::{self, Readers};
use tollway_protocol::{ChainSpec, Hash, Order, TransferId};

use super::{Trust, state_folders};

const FOLDER: &str = "respelt";

/// A spreadsheet keeps so many digits of a number.
const SHEET_DIGITS: usize = 15;

/// Each digit more makes ten times as many ids to try.
const LOST_DIGITS_MAX: u32 = 4;

/// Each id as it was written, by the [`fingerprint`] of an order that it may turn into.
type Note = BTreeMap<Hash, String>;

/// Refuses orders that an earlier batch had under another spelling, and notes those that could get one.
pub async fn guard(
    trust: &Trust,
    client: &Client,
    names: &[(String, TransferId)],
    orders: &[Order],
    timeout: Duration,
) -> Result<()> {
    let spec = client.spec();
    let rows = names.iter().map(|(id, _)| id).zip(orders);
    let numbered = Vec::from_iter((1..).zip(rows).filter(|(_, (id, _))| id.parse::<f64>().is_ok()));
    let expiries = numbered.iter().map(|(_, (_, order))| order.expires_at(spec).0);
    let (Some(first), Some(last)) = (expiries.clone().min(), expiries.max()) else { return Ok(()) };
    let folders = state_folders::meant(trust, FOLDER);

    let present: HashSet<_> = orders.iter().map(Order::transfer_id).collect();
    let earlier =
        read_notes(folders.iter().cloned().chain(state_folders::users(FOLDER)), first..=last)?;
    if !earlier.is_empty() {
        for &(row, (id, order)) in &numbered {
            if let Some(written) = earlier.get(&fingerprint(spec, order))
                && !present.contains(&order.with_id(written)?.transfer_id())
            {
                return Err(refusal(row, id, written));
            }
        }
    }
    let rows = Vec::from_iter(numbered.iter().map(|&(_, (id, order))| (id.as_str(), order)));
    if let Some((index, written)) = ledger::find(client, &rows, &present, timeout).await {
        return Err(refusal(numbered[index].0, rows[index].0, &written));
    }

    let mut note = Note::new();
    for (_, (id, order)) in numbered {
        for spelling in respellings(id) {
            note.insert(fingerprint(spec, &order.with_id(&spelling)?), id.clone());
        }
    }
    if note.is_empty() {
        return Ok(());
    }
    save(&folders, first..=last, &note)
        .context("ids that a spreadsheet would change need a place to be noted in")
}

fn refusal(row: usize, id: &str, earlier: &str) -> anyhow::Error {
    anyhow!(
        "row {row} of the orders: `order` is {id:?}, and an earlier order with the same time and terms was \
         {earlier:?}. A spreadsheet makes one of the other. Write the id as it was then, and keep that \
         column as text. If it is another order, give it to `pay --order`"
    )
}

/// What a spreadsheet may save in place of `id`, if it takes that for a number.
fn respellings(id: &str) -> Vec<String> {
    let Ok(number) = id.parse::<f64>() else { return Vec::new() };
    let digits = id.trim_start_matches(['+', '0']);
    let mut spellings = match digits.parse::<u128>() {
        Ok(whole) if digits.len() > SHEET_DIGITS => {
            let unit = 10_u128.pow((digits.len() - SHEET_DIGITS) as u32);
            let (cut, rounded) = (whole / unit, whole.saturating_add(unit / 2) / unit);
            vec![digits.into(), (cut * unit).to_string(), (rounded * unit).to_string()]
        }
        _ if number.is_finite() => vec![number.to_string()],
        _ => Vec::new(),
    };
    spellings.retain(|spelling| spelling != id);
    spellings
}

/// The other long numbers that a spreadsheet may cut or round to `id`.
fn lookalikes(id: &str) -> Vec<String> {
    let lost = id.len().saturating_sub(SHEET_DIGITS) as u32;
    let (Ok(whole), 1..=LOST_DIGITS_MAX) = (id.parse::<u128>(), lost) else { return Vec::new() };
    let unit = 10_u128.pow(lost);
    if !whole.is_multiple_of(unit) {
        return Vec::new();
    }
    let others = (whole.saturating_sub(unit / 2)..whole + unit).filter(|&number| number != whole);
    others.map(|number| number.to_string()).collect()
}

/// The terms count, since long ids that follow one another differ only in the digits that a spreadsheet drops.
fn fingerprint(spec: &ChainSpec, order: &Order) -> Hash {
    let attempt = order.attempts(spec).next().expect("an order has attempts");
    Hash::tagged(
        "tollway/respelt",
        &(spec.id(), attempt.id, attempt.to.with_key(None), attempt.amount),
    )
}

/// A note's name begins with its orders' first and last expiry, so that old notes cost no reading.
fn read_notes(
    folders: impl Iterator<Item = PathBuf>,
    expiries: RangeInclusive<u64>,
) -> Result<Note> {
    let overlaps = |name: &str| {
        let mut times = name.split('-').map(str::parse::<u64>);
        let (Some(Ok(first)), Some(Ok(last))) = (times.next(), times.next()) else { return false };
        name.ends_with(".json") && first <= *expiries.end() && last >= *expiries.start()
    };
    let (mut notes, mut seen) = (Note::new(), HashSet::new());
    for entry in folders.filter_map(|folder| fs::read_dir(folder).ok()).flatten() {
        let entry = entry?;
        if overlaps(&entry.file_name().to_string_lossy()) && seen.insert(entry.file_name()) {
            notes.extend(read_json::<Note>(&entry.path())?);
        }
    }
    Ok(notes)
}

/// In every folder that takes it, since the next run may reach only one.
fn save(folders: &[PathBuf], expiries: RangeInclusive<u64>, note: &Note) -> Result<()> {
    let json = serde_json::to_vec(note)?;
    let name = format!("{}-{}-{}.json", expiries.start(), expiries.end(), Hash::of(&[&json]));
    let save_in = |folder: &Path| {
        let path = folder.join(&name);
        durable::create_folder(folder)?;
        durable::create(&path, Readers::Anyone, &json)
            .or_else(|error| if path.exists() { Ok(()) } else { Err(error) })
    };
    let mut saved = Err(anyhow!("there is no folder for them"));
    for folder in folders {
        let here = save_in(folder).with_context(|| format!("cannot write {}", folder.display()));
        saved = saved.or(here);
    }
    saved
}
