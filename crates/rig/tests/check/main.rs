//! Each verdict can fail, and does not fail on the nearest history that keeps the promise.

mod answers;
mod blocks;
mod pages;
mod spendable;
mod story;
mod votes;
