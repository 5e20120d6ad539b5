//! Which way a command's transfer goes, and the rule that real money moves only by order.
//!
//! Nothing in a command without an order tells a second try from a second payment: `journal/orders-for-real-money.md`.

use std::time::SystemTime;

use anyhow::{Result, anyhow};
use tollway_protocol::{Amount, Order, Payee, Timestamp, TransferId};

use super::{
    describe::Described,
    options::Options,
    order, resume,
    saved::{in_doubt, in_doubt_if_saved},
    single, unfinished,
};
use crate::{exit::Exit, output::Output};

pub async fn pay(to: Payee, amount: Amount, options: Options, output: Output) -> Result<()> {
    options.connection.trust.keep_owner();
    let paid = if let (Some(order_id), Some(placed_at)) = (&options.order, options.placed_at) {
        let order = Order::new(order_id, placed_at, options.signer, to, amount)?;
        if options.cancel {
            return output.print_done(&order::cancel(&order, &options).await?);
        }
        order::pay(&order, &options, output).await?
    } else if let Some(code) = options.resume {
        resume::look_up((to, amount), code, &options).await.map_err(in_doubt)?
    } else if let Some(file) = options.save.as_ref().filter(|it| it.try_exists().unwrap_or(true)) {
        in_doubt_if_saved(file, single::finish_saved((to, amount), file, &options)).await?
    } else {
        if to.terms().action.controlled().is_none() {
            unfinished::ensure_none((to, amount), &options)?;
            if options.key.is_given() {
                return Err(ask_for_order());
            }
        }
        single::send((to, amount), &options, output).await?
    };
    output.print_done(&Described::from(paid))
}

fn ask_for_order() -> anyhow::Error {
    let (id, now) = (TransferId::random(), Timestamp::from(SystemTime::now()));
    let advice = anyhow!(
        "this run sent nothing, since a payment with your own key needs an order. Add:\n\
         \x20 --order pay-{id} --placed-at {now}\n\
         Keep these flags for every try of this payment: new ones make a new payment. If an earlier \
         try had flags, use those."
    );
    advice.context(Exit::Usage)
}
