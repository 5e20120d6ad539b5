use tollway_protocol::SecretKey;

use super::*;

const HEADER: &str = "order,placed_at,from,to,amount";
const ROW: &str = "a,1800000000001,1,2,5\n";

fn orders_in(file: &str) -> Result<Vec<Order>> {
    Ok(read(file.as_bytes(), Declared::default())?.1)
}

fn orders(rows: &str) -> Result<Vec<Order>> {
    orders_in(&format!("{HEADER}\n{rows}"))
}

#[track_caller]
fn assert_refused(read: Result<impl Sized>, expected: &str) {
    let message = format!("{:#}", read.err().expect("it is refused"));
    assert!(message.contains(expected), "{message}");
}

fn order(id: &str, to: impl Into<Payee>) -> Order {
    Order::new(id, Timestamp(1_800_000_000_001), AccountId(1), to.into(), Amount(5)).unwrap()
}

#[test]
fn a_file_saved_another_way_has_the_same_orders() {
    let saved = "Monday\r\nAmount;To;From;Placed at;Order ID\r\n;;;;\r\n5; 2;1;1800000000001;a\r\n";
    assert_eq!(orders_in(saved).unwrap(), orders(ROW).unwrap());
}

#[test]
fn an_id_names_the_order_that_it_names_elsewhere_in_whichever_form() {
    for (ids, written, id) in [
        (IdForm::Text, "fare-1", "fare-1"),
        (IdForm::Integers, "123", "123"),
        (IdForm::Bracketed, "[000123]", "000123"),
        (IdForm::Bracketed, "\"[1,234 ]\"", "1,234 "),
        (IdForm::Bracketed, "fare-1", "fare-1"),
    ] {
        let file = format!("{HEADER}\n{}", ROW.replacen('a', written, 1));
        let (names, orders) =
            read(file.as_bytes(), Declared { ids, total: None, ..Declared::default() }).unwrap();
        assert_eq!(orders, [order(id, Payee::Account(AccountId(2)))]);
        assert_eq!(names[0].0, id);
    }
}

#[test]
fn a_comma_in_an_amount_is_refused_in_whichever_column_that_is() {
    let key = SecretKey::from_seed([1; 32]).public();
    for (columns, row) in [
        ("order,from,amount,to", "a,1,AMOUNT,2".to_owned()),
        ("order,from,amount,to", format!("a,1,AMOUNT,{key}")),
        ("order,amount,from,to", "a,AMOUNT,1,2".into()),
        ("order,from,to,amount", "a,1,2,AMOUNT".into()),
        ("from,to,amount,order", "1,2,AMOUNT,a".into()),
    ] {
        let file = format!("placed_at,{columns},note\n1800000000001,{row}\n");
        let with_amount = |amount| orders_in(&file.replace("AMOUNT", amount));
        with_amount("1020").unwrap();
        for amount in ["1,020", "12,50", "12,5", "12, 50", "12 ,50", "12,5000", "1234,567", "0,125"]
        {
            assert_refused(with_amount(amount), "line 2: `amount` may be");
        }
    }
}

#[test]
fn the_rest_of_an_amount_with_its_currency_is_not_taken_for_a_note() {
    let with_end = |end| orders_in(&format!("{HEADER},note\na,1800000000001,1,2,{end}\n"));
    with_end("\"25\",100 Main Street").unwrap();
    with_end("25,10:30 to the zoo").unwrap();
    assert_refused(with_end("12,50 Swedish kronor"), "line 2: `amount` may be");
    let words = ["12,50 kr", "12,50 kr.", "12,50Ft", "12,50 eur", "1,500 pounds", "12,50 рублей"];
    for end in
        ["25,000 EUR", "12,50 €", "1250,000", "12,500000 €", "1,5E+3"].into_iter().chain(words)
    {
        assert_refused(with_end(end), "line 2: `amount` may be");
    }
}

