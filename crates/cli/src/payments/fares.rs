//! The commands for holds, lost cards, cancels, offline taps and mandates.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::{ArgGroup, Args, Subcommand};
use tollway_datadir::read_json;
use tollway_protocol::{
    AccountId, Action, Amount, Code, HoldId, Leg, Legs, Mandate, Payee, PublicKey, Reference,
    SignedTap,
};

use super::{
    cancel,
    mandates::{self, Limit},
    options::{HELP, Options},
    pay, tap,
};
use crate::{exit::Exit, output::Output};

#[derive(Subcommand)]
pub enum Command {
    /// Set money aside for a payee, who may capture any part of it in time, and show the hold's name.
    #[command(after_help = HELP)]
    Hold {
        /// The account whose money is held.
        #[arg(long, value_name = "ACCOUNT")]
        from: AccountId,
        /// The account that may capture it.
        #[arg(long, value_name = "ACCOUNT")]
        to: AccountId,
        /// The most that can be captured, in minor units.
        #[arg(long)]
        amount: Amount,
        /// How long until it is free again, such as 2h. At most 49 days.
        #[arg(long = "for", value_name = "DURATION", value_parser = hold_milliseconds)]
        lasts_ms: u32,
        #[command(flatten)]
        common: Common,
    },
    /// As a hold's payee, take part or all of it, and free the rest.
    #[command(after_help = HELP)]
    Capture {
        /// The name that `hold` showed.
        #[arg(long)]
        hold: HoldId,
        /// How much to take. 0 frees it all.
        #[arg(long, required_unless_present = "legs", conflicts_with = "legs")]
        amount: Option<Amount>,
        /// In place of that: one of up to 8 payments out of the hold.
        #[arg(long = "leg", value_name = "ACCOUNT:AMOUNT", value_parser = leg)]
        legs: Vec<Leg>,
        #[command(flatten)]
        common: Common,
    },
    /// Stop an account from spending. Only its controller can undo that, or account 0 if it has none.
    Freeze(Control),
    /// As an account's controller, let it spend again.
    #[command(mut_arg("by", |by| by.required(true).help("The account's controller")))]
    Unfreeze(Control),
    /// Give an account a new key, and end any freeze. Its number and its money stay.
    ReplaceKey {
        /// The new public key, as `new-key` shows it.
        #[arg(long, value_name = "PUBLIC_KEY")]
        owner: PublicKey,
        #[command(flatten)]
        control: Control,
    },
    /// Name who may freeze an account and replace its key. Once it has a controller, only that can.
    SetController {
        /// The new controller, which will be able to take the account's money.
        #[arg(long, value_name = "ACCOUNT")]
        controller: AccountId,
        #[command(flatten)]
        control: Control,
    },
    /// Make sure that a saved payment is never made. It exits with 6 if that is too late. For an order, add
    /// --cancel to its own command.
    Cancel(cancel::Options),
    /// As a card, sign a tap with no network, for its payee to collect within 7 days.
    Tap(tap::Options),
    /// As a tap's payee, have it paid.
    #[command(after_help = HELP)]
    Collect {
        /// A file that `tap` saved.
        tap: PathBuf,
        #[command(flatten)]
        options: Options,
    },
    /// Let a payee draw from an account, up to a cap in each period. Or end that, or show what is left.
    #[command(group(ArgGroup::new("what").required(true).args(["cap", "revoke", "show"])))]
    Mandate {
        /// The account that is drawn from.
        #[arg(long, value_name = "ACCOUNT")]
        from: AccountId,
        /// The account that may draw.
        #[arg(long, value_name = "ACCOUNT")]
        to: AccountId,
        #[command(flatten)]
        limit: Limit,
        /// End the mandate. Holds that the payee has drawn can still be captured.
        #[arg(long, conflicts_with_all = ["period", "resets_at"])]
        revoke: bool,
        /// Change nothing, and show what is left. On a private network, --key is either account's.
        #[arg(long, conflicts_with_all = ["period", "resets_at", "by", "order", "save", "reference"])]
        show: bool,
        /// Who signs, and pays the fee: the account's controller [default: the account itself]
        #[arg(long, value_name = "ACCOUNT")]
        by: Option<AccountId>,
        #[command(flatten)]
        common: Common,
    },
    /// As a mandate's payee, take money from its payer. The payee signs, and pays the fee.
    #[command(after_help = HELP)]
    Draw {
        /// The account that gave the mandate.
        #[arg(long, value_name = "ACCOUNT")]
        from: AccountId,
        /// The payee, which signs.
        #[arg(long, value_name = "ACCOUNT")]
        to: AccountId,
        /// How much to take, in minor units.
        #[arg(long, required_unless_present = "legs", conflicts_with = "legs")]
        amount: Option<Amount>,
        /// In place of that: one of up to 8 payments that the draw is split into.
        #[arg(long = "leg", value_name = "ACCOUNT:AMOUNT", value_parser = leg)]
        legs: Vec<Leg>,
        /// Only hold the amount for so long, such as 2h, and show the name that `capture` takes.
        #[arg(long = "for", value_name = "DURATION", value_parser = hold_milliseconds, conflicts_with = "legs")]
        lasts_ms: Option<u32>,
        #[command(flatten)]
        common: Common,
    },
}

