//! Whether an attempt was refused only because it did not name its payer's key.
//!
//! Most keys are their account's first, so an order is first tried with none named, and costs no read.

use std::{
    collections::{HashMap, hash_map::Entry},
    sync::Arc,
    time::Duration,
};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use tokio::{sync::Semaphore, time::sleep};
use tollway_protocol::{AccountId, Code, Ground, PublicKey, Timestamp, Version};

use super::signing::Unsigned;
use crate::{
    Answer, Client, Error, Node, Outcome, Tag, Update,
    declines::Backing,
    limits::{KEY_INQUIRIES_MAX, READ_TIMEOUT},
};

type PayerKey = (AccountId, PublicKey);

/// What was heard of one version of an attempt.
pub type News = (Tag, Heard);

#[derive(Clone)]
pub enum Heard {
    Declined(Code, Backing),
    Done(Outcome),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Form {
    Named,
    Unnamed,
}

enum Inquiry {
    /// With the refusals that wait for it.
    Open(Vec<News>),
    Closed(Form),
}

pub struct KeyForms {
    by_payer: HashMap<PayerKey, Inquiry>,
    under_way: FuturesUnordered<BoxFuture<'static, (PayerKey, Form)>>,
    turns: Arc<Semaphore>,
}

impl Heard {
    pub fn blames_key(&self) -> bool {
        match *self {
            Self::Declined(code, _)
            | Self::Done(Outcome::Unknown { last_refusal: Some(code), .. }) => blames_key(code),
            Self::Done(_) => false,
        }
    }
}

fn blames_key(code: Code) -> bool {
    matches!(code.ground(), Ground::Signature | Ground::Key)
}

impl KeyForms {
    pub fn new() -> Self {
        let turns = Semaphore::new(KEY_INQUIRIES_MAX).into();
        Self { by_payer: HashMap::new(), under_way: FuturesUnordered::new(), turns }
    }

    /// The form that the payer of `refused` needs. If that is not known yet, [`Self::next`] gives `news` back
    /// once it is, or after `timeout`.
    pub fn of(
        &mut self,
        client: &Client,
        refused: Unsigned,
        news: News,
        timeout: Duration,
    ) -> Option<Form> {
        let payer = (refused.transfer.from, refused.key.public());
        match self.by_payer.entry(payer) {
            Entry::Occupied(inquiry) => match inquiry.into_mut() {
                Inquiry::Closed(form) => return Some(*form),
                Inquiry::Open(waiting) => waiting.push(news),
            },
            Entry::Vacant(place) => {
                place.insert(Inquiry::Open(vec![news]));
                let (client, turns, deadline) =
                    (client.clone(), self.turns.clone(), sleep(timeout));
                let in_turn = async move {
                    let _turn = turns.acquire().await;
                    // Boxed, so that those which wait for a turn are small.
                    Box::pin(inquire(&client, refused)).await
                };
                let in_time = async move {
                    tokio::select! {
                        biased;
                        () = deadline => (payer, Form::Unnamed),
                        form = in_turn => (payer, form),
                    }
                };
                self.under_way.push(in_time.boxed());
            }
        }
        None
    }

    /// The news that waited for the next inquiry to end. `None` if there is none.
    pub async fn next(&mut self) -> Option<Vec<News>> {
        let (payer, form) = self.under_way.next().await?;
        match self.by_payer.insert(payer, Inquiry::Closed(form)) {
            Some(Inquiry::Open(waiting)) => Some(waiting),
            _ => unreachable!("a payer has one inquiry"),
        }
    }
}

async fn inquire(client: &Client, mut attempt: Unsigned) -> Form {
    let (account, key) = (attempt.transfer.from, attempt.key.clone());
    match client.key_to_name(account, &key, READ_TIMEOUT).await {
        Ok(Some(_)) => return Form::Named,
        _ if client.spec().newest_epoch().rules().version < Version::FARES => return Form::Unnamed,
        _ => {}
    }
    // The key may have paid this order, and been replaced since. No read shows that, so the other form is tried.
    attempt.transfer.to = attempt.transfer.to.with_key(key.public());
    let Ok(named) = attempt.sign(client.spec()).await else { return Form::Unnamed };
    let (named, timeout) = (vec![named], crate::Policy::default().timeout);
    let updates = client.as_sole_signer().deliver_each(named, timeout).next().await;
    match updates.as_deref() {
        // A node says `unknown_account` before it looks at the key.
        Some([(_, Update::Declined(Code::UnknownAccount | Code::NotEnabled)), ..]) => {
            return Form::Unnamed;
        }
        Some([(_, Update::Done(Outcome::Unknown { .. } | Outcome::Refused(_))), ..]) => {}
        Some([(_, Update::Declined(code)), ..]) if blames_key(*code) => {}
        Some([_, ..]) => return Form::Named,
        _ => {}
    }
    // The key did not pay this order. It may have paid the payer's others.
    if was_accounts_key(client, attempt).await {
        return Form::Named;
    }
    Form::Unnamed
}

/// On one node's word. Of a transfer that has expired, a node says `unknown_account` only to a key that the
/// account never had.
async fn was_accounts_key(client: &Client, mut named: Unsigned) -> bool {
    // No block can hold it, whatever this machine's clock says.
    named.transfer.expires_at = Timestamp(0);
    let Ok(probe) = named.sign(client.spec()).await else { return false };
    let ask = |node: Node| async move {
        let mut attempt = node.look_up(vec![probe], Duration::ZERO).await?;
        while let Some(answer) = attempt.next().await? {
            let Answer::Refused(refusals) = answer else { return Ok(true) };
            match refusals.first().map(|refusal| refusal.code) {
                None => {}
                Some(Code::NotReady) => break,
                Some(code) => return Ok(matches!(code, Code::WrongKey | Code::Pruned)),
            }
        }
        Err(Error::TimedOut)
    };
    client.ask_any(READ_TIMEOUT, ask).await.unwrap_or(false)
}