#[test]
fn whatever_follows_the_comma_of_an_amount_is_not_taken_for_a_note() {
    let with_end = |end: &str| orders_in(&format!("{HEADER},note\na,1800000000001,1,2,{end}\n"));
    for end in [
        "1,500 (2 adults)",
        "12,50 EUR/24h",
        "12,50/24h",
        "12,50EUR24",
        "12,50x2",
        "1,500-2",
        "12,50:30",
        "1,500.000.25",
        "12,10 2027-01-10",
    ] {
        assert_refused(with_end(end), "line 2: `amount` may be");
    }
    let (key, uuid) = ("1".repeat(63) + "f", "123e4567-e89b-12d3-a456-426614174000");
    for note in ["2027-01-10T08:00:00Z", "1/10/27 8:00", "10.01.2027", "8:05", &key, uuid] {
        assert_eq!(with_end(&format!("5,{note}")).unwrap(), orders(ROW).unwrap(), "{note}");
    }
}

#[test]
fn mistakes_are_named() {
    for (row, expected) in [
        ("a,1800000000001,1,3,6\n", "line 3: an earlier row"),
        ("b,1800000000,1,2,5\n", "line 3: an order's time"),
        ("b,1.8E+12,1,2,5\n", "line 3: `placed_at`"),
        (",1800000000001,1,2,5\n", "line 3: `order` is empty"),
        ("101,1800000000001,1,2,5\n", "`--ids integers` will do"),
        ("Total,,,,5\n", "line 3: `order` is \"Total\""),
        ("Summe,1800000000001,1,2,5\n", "line 3: `order` is \"Summe\""),
        ("a Result,1800000000001,1,2,5\n", "line 3: `order` is \"a Result\""),
    ] {
        assert_refused(orders(&format!("{ROW}{row}")), expected);
    }
}

#[test]
fn a_time_or_an_amount_that_was_rounded_is_refused_unless_it_is_in_brackets() {
    let row = |time, amount| orders(&format!("a,{time},1,2,{amount}\n"));
    assert_refused(row("1799540000000", "5"), "line 2: `placed_at` is 1799540000000, which a");
    assert_refused(row("1.79954E+12", "5"), "No format brings the lost digits back");
    for amount in ["123457000000", "1234567890123460000"] {
        assert_refused(row("1799538055123", amount), &format!("write [{amount}]"));
    }
    for amount in ["12345700000", "123456700000", "2500000000000", "1234567890123456789"] {
        row("1799538055000", amount).unwrap();
    }
    let (time, to) = (Timestamp(1_799_540_000_000), Payee::Account(AccountId(2)));
    let meant = Order::new("a", time, AccountId(1), to, Amount(123_457_000_000)).unwrap();
    assert_eq!(row("[1799540000000]", "[123457000000]").unwrap(), [meant]);
    assert_refused(orders(&format!("{ROW}b,1800000000000,1,2,5\n")), "line 3: `placed_at` is");
}

#[test]
fn a_total_shows_a_file_that_was_cut_between_rows() {
    let declared = Declared { total: Some(12), ..Declared::default() };
    let cut = format!("{HEADER}\n{ROW}");
    assert_refused(read(cut.as_bytes(), declared), "add up to 5, and --total is 12");
    read(format!("{cut}b,1800000000001,1,2,7\n").as_bytes(), declared).unwrap();
}

#[test]
fn a_controller_is_part_of_an_opening() {
    let owner = SecretKey::from_seed([1; 32]).public();
    let rows = format!(
        "a,1800000000001,1,{owner},\"5\",7\nb,1800000000001,1,{owner},5,\nc,1800000000001,1,2,5,\n"
    );
    let meant = [
        order("a", Action::Open { owner, controller: Some(AccountId(7)) }),
        order("b", Payee::New(owner)),
        order("c", Payee::Account(AccountId(2))),
    ];
    for heading in ["controller", "Controller ID"] {
        assert_eq!(orders_in(&format!("{HEADER},{heading}\n{rows}")).unwrap(), meant);
    }
}

#[test]
fn a_mandate_in_a_column_is_not_dropped_in_silence() {
    let owner = SecretKey::from_seed([1; 32]).public();
    for heading in
        ["mandate_to", "Cap", "mandate", "mandate_payee", "daily_cap", "per", "resets_at"]
    {
        let file = format!("{heading},{HEADER}\n7,a,1800000000001,1,{owner},5\n");
        assert_refused(orders_in(&file), "a term that a batch cannot set");
    }
}