#[derive(Args)]
pub struct Control {
    /// The account to change.
    #[arg(long)]
    account: AccountId,
    /// Who signs, and pays the fee: the account's controller [default: the account itself]
    #[arg(long, value_name = "ACCOUNT")]
    by: Option<AccountId>,
    #[command(flatten)]
    common: Common,
}

#[derive(Args)]
pub struct Common {
    #[command(flatten)]
    reference: ReferenceOption,
    #[command(flatten)]
    options: Options,
}

#[derive(Args)]
pub struct ReferenceOption {
    /// Your own note of up to 32 bytes. Statements show it, and so does the ledger, for ever.
    #[arg(long, value_name = "TEXT", value_parser = |text: &str| Reference::new(text))]
    reference: Option<Reference>,
}

pub async fn run(command: Command, output: Output) -> Result<()> {
    let (to, amount, options) = match command {
        Command::Hold { from, to, amount, lasts_ms, common } => {
            common.terms(from, Action::Hold { to, lasts_ms }, amount)
        }
        Command::Capture { hold, amount, legs, common } => {
            let (legs, total) = total(legs, &common.options)?;
            common.terms(hold.payee, hold.capture_for(legs), amount.unwrap_or(total))
        }
        Command::Freeze(control) => control.terms(|account| Action::Freeze { account }),
        Command::Unfreeze(control) => control.terms(|account| Action::Unfreeze { account }),
        Command::ReplaceKey { owner, control } => {
            control.terms(|account| Action::ReplaceKey { account, owner })
        }
        Command::SetController { controller, control } => {
            control.terms(|account| Action::SetController { account, controller })
        }
        Command::Collect { tap, options } => {
            let signed: SignedTap = read_json(&tap)?;
            (signed.present(), signed.tap.amount, options.signed_by(signed.tap.to))
        }
        Command::Mandate { from, to, show: true, common, .. } => {
            return output.print(&mandates::show(from, to, &common.options).await?);
        }
        Command::Mandate { from: account, to, limit, by, common, .. } => {
            let mandate = limit.for_payee(to).unwrap_or(Mandate::revocation(to));
            Control { account, by, common }.terms(|account| Action::Mandate { account, mandate })
        }
        Command::Draw { from: payer, to, amount, legs, lasts_ms, common } => {
            let ((legs, total), lasts_ms) = (total(legs, &common.options)?, lasts_ms.unwrap_or(0));
            common.terms(to, Action::Draw { payer, legs, lasts_ms }, amount.unwrap_or(total))
        }
        Command::Cancel(options) => return output.print_done(&cancel::run(options).await?),
        Command::Tap(options) => return output.print_done(&tap::sign(options).await?),
    };
    pay::pay(to, amount, options, output).await
}

impl Control {
    fn terms(self, action: impl FnOnce(AccountId) -> Action) -> (Payee, Amount, Options) {
        self.common.terms(self.by.unwrap_or(self.account), action(self.account), Amount::ZERO)
    }
}

impl Common {
    fn terms(
        self,
        from: AccountId,
        to: impl Into<Payee>,
        amount: Amount,
    ) -> (Payee, Amount, Options) {
        (self.reference.on(to), amount, self.options.signed_by(from))
    }
}

impl ReferenceOption {
    pub fn on(self, to: impl Into<Payee>) -> Payee {
        to.into().with_reference(self.get())
    }

    pub fn get(self) -> Reference {
        self.reference.unwrap_or_default()
    }
}

pub fn leg(text: &str) -> Result<Leg> {
    let (to, amount) = text.split_once(':').context("write it as ACCOUNT:AMOUNT")?;
    Ok(Leg { to: to.parse()?, amount: amount.parse()? })
}

pub fn total(legs: Vec<Leg>, options: &Options) -> Result<(Legs, Amount)> {
    // The order may have been paid on other terms, and exit code 3 would deny that.
    let exit = if options.cancel { Exit::Usage } else { Exit::Refused };
    let legs = Legs::new(legs).context(exit)?;
    Ok((legs, legs.total().ok_or(Code::Overflow).context(exit)?))
}

fn hold_milliseconds(text: &str) -> Result<u32> {
    let milliseconds = humantime::parse_duration(text)?.as_millis();
    ensure!(milliseconds > 0, "a hold lasts a millisecond at least");
    milliseconds.try_into().ok().context("a hold lasts 49 days at most")
}
