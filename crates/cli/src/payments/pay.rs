//! Which way a command's transfer goes, and the rule that real money moves only by order.
//!
//! Nothing in a command without an order tells a second try from a second payment: `journal/orders-for-real-money.md`.

use std::time::SystemTime;

use anyhow::{Result, anyhow};
use tollway_protocol::{Amount, Order, Payee, Timestamp, TransferId};

use super::{
    control,
    describe::Described,
    options::Options,
    order, resume,
    saved::{in_doubt, in_doubt_if_saved},
    single, unfinished, used_names,
};
use crate::{exit::Exit, output::Output};

pub async fn pay(to: Payee, amount: Amount, options: Options, output: Output) -> Result<()> {
    options.connection.trust.keep_owner();
    let (terms, action) = ((to, amount), to.terms().action);
    let saved = options.save.as_ref().filter(|file| file.try_exists().unwrap_or(true));
    let order = options.order.as_ref().zip(options.placed_at);
    let order = order.map(|(id, at)| Order::new(id, at, options.signer, to, amount)).transpose()?;
    if let Some(order) = order.filter(|_| options.cancel) {
        return output.print_done(&order::cancel(&order, &options).await?);
    }
    let may_be_new = saved.is_none() && options.resume.is_none() && options.in_export.is_none();
    if may_be_new && !control::is_urgent(action) {
        unfinished::ensure_none(terms, &options)?;
        used_names::ensure_unused(terms, &options).await?;
    }
    let paid = if let Some(order) = order {
        order::pay(&order, &options, output).await.map_err(|it| control::qualify(it, action))?
    } else {
        let paid = if let Some(code) = options.resume {
            resume::look_up(terms, code, &options).await.map_err(in_doubt)
        } else if let Some(file) = saved {
            in_doubt_if_saved(file, single::finish_saved(terms, file, &options, output)).await
        } else if options.moves_real_money(action) {
            return Err(ask_for_order());
        } else {
            single::send(terms, &options, output).await
        };
        paid.map_err(|error| control::doubt(error, action, options.signer))?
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
