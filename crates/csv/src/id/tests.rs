use super::*;

/// Each row has a locale, an id, and what LibreOffice Calc 7.4 saved in its place after opening it as CSV.
const SAVED: &str = include_str!("saved_by_libreoffice.tsv");

#[test]
fn a_real_spreadsheet_neither_changes_an_id_that_is_taken_nor_makes_one() {
    let mut changed = 0;
    for row in SAVED.lines() {
        let [_, id, saved] = Vec::from_iter(row.split('\t'))[..] else { panic!("{row}") };
        if id != saved {
            changed += 1;
            for ids in [Ids::Text, Ids::Bracketed] {
                assert!(ids.read(id).is_err() && ids.read(saved).is_err(), "{row}");
            }
            assert!(Ids::Integers.read(id).is_err(), "{row}");
        }
    }
    assert!(changed > 100);
}

#[test]
fn usual_ids_are_taken_as_written() {
    for id in [
        "fare-1",
        "a",
        "A17",
        "INV-2027-000123",
        "gate-7/12",
        "top-up-3",
        "pi_3MtwBwLkdIwHu7ix",
        "01ARZ3NDEKTSV4RRFFQ69G5FAV",
        "9e107d9d372bb6826bd81d3542a419d6",
        "123e4567-e89b-42d3-a456-426614174000",
        "12345678-1234-4234-9234-123456789012",
    ] {
        assert_eq!([Ids::Text, Ids::Bracketed].map(|ids| ids.read(id).unwrap()), [id; 2]);
    }
}

#[test]
fn any_other_is_refused_with_its_cause_and_is_taken_in_the_form_that_the_refusal_gives() {
    for (ids, cause) in [
        (&["123", "000123", "1.50", "1-2", "1/2", "2027-01-09"][..], "another number or date"),
        (&["1e5", "4E-12", "MAR-1", "1-Mar", "janv.-01", "1.III", "R001", "CHF-1"], "part of a"),
        (&["TRUE", "wahr", "Total"], "no digit"),
        (&["a-1 ", " a-1", "1 000", "Anna Result"], "a space"),
        (&["-7", "+1", "1,234", "6:45", "5%", "$5", "(5)", "'7", "=a1", "#REF!"], "formula"),
        (&["Err:502", "=\"007\"", "@a1", "2027-01-09T06:45:00"], "formula"),
    ] {
        for &id in ids {
            let (why, cure) = (Ids::Text.read(id).unwrap_err().to_string(), format!("[{id}]"));
            assert!(why.contains(cause) && why.contains(&cure), "{id}: {why}");
            assert!(!why.contains("--ids integers"), "not every caller takes that: {why}");
            assert!(Ids::Bracketed.read(id).is_err(), "{id}");
            assert_eq!(Ids::Bracketed.read(&cure).unwrap(), id);
            assert!(Ids::Text.read(&cure).is_err(), "{cure} may be an id itself");
        }
    }
}

#[test]
fn an_id_whose_digits_are_lost_is_not_offered_brackets() {
    for id in ["2.02701E+15", "2,02701E+15", "1E+15", "2.027e+15", "2.027E15"] {
        assert_eq!(Ids::Text.read(id).unwrap_err().to_string(), LOST_DIGITS);
    }
}

#[test]
fn what_another_encoding_would_change_is_refused_in_every_form() {
    for id in ["café-1", "caf?-1", "１２３", "١٢٣", "a-1\u{a0}", "\u{feff}a-1", "a-1\t", "a-1\0"]
    {
        for written in [id.to_owned(), format!("[{id}]")] {
            assert_eq!(Ids::Bracketed.read(&written).unwrap_err().to_string(), NOT_FOR_FILES);
            assert!(Ids::Text.read(&written).is_err() && Ids::Integers.read(&written).is_err());
        }
    }
}

#[test]
fn declared_integers_are_short_and_plain() {
    for id in ["0", "123", "99999999999"] {
        assert_eq!(Ids::Integers.read(id).unwrap(), id);
    }
    for id in ["007", "+7", "7 ", "7.0", "1,234", "100000000000", "fare-1", "[7]"] {
        assert!(Ids::Integers.read(id).is_err(), "{id}");
    }
}
