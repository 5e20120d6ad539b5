//! The share of riders that `--singly` sends as gates do: a request and a proof for each, and the odd empty card.

use std::{
    sync::Arc,
    time::{Instant, SystemTime},
};

use anyhow::Result;
use parking_lot::Mutex;
use tollway_client::{Client, Intake, Tag, Update};
use tollway_protocol::{AccountId, Amount, Order, Transfer};

use super::{
    payments::Payments,
    script::{Part, Prospect, Slot},
    signer::{Signed, Signer},
    tally::Tally,
};
use crate::{folder::Folder, limits::QUIET};

const ROWS_PER_GATE_ROW: usize = 100;
const GATE_ROWS_PER_EMPTY_CARD: usize = 10;

/// Each has its own queue and its own view of the gateways. They take turns, so that rows seldom share a request.
const GATES: usize = 8;

/// More than any account holds.
const UNAFFORDABLE: Amount = Amount(u64::MAX / 2);

#[derive(Clone)]
pub struct Gates {
    client: Client,
    intakes: Vec<Intake>,
    hot_senders: Vec<AccountId>,
    signer: Signer,
    tally: Arc<Mutex<Tally>>,
}

impl Gates {
    /// A client that shares neither connections nor checked finalizations with `bulk`.
    pub async fn connect(folder: &Folder, bulk: &Client) -> Result<Client> {
        let urls = bulk.nodes().iter().map(|node| node.url());
        let client = Client::new(folder.spec()?.into(), urls)?.with_signer(folder.signer()?);
        super::greet(&client).await;
        Ok(client)
    }

    /// Adds the gates' pipelines to `payments`.
    pub fn open(
        client: Client,
        hot_senders: Vec<AccountId>,
        signer: &Signer,
        tally: &Arc<Mutex<Tally>>,
        payments: &mut Vec<Payments>,
    ) -> Self {
        let open = |_| Payments::open(&client, (Prospect::Funded, None), signer, tally);
        let own = Vec::from_iter((0..GATES).map(open));
        let intakes = own.iter().map(|payments| payments.intake.clone()).collect();
        payments.extend(own);
        Self { client, intakes, hot_senders, signer: signer.clone(), tally: tally.clone() }
    }

    pub fn takes(&self, slot: Slot, part: Part, from: AccountId) -> bool {
        slot.is_multiple_of(ROWS_PER_GATE_ROW)
            && part == Part::Payment { prospect: Prospect::Funded, is_repeated: false }
            && !self.hot_senders.contains(&from)
    }

    pub async fn send(&self, row: Signed, due: Instant) {
        let number = row.slot / ROWS_PER_GATE_ROW;
        self.intakes[number % GATES].send([(row.slot as Tag, row.transfer)]).await;
        if number.is_multiple_of(GATE_ROWS_PER_EMPTY_CARD) {
            tokio::spawn(self.clone().time_decline(row, due));
        }
    }

    /// No block can hold the order, so it is no row of the trace.
    async fn time_decline(self, row: Signed, due: Instant) {
        let Transfer { from, to, id, .. } = row.transfer.transfer;
        let order = Order::new(&id.to_string(), SystemTime::now().into(), from, to, UNAFFORDABLE);
        let (order, key) = (order.expect("it has an id and a time"), self.signer.key(from));
        let wait = match self.client.pay_within(&order, key, None, QUIET).await {
            Update::Declined(_) => Some(due.elapsed()),
            Update::Done(_) => None,
        };
        self.tally.lock().declines.push((row.at_us, wait));
    }
}
