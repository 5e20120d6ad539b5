//! One request under way, and when to stop counting on it.

use std::time::{Duration, Instant};

use tokio::{sync::mpsc, task::AbortHandle};
use tollway_protocol::SignedTransfer;

use super::{
    Errand, Timing,
    parcel::ParcelKey,
    roster::{Fault, NodeNumber},
};
use crate::{Answer, Error, Node};

slotmap::new_key_type! { pub(super) struct FlightKey; }

pub(super) struct Flight {
    pub node: NodeNumber,
    pub errand: Errand,
    /// By row. A row is emptied when it is answered.
    pub parcels: Vec<Option<ParcelKey>>,
    /// Whether all its parcels are on their first trip.
    pub is_fresh: bool,
    pub sent_at: Instant,
    /// The earliest of its parcels'.
    pub deadline: Option<Instant>,
    pub state: State,
    pub task: AbortHandle,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum State {
    Unheard,
    Accepted,
    /// At this time, a flight that left later was already certified.
    Overtaken(Instant),
    /// Its parcels were sent on. It is kept for any proof that it may yet bring.
    Relieved,
}

/// What a flight's task tells the courier.
pub(super) struct News {
    pub flight: FlightKey,
    /// The flight is over unless this is an answer.
    pub item: Result<Option<Answer>, Error>,
    pub at: Instant,
}

/// How far other flights have got, which tells a bad node from a slow chain.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Frontier {
    /// When the latest flight that any node answered at all was sent.
    pub heard: Option<Instant>,
    /// When the latest flight to bring a certificate for a transfer that no other carried was sent.
    pub certified: Option<Instant>,
    /// When a flight was last relieved on suspicion alone.
    scouted: Option<Instant>,
}

impl Frontier {
    /// What the flight's node is to blame for, if its parcels should now go to another.
    ///
    /// When the whole chain is slow no flight overtakes another, and sending everything twice would
    /// make it slower. Then just one flight a while is relieved, in case there is no other traffic
    /// to compare with.
    pub fn judge(&mut self, flight: &mut Flight, timing: &Timing, now: Instant) -> Option<Fault> {
        let is_behind = |frontier: Option<Instant>| frontier > Some(flight.sent_at);
        let is_submission = flight.errand == Errand::Submit;
        if flight.state == State::Accepted && is_submission && is_behind(self.certified) {
            flight.state = State::Overtaken(now);
        }
        if now - flight.sent_at < timing.patience {
            return None;
        }
        let mut scout = || {
            let is_due = self.scouted.is_none_or(|at| now - at >= timing.patience);
            is_due.then(|| self.scouted = Some(now)).is_some()
        };
        match flight.state {
            State::Unheard if !is_submission => Some(Fault::Silent),
            State::Unheard => (is_behind(self.heard) || scout()).then_some(Fault::Silent),
            State::Accepted if !is_submission => {
                (now - flight.sent_at >= 2 * timing.patience).then_some(Fault::Slow)
            }
            State::Accepted => scout().then_some(Fault::Slow),
            State::Overtaken(at) => (now - at >= timing.trail).then_some(Fault::Slow),
            State::Relieved => None,
        }
    }
}

/// Makes the request, and passes on everything that comes of it.
pub(super) async fn fly(
    flight: FlightKey,
    node: Node,
    errand: Errand,
    transfers: Vec<SignedTransfer>,
    wait: Duration,
    news: mpsc::Sender<News>,
) {
    let tell = async |item| _ = news.send(News { flight, item, at: Instant::now() }).await;
    let listen = async {
        let mut attempt = match errand {
            Errand::Submit => node.submit(transfers, wait).await?,
            Errand::LookUp => node.look_up(transfers, wait).await?,
        };
        while let Some(answer) = attempt.next().await? {
            tell(Ok(Some(answer))).await;
        }
        Ok(None)
    };
    tell(listen.await).await;
}
