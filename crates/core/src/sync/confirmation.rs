//! When a submission's own certificates make the round of questions that confirms it needless.
//!
//! The round shows that no certificate was over k blocks ahead of the state that judged the rows. A
//! certificate can do without it in two ways, and neither trusts a clock:
//!
//! - Every row has one. The answer then says nothing but what it proves.
//! - Its batch was signed here after the request began. That block did not exist before, and every higher
//!   one descends from it. So its height bounds every certificate that a client held by then.

use tollway_protocol::Height;

pub struct Confirmation {
    uncertified: usize,
    fresh_up_to: Option<Height>,
}

impl Confirmation {
    /// For a request of so many `rows`. `fresh_up_to` is k above the state that judged them.
    ///
    /// It must be `None` unless the gateway's lane was open when the request began. Until then, a batch that
    /// it signed before it last started may yet be ordered, and may hold the same transfer.
    pub fn new(rows: usize, fresh_up_to: Option<Height>) -> Self {
        Self { uncertified: rows, fresh_up_to }
    }

    /// Takes the certificate of so many rows that the request brought to the mempool, and says whether the
    /// request is now confirmed. Another gateway's lane may have carried them long ago.
    pub fn note(&mut self, rows: usize, height: Height, is_own_lane: bool) -> bool {
        self.uncertified -= rows;
        self.uncertified == 0 || (is_own_lane && Some(height) <= self.fresh_up_to)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_is_confirmed_by_all_its_certificates_or_by_a_near_one_from_the_own_lane() {
        // Each certificate has its rows, its height and whether the lane is this gateway's.
        type Certificates<'a> = &'a [(usize, u64, bool)];
        let cases: [(&str, Option<u64>, Certificates, bool); 7] = [
            ("every row, forwarded", None, &[(2, 50, false), (1, 60, false)], true),
            ("some rows, forwarded", Some(53), &[(2, 51, false)], false),
            ("some rows, own lane", Some(53), &[(1, 51, true)], true),
            ("k above the state", Some(53), &[(1, 53, true)], true),
            ("further above", Some(53), &[(1, 54, true)], false),
            ("forwarded, and then own", Some(53), &[(1, 51, false), (1, 52, true)], true),
            ("perhaps signed before a restart", None, &[(1, 51, true)], false),
        ];
        for (case, fresh_up_to, certificates, expected) in cases {
            let mut confirmation = Confirmation::new(3, fresh_up_to.map(Height));
            let note = |&(rows, height, is_own)| confirmation.note(rows, Height(height), is_own);
            let verdicts = Vec::from_iter(certificates.iter().map(note));
            assert_eq!(verdicts.last(), Some(&expected), "{case}");
            assert!(!verdicts[..verdicts.len() - 1].contains(&true), "{case}");
        }
    }
}
