//! Who is asking, when a request comes through a proxy.

use std::net::{IpAddr, SocketAddr};

use axum::http::HeaderMap;
use commonware_cryptography::Crc32;
use serde::Deserialize;
use tollway_core::Caller;

use crate::limits::NAMED_SHARES_MAX;

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proxies {
    pub addresses: Vec<IpAddr>,
    /// Only one is read. A proxy passes the other on as its client wrote it.
    pub header: ForwardingHeader,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ForwardingHeader {
    Forwarded,
    XForwardedFor,
}

impl ForwardingHeader {
    pub fn name(self) -> &'static str {
        match self {
            Self::Forwarded => "forwarded",
            Self::XForwardedFor => "x-forwarded-for",
        }
    }

    /// The header's elements, the last first.
    fn elements(self, headers: &HeaderMap) -> impl Iterator<Item = &[u8]> {
        let lines = headers.get_all(self.name()).into_iter().rev();
        lines.flat_map(|line| parts_from_last(line.as_bytes(), b','))
    }

    /// The address in one of the header's elements, with its port if it has one.
    fn parse(self, element: &[u8]) -> Option<(IpAddr, Option<u16>)> {
        let text = match self {
            Self::XForwardedFor => element,
            Self::Forwarded => {
                let mut values = parts_from_last(element, b';').filter_map(|pair| {
                    let equals = pair.iter().position(|&byte| byte == b'=')?;
                    pair[..equals]
                        .trim_ascii()
                        .eq_ignore_ascii_case(b"for")
                        .then(|| &pair[equals + 1..])
                });
                // RFC 7239 allows one. Another is a client's, in a value that the proxy did not escape.
                let (Some(value), None) = (values.next(), values.next()) else { return None };
                value
            }
        };
        let text = str::from_utf8(text).ok()?.trim().trim_matches('"');
        // RFC 7239 lets a proxy put a name that begins with `_` in place of the port.
        let text = text.split_once(":_").map_or(text, |(address, _)| address);
        match text.parse::<SocketAddr>() {
            Ok(address) => Some((address.ip(), Some(address.port()))),
            Err(_) => Some((text.trim_matches(['[', ']']).parse().ok()?, None)),
        }
    }
}

/// Splits at each `separator` outside quotes. It reads from the end, which a proxy wrote, so that a quote
/// which a client left open cannot take that in.
fn parts_from_last(text: &[u8], separator: u8) -> impl Iterator<Item = &[u8]> {
    let mut unread = Some(text);
    std::iter::from_fn(move || {
        let (text, mut is_quoted) = (unread.take()?, false);
        for (index, &byte) in text.iter().enumerate().rev() {
            if byte == b'"' {
                is_quoted = !is_quoted || text[..index].ends_with(b"\\");
            } else if byte == separator && !is_quoted {
                unread = Some(&text[..index]);
                return Some(&text[index + 1..]);
            }
        }
        Some(text)
    })
}

impl Proxies {
    pub(super) fn lists(&self, address: IpAddr) -> bool {
        self.addresses.iter().any(|listed| listed.to_canonical() == address.to_canonical())
    }

    /// Each proxy adds the address that it was called from. So the last that is not a proxy's is the
    /// client's, and whatever stands before that is the client's own claim.
    pub(super) fn client(&self, headers: &HeaderMap, proxy_port: u16) -> Option<Caller> {
        let mut hops =
            self.header.elements(headers).map_while(|element| self.header.parse(element));
        let (address, port) = hops.find(|(address, _)| !self.lists(*address))?;
        Some(SocketAddr::new(address, port.unwrap_or(proxy_port)).into())
    }
}