#[test]
fn a_controller_that_may_be_cut_or_shifted_is_refused() {
    let owner = SecretKey::from_seed([1; 32]).public();
    for (from, end) in [(1, "1,[500]"), (500, "\"1\",500"), (1, "\"1000\",500")] {
        orders_in(&format!("{HEADER},controller\na,1800000000001,{from},{owner},{end}\n")).unwrap();
    }
    for (end, expected) in [
        (format!("{owner},\"5\",1000"), "may have been cut short"),
        (format!("{owner},5,"), "may have been cut short"),
        (format!("{owner},5\n"), "Give every row all the columns"),
        (format!("{owner},1,500,\n"), "more values than the header"),
        (format!("{owner},12,50,\n"), "more values than the header"),
        (format!("{owner},1,500\n"), "`amount` may be 1 or 1,500"),
        (format!("{owner},1,020\n"), "`amount` may be 1 or 1,020"),
        (format!("{owner},1000,020\n"), "`amount` may be 1000 or 1000,020"),
        (format!("{owner},1000,500\n"), "`amount` may be 1000 or 1000,500"),
        ("2,12,50\n".into(), "`amount` may be 12 or 12,50"),
        ("2,12,5000\n".into(), "`amount` may be 12 or 12,5000"),
        ("2,\"12\",5000\n".into(), "opens no account"),
    ] {
        assert_refused(
            orders_in(&format!("{HEADER},controller\na,1800000000001,1,{end}")),
            expected,
        );
    }
}

#[test]
fn an_amount_with_a_comma_is_refused_in_every_order_of_columns_however_the_row_is_cut() {
    let owner = SecretKey::from_seed([1; 32]).public().to_string();
    let mut layouts = vec![vec![("order", "a"), ("placed_at", "1800000000001")]];
    for name in ["from", "to", "amount", "controller", "note", "zone"] {
        let insert = |layout: &Vec<_>, place| {
            let mut layout = layout.clone();
            layout.insert(place, (name, ""));
            layout
        };
        let longer = layouts.iter().flat_map(|it| (2..=it.len()).map(|place| insert(it, place)));
        let longer = Vec::from_iter(longer);
        if ["from", "to", "amount"].contains(&name) {
            layouts.clear();
        }
        layouts.extend(longer);
    }
    let amounts = [
        "12,50",
        "12,5",
        "12, 50",
        "12,5000",
        "1234,567",
        "1,500",
        "1,234,567.89",
        "1,020.50 EUR",
        "12,50 zł",
    ];
    let others = [["50", "2", "", ""], ["50", &owner, "", ""], ["500", &owner, "7", "tea"]];
    for layout in layouts {
        let header = Vec::from_iter(layout.iter().map(|it| it.0)).join(",");
        for (amount, [from, to, controller, note]) in
            amounts.into_iter().flat_map(|amount| others.map(|others| (amount, others)))
        {
            let mut cells = Vec::from_iter(layout.iter().map(|&(name, value)| match name {
                "from" => from,
                "to" => to,
                "amount" => amount,
                "controller" => controller,
                "note" => note,
                _ => value,
            }));
            loop {
                let file = format!("{header}\n{}\n", cells.join(","));
                let said = format!("{:#}", orders_in(&file).expect_err(&file));
                let has_cause = ["`amount` may be", "more values", "fewer values"];
                assert!(has_cause.iter().any(|it| said.contains(it)), "{file}{said}");
                if cells.pop_if(|last| last.is_empty()).is_none() {
                    break;
                }
            }
        }
    }
}

#[test]
fn a_column_that_names_a_term_is_never_ignored() {
    let with =
        |heading, value| orders_in(&format!("{HEADER},{heading}\na,1800000000001,1,2,5,{value}\n"));
    for heading in [
        "reference",
        "Fee limit",
        "expires_at",
        "KIND",
        "Payment reference",
        "Ref no",
        "expiry",
        "Controlled by",
    ] {
        assert_refused(with(heading, "x"), "line 2: column 6");
        assert_eq!(with(heading, "").unwrap(), with("note", "x").unwrap());
    }
}
