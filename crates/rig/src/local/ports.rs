//! A run of free ports, which networks started at the same moment cannot both take.

use std::net::{Ipv4Addr, TcpListener};

use anyhow::{Context, Result};

/// The kernel hands out ports from 32768 up for outgoing connections, so those are never safe.
const RANGE: std::ops::Range<usize> = 12_000..32_000;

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
        let choices = (RANGE.len() / SLOT_PORTS).checked_sub(slots).filter(|&choices| choices > 0);
        let choices = choices.context("there are not enough ports for that many validators")?;
        (0..ATTEMPTS)
            .find_map(|_| Self::claim_at(rand::random_range(0..choices), slots))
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

fn listen(port: usize) -> Option<TcpListener> {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port as u16)).ok()
}
