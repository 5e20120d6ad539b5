//! A transfer's `to` in JSON.

use std::io::Cursor;

use serde_json::{Value, json};
use tollway_protocol::api::Payee;

fn forms() -> Vec<Value> {
    let (key, signature) = ("11".repeat(32), "22".repeat(64));
    let legs = json!([{"to": 2, "amount": "3"}]);
    let kinds = [
        json!({"kind": "pay", "to": 1, "key": key, "reference": "abcd"}),
        json!({"kind": "open", "owner": key, "controller": 1}),
        json!({"kind": "split", "legs": legs}),
        json!({"kind": "hold", "to": 1, "lasts_ms": 2}),
        json!({"kind": "capture", "payer": 1, "hold": {"height": 2, "index": 3}, "legs": legs}),
        json!({"kind": "freeze", "account": 1}),
        json!({"kind": "unfreeze", "account": 1}),
        json!({"kind": "replace_key", "account": 1, "owner": key}),
        json!({"kind": "set_controller", "account": 1, "controller": 2}),
        json!({"kind": "cancel"}),
        json!({"kind": "decline", "by": 1, "quoted_amount": "2", "quoted_fee_limit": "3",
            "lasts_ms": 4, "sender_key": key, "sender_signature": signature}),
        json!({"kind": "tap", "card": 1, "counter": 2, "valid_until": 3, "card_key": key,
            "card_signature": signature}),
    ];
    kinds.into_iter().chain([json!({"new": key})]).collect()
}

fn read(form: &Value) -> Result<Payee, String> {
    serde_json::from_str(&form.to_string()).map_err(|error| error.to_string())
}

#[test]
fn every_field_is_kept_or_refused() {
    assert_eq!(json!(read(&json!(7)).unwrap()), 7);
    let all = forms().into_iter().chain([json!({"controler": 1})]);
    let fields = Vec::from_iter(all.flat_map(|form| form.as_object().unwrap().clone()));
    for form in forms() {
        assert_eq!(json!(read(&form).unwrap()), form);
        for (name, value) in fields.iter().filter(|(name, _)| form.get(name).is_none()) {
            let mut more = form.clone();
            more[name] = value.clone();
            match read(&more) {
                Ok(payee) => assert_eq!(json!(payee), more),
                Err(why) => assert!(name == "kind" || why.contains(&format!("`{name}`")), "{why}"),
            }
        }
    }
}

#[test]
fn a_tree_is_refused_before_it_is_read() {
    let tree = format!("[{}[]]", "[[]],".repeat(10_000));
    for start in ["", r#"{"x":"#, r#"{"kind":"pay","to":1,"x":"#, r#"{"kind":"#, r#"{"legs":"#] {
        let mut input = Cursor::new(format!("{start}{tree}}}"));
        assert!(serde_json::from_reader::<_, Payee>(&mut input).is_err(), "{start}");
        assert!(input.position() < 100, "{start} was read to byte {}", input.position());
    }
}
