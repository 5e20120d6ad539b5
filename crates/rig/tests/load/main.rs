//! Loads on networks of real processes, with every answer audited.

mod answers;
mod expiry;
mod fairness;
mod forwarding;
mod gates;
mod overload;
mod races;
mod repeats;
mod reserve;
mod strangers;
mod tampering;
mod trial;
mod waste;
