//! When a validator that lost old blocks has done all that it can to get them back.

/// Rounds of filling that bring nothing before a gap is taken for one that nobody can fill.
const EMPTY_ROUNDS_MAX: u32 = 3;

/// How one round of filling the gaps in a node's history ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FillRound {
    NoGaps,
    Fetched,
    /// Nothing came, but too few validators answered, or an honest one offers some of what is missing.
    Failed,
    /// Nothing came, and nothing shows that it could have.
    Empty,
}

/// Whether a node has back all the history that it can get.
#[derive(Clone, Copy, Debug, Default)]
pub struct Refill {
    has_no_gaps: bool,
    empty_rounds: u32,
}

impl Refill {
    pub fn record(&mut self, round: FillRound) {
        self.has_no_gaps = round == FillRound::NoGaps;
        self.empty_rounds = match round {
            FillRound::NoGaps | FillRound::Fetched => 0,
            FillRound::Failed => self.empty_rounds,
            FillRound::Empty => self.empty_rounds.saturating_add(1),
        };
    }

    pub fn is_done(&self) -> bool {
        self.has_no_gaps || self.is_given_up()
    }

    pub fn is_given_up(&self) -> bool {
        self.empty_rounds >= EMPTY_ROUNDS_MAX
    }
}

#[cfg(test)]
mod tests {
    use super::{FillRound::*, *};

    #[test]
    fn a_refill_ends_with_the_last_gap_or_once_nobody_supplies_anything() {
        let cases: [(&[FillRound], bool); 7] = [
            (&[], false),
            (&[Fetched, NoGaps], true),
            (&[NoGaps, Fetched], false),
            (&[Failed; 9], false),
            (&[Empty, Empty], false),
            (&[Empty, Failed, Empty, Empty], true),
            (&[Empty, Empty, Fetched, Empty], false),
        ];
        for (rounds, expected) in cases {
            let mut refill = Refill::default();
            rounds.iter().for_each(|&round| refill.record(round));
            assert_eq!(refill.is_done(), expected, "{rounds:?}");
        }
    }
}
