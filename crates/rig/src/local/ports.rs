//! A run of free ports, which networks started at the same moment cannot both take.

use std::{
    fs,
    net::{Ipv4Addr, TcpListener},
    ops::{Range, RangeInclusive},
};

use anyhow::{Context, Result};

const RANGE: Range<usize> = 12_000..32_000;

/// The ports of outgoing connections, one of which may take the port of a node that is down.
const OUTGOING_FILE: &str = "/proc/sys/net/ipv4/ip_local_port_range";

/// Ports are claimed a slot at a time, by listening on the slot's guard, a port set apart for that.
const SLOT_PORTS: usize = 50;
const FIRST_GUARD: usize = 11_500;

/// One for peers and one for the API, and as many again for followers and proxies.
const PORTS_A_VALIDATOR: usize = 4;
const ATTEMPTS: usize = 200;

pub struct Ports {
    first: usize,
    _guards: Vec<TcpListener>,
}

impl Ports {
    pub fn claim(validators: usize) -> Result<Self> {
        let slots = (validators * PORTS_A_VALIDATOR).div_ceil(SLOT_PORTS);
        let usable = usable_slots(&fs::read_to_string(OUTGOING_FILE).unwrap_or_default());
        let choices = usable.len().checked_sub(slots).filter(|&choices| choices > 0);
        let choices = choices.context("there are not enough ports for that many validators")?;
        (0..ATTEMPTS)
            .find_map(|_| Self::claim_at(usable.start + rand::random_range(0..choices), slots))
            .context("found no run of free ports")
    }

    pub fn first(&self) -> usize {
        self.first
    }

    fn claim_at(first_slot: usize, slots: usize) -> Option<Self> {
        let guards = (first_slot..first_slot + slots).map(|slot| listen(FIRST_GUARD + slot));
        let guards = guards.collect::<Option<_>>()?;
        let first = RANGE.start + first_slot * SLOT_PORTS;
        let are_free = (first..first + slots * SLOT_PORTS).all(|port| listen(port).is_some());
        are_free.then_some(Self { first, _guards: guards })
    }
}

/// The longest run of slots with no outgoing port, given the text of [`OUTGOING_FILE`]. Every slot
/// if that is unknown or leaves none, since a clash is then possible but still rare.
fn usable_slots(outgoing: &str) -> Range<usize> {
    let all = RANGE.len() / SLOT_PORTS;
    let Some(outgoing) = parse_range(outgoing) else { return 0..all };
    let offset = |port: usize| port.clamp(RANGE.start, RANGE.end) - RANGE.start;
    let below = 0..offset(*outgoing.start()) / SLOT_PORTS;
    let above = offset(outgoing.end() + 1).div_ceil(SLOT_PORTS)..all;
    let longest = std::cmp::max_by_key(below, above, Range::len);
    if longest.is_empty() { 0..all } else { longest }
}

fn parse_range(text: &str) -> Option<RangeInclusive<usize>> {
    let mut ports = text.split_whitespace().map(|port| port.parse().ok());
    Some(ports.next()??..=ports.next()??)
}

fn listen(port: usize) -> Option<TcpListener> {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port as u16)).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slots_avoid_the_ports_of_outgoing_connections() {
        let cases = [
            ("32768\t60999\n", 12_000..32_000),
            ("16384\t32767\n", 12_000..16_350),
            ("1024\t20000\n", 20_050..32_000),
            ("13000\t19999\n", 20_000..32_000),
            ("1024\t65535\n", 12_000..32_000),
            ("", 12_000..32_000),
        ];
        for (outgoing, ports) in cases {
            let slots = usable_slots(outgoing);
            let port = |slot| RANGE.start + slot * SLOT_PORTS;
            assert_eq!(port(slots.start)..port(slots.end), ports, "{outgoing:?}");
        }
    }
}
