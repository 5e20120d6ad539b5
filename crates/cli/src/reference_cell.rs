//! A reference in a CSV file that the commands write.

use anyhow::Result;
use tollway_protocol::Reference;

/// A spreadsheet shows a longer number with an exponent, and saves it rounded.
const DIGITS_KEPT_MAX: usize = 11;

/// In hexadecimal, and in square brackets if a spreadsheet would take that for a number and change it.
pub fn write(reference: Reference) -> String {
    let hex = reference.to_string();
    let is_digits = |text: &str| !text.is_empty() && text.bytes().all(|it| it.is_ascii_digit());
    let would_change = match hex.split_once('e') {
        Some((number, exponent)) => is_digits(number) && is_digits(exponent),
        None => is_digits(&hex) && (hex.len() > DIGITS_KEPT_MAX || hex.starts_with('0')),
    };
    if would_change { format!("[{hex}]") } else { hex }
}

pub fn read(cell: &str) -> Result<Reference> {
    let bare = cell.strip_prefix('[').and_then(|rest| rest.strip_suffix(']'));
    Ok(Reference::new(hex::decode(bare.unwrap_or(cell))?)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_a_spreadsheet_would_change_is_in_brackets() {
        let plain = ["", "4131", "3132333435", "747269702d37", "4e", "e4", "4e4e31"];
        for cell in plain.into_iter().chain(["[313233343536]", "[0131]", "[00]", "[4e31]"]) {
            assert_eq!(write(read(cell).unwrap()), cell);
        }
    }
}
