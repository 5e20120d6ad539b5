//! The OpenAPI document: what the handlers say of themselves, made exact.

use serde_json::{Value, json};
use tollway_protocol::Hash;
use utoipa::OpenApi;

#[derive(OpenApi)]
#[openapi(info(
    title = "Tollway",
    description = "Submit signed transfers, wait for their commit certificates, and read the ledger.",
    license(name = "MIT OR Apache-2.0", identifier = "MIT OR Apache-2.0")
))]
pub(super) struct Document;

/// Adds the limits that the types do not show, so that a request which fits the document is read.
pub(super) fn make_exact(generated: &utoipa::openapi::OpenApi, network: Hash) -> Value {
    let mut document = json!(generated);
    bound_integers(&mut document);
    let schemas = &mut document["components"]["schemas"];
    schemas["Amount"]["pattern"] = decimals_up_to(u64::MAX).into();
    let field = &mut schemas["Submission"]["properties"]["network"];
    *field = json!({ "type": "string", "const": network, "description": field["description"] });
    document["components"]["securitySchemes"]["token"] = json!({
        "type": "http",
        "scheme": "bearer",
        "description": "Needed on a private network. `tollway token` prints one, and docs/wire.md \
            says how to sign one.",
    });
    document
}

/// Few tools know the unsigned formats, and all know `maximum`.
fn bound_integers(value: &mut Value) {
    let maximum = match value["format"].as_str() {
        Some("u-int16") => Some(u16::MAX.into()),
        Some("u-int32") => Some(u32::MAX.into()),
        Some("u-int64") => Some(u64::MAX),
        _ => None,
    };
    match value {
        Value::Object(fields) => {
            fields.extend(maximum.map(|maximum| ("maximum".into(), maximum.into())));
            fields.values_mut().for_each(bound_integers);
        }
        Value::Array(items) => items.iter_mut().for_each(bound_integers),
        _ => {}
    }
}

/// A pattern for the numbers that are shorter than `maximum`, equal to it, or lower at the first
/// digit that differs.
fn decimals_up_to(maximum: u64) -> String {
    let digits = maximum.to_string();
    let lower = digits.bytes().enumerate().filter(|(_, digit)| *digit > b'0').map(|(at, digit)| {
        format!("{}[0-{}][0-9]{{{}}}|", &digits[..at], digit - b'1', digits.len() - at - 1)
    });
    format!("^([0-9]{{1,{}}}|{}{digits})$", digits.len() - 1, lower.collect::<String>())
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_pattern_has_a_branch_for_each_digit_that_can_be_lower() {
        assert_eq!(super::decimals_up_to(305), "^([0-9]{1,2}|[0-2][0-9]{2}|30[0-4][0-9]{0}|305)$");
    }
}