/// Anyone can write these headers, so a client that an unlisted proxy names stays at the proxy's
/// address. It only takes turns there as one of a few connections, among which its name chooses.
pub(super) fn unlisted_client(headers: &HeaderMap, connection: Caller) -> Caller {
    // Most proxies write the first, and pass the second on as their client wrote it.
    let name = [ForwardingHeader::XForwardedFor, ForwardingHeader::Forwarded]
        .into_iter()
        .find_map(|header| header.elements(headers).next());
    let checksum = name.map_or(0, |name| Crc32::checksum(name.trim_ascii()));
    let share = (checksum % u32::from(NAMED_SHARES_MAX)) as u16;
    // Far apart, since the ports next to this one are likely to be real connections.
    let offset = share * (u16::MAX / NAMED_SHARES_MAX);
    Caller::new(connection.source(), connection.connection().wrapping_add(offset))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::{ForwardingHeader::*, *};

    #[test]
    fn one_connection_gets_only_a_few_shares_by_inventing_names() {
        let shares = |invented: ForwardingHeader, written: Option<ForwardingHeader>| {
            let port = |number| {
                let mut headers = HeaderMap::new();
                headers.append(invented.name(), format!("for=_{number}").parse().unwrap());
                if let Some(written) = written {
                    headers.append(written.name(), "10.0.0.1".parse().unwrap());
                }
                unlisted_client(&headers, Caller::default()).connection()
            };
            BTreeSet::from_iter((0..2000).map(port)).len()
        };
        assert_eq!(shares(Forwarded, None), usize::from(NAMED_SHARES_MAX));
        assert_eq!(shares(XForwardedFor, None), usize::from(NAMED_SHARES_MAX));
        assert_eq!(shares(Forwarded, Some(XForwardedFor)), 1);
    }

    #[test]
    fn the_client_is_the_last_hop_that_is_no_proxy_in_the_header_that_was_chosen() {
        let (plain, standard) = (XForwardedFor.name(), Forwarded.name());
        for (header, lines, expected) in [
            (XForwardedFor, vec![(plain, "1.1.1.1")], Some("1.1.1.1:7")),
            (XForwardedFor, vec![(plain, "6.6.6.6, 1.1.1.1:80, 10.0.0.2")], Some("1.1.1.1:80")),
            (
                XForwardedFor,
                vec![(plain, "6.6.6.6"), (plain, "2001:db8::1")],
                Some("[2001:db8::1]:7"),
            ),
            (XForwardedFor, vec![(plain, "6.6.6.6, unknown")], None),
            (XForwardedFor, vec![(standard, "for=6.6.6.6")], None),
            (
                Forwarded,
                vec![(standard, r#"for="6.6.6.6, For=1.1.1.1;proto=h2"#)],
                Some("1.1.1.1:7"),
            ),
            (Forwarded, vec![(standard, r#"for="[2001:db8::1]:80""#)], Some("[2001:db8::1]:80")),
            (Forwarded, vec![(standard, r#"for="[2001:db8::1]""#)], Some("[2001:db8::1]:7")),
            (Forwarded, vec![(standard, r#"for="1.1.1.1:_p7""#)], Some("1.1.1.1:7")),
            (Forwarded, vec![(standard, r#"for="[2001:db8::1]:_p""#)], Some("[2001:db8::1]:7")),
            (Forwarded, vec![(standard, "for=6.6.6.6, for=_hidden")], None),
            (Forwarded, vec![(plain, "6.6.6.6")], None),
            (
                Forwarded,
                vec![(standard, r#"for=1.1.1.1;host="x;for=6.6.6.6";proto=http"#)],
                Some("1.1.1.1:7"),
            ),
            (Forwarded, vec![(standard, r#"for=1.1.1.1;host="x,for=6.6.6.6""#)], Some("1.1.1.1:7")),
            (
                Forwarded,
                vec![(standard, r#"for=1.1.1.1;host="x\",for=6.6.6.6;y=\\""#)],
                Some("1.1.1.1:7"),
            ),
            (
                Forwarded,
                vec![(standard, r#"for=6.6.6.6;x=", host="x";for=1.1.1.1"#)],
                Some("1.1.1.1:7"),
            ),
            (Forwarded, vec![(standard, r#"for=1.1.1.1;host="x";for="6.6.6.6""#)], None),
        ] {
            let proxies = Proxies { addresses: vec![[10, 0, 0, 2].into()], header };
            let mut headers = HeaderMap::new();
            for (name, value) in &lines {
                headers.append(*name, value.parse().unwrap());
            }
            let expected = expected.map(|it| Caller::from(it.parse::<SocketAddr>().unwrap()));
            assert_eq!(proxies.client(&headers, 7), expected, "{lines:?}");
        }
    }
}
