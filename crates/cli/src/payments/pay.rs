//! Paying exactly once: sign, save, send, and save the certificate.

use std::{
    fmt,
    io::IsTerminal,
    path::{Path, PathBuf},
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result, anyhow, ensure};
use clap::Args;
use serde::Serialize;
use tokio::sync::OnceCell;
use tollway_client::{Client, Holder, Key, Node, Outcome, Payment, Sought, Unpaid};
use tollway_datadir::read_json;
use tollway_host::durable;
use tollway_protocol::{
    AccountId, Action, Amount, Certificate, ChainSpec, Code, Height, Order, Payee, Position,
    PublicKey, SignedTransfer, Timestamp, Transfer, TransferId, Version, api,
};

use super::{
    control,
    declines::telling_of_decline,
    describe::{Described, describe},
    mandates::{as_reader, what_is_left},
    order,
    record::{self, Record},
    resume::ResumeCode,
    state_folders,
    unfinished::{Claim, Turn},
    used_names,
};
use crate::{
    connection::Connection,
    dated::Dated,
    exit::Exit,
    key_options::{self, KeyOptions},
    output::{Output, note},
    setup::accounts::Accounts,
    state_proof::{ACCOUNTS_FILE, Proof, absence},
};

pub const HELP: &str = "\
With --order and --placed-at, the command pays at most once, however often and wherever it is
run, and each run shows that one payment. It exits with 6 if the order was paid on other terms.

Without an order, the signed transfer is saved before it is sent. If the command is interrupted,
or ends with exit code 4, run it again with --save naming that file: it can never pay twice. Once
there is a file, only exit code 3 says that its payment was not made. Give each payment a name of
its own: once the file is moved, the same command sends nothing and exits with 4.

With neither, the same command finishes a payment that it left unfinished, and makes no other.
While another run is at that payment, it sends nothing and exits with 4. A run that has printed
its outcome has finished, even if it is then killed. On another machine, add the --resume that the
run printed before it sent anything. A script should pay by order.";

const REPLACED_KEY: &str = ". If the key has been replaced on a private network, add --key with the present one, or a \
    --credential that names the account";

const DAMAGED: &str = "the file may be damaged, so it may have been paid";

/// Short, because a payment that is refused for want of funds has no certain outcome before then.
const LIFETIME: Duration = Duration::from_secs(15);

/// Where blocks are slow it is this many of them, since gateways refuse what is about to expire.
const LIFETIME_INTERVALS: u64 = 30;

/// A block may be dated a little ahead, so a clock is called slow only by more than this.
const CLOCK_SLOW_MIN: Duration = Duration::from_secs(2);

/// How long a payment takes before the user is told what is going on.
const QUIET_TIME: Duration = Duration::from_secs(3);

/// How long to spend finding out why no outcome came.
/// It outlasts the client's time to look up a name and connect, so that a hang in either is named.
const DIAGNOSIS_TIME: Duration = Duration::from_secs(4);

#[derive(Args)]
#[group(skip)]
#[command(mut_arg("key", key_options::signs))]
pub struct Options {
    /// Each command has its own way to name the account that signs.
    #[arg(skip)]
    from: AccountId,
    #[command(flatten)]
    pub(super) key: KeyOptions,
    /// Its file may be a pipe, so it is read once.
    #[arg(skip)]
    found_key: OnceCell<Key>,
    /// Your own name for this payment. With the payer and --placed-at, it says which order this is.
    #[arg(long, value_name = "ID", requires = "placed_at")]
    order: Option<String>,
    /// When the order was placed, in milliseconds since 1970. Give the same time in every run: another
    /// time is another order.
    #[arg(long, value_name = "UNIX_MS", requires = "order")]
    placed_at: Option<Timestamp>,
    /// For a gate: stop waiting for the order after so long, such as 300ms, or with exit code 8 as soon as two
    /// nodes decline it. It may yet be paid, so finish it later.
    #[arg(long, value_name = "DURATION", requires = "order", conflicts_with = "in_export")]
    pub(super) deadline: Option<humantime::Duration>,
    /// Cancel the order if it is declined, for a final no. The signer pays the fee.
    #[arg(long, requires = "order", conflicts_with = "in_export")]
    pub(super) or_cancel: bool,
    /// For a network that has ended: pay nothing, and ask whether the order is in the export from which
    /// the new genesis was made, given that export's proof.json.
    #[arg(long, value_name = "PROOF", requires = "order")]
    pub(super) in_export: Option<PathBuf>,
    /// Where to keep the payment and its certificate. If the file exists, the payment in it is
    /// finished and no other is made [default: payments/ID.json, in the network's folder if any]
    #[arg(long, value_name = "FILE")]
    pub(super) save: Option<PathBuf>,
    /// Finish the payment of an interrupted run that printed this code, and make no other. It needs none of
    /// that run's files.
    #[arg(long, value_name = "CODE", conflicts_with_all = ["order", "save"])]
    resume: Option<ResumeCode>,
    #[command(flatten)]
    pub(super) connection: Connection,
}

impl Options {
    pub fn signed_by(self, from: AccountId) -> Self {
        Self { from, ..self }
    }

    pub async fn key(&self, client: &Client) -> Result<Key> {
        let find = || self.key.of(self.from, client, &self.connection);
        self.found_key.get_or_try_init(find).await.cloned()
    }

    /// Learns the fees, and returns `to` with the signer's key in it if the account needs that.
    async fn learn(
        &self,
        client: &Client,
        to: Payee,
        key: &Key,
        timeout: Duration,
    ) -> Result<Payee, tollway_client::Error> {
        // A test network's seed gives only first keys.
        if !self.key.is_given() {
            return client.learn_epochs(timeout).await.map(|()| to);
        }
        Ok(to.with_key(client.key_to_name(self.from, key, timeout).await?))
    }

    /// `None` if the network does not answer soon. The payment is then saved as provisional.
    async fn learn_soon(&self, client: &Client, to: Payee) -> Result<Option<Payee>> {
        let key = self.key(client).await?;
        Ok(self.learn(client, to, &key, *self.connection.timeout / 10).await.ok())
    }

    pub fn default_file(&self, id: TransferId) -> PathBuf {
        let dir = self.connection.trust.dir.as_deref();
        dir.unwrap_or(Path::new("")).join(format!("payments/{id}.json"))
    }
}

/// Outlasts a payment's life, and the longest lifetime after it in which another signer may take its id.
pub const SAVED_PAYMENT_TIMEOUT: &str = "2m";

#[derive(Args)]
#[command(mut_arg("timeout", |timeout| timeout.default_value(SAVED_PAYMENT_TIMEOUT)))]
pub struct ResolveOptions {
    /// A file that `pay` or `open` saved.
    file: PathBuf,
    /// For a network that has ended: ask whether it is in the export from which the new genesis was
    /// made, given that export's proof.json. One of the old network's nodes is enough.
    #[arg(long, value_name = "PROOF")]
    in_export: Option<PathBuf>,
    #[command(flatten)]
    key: KeyOptions,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Serialize)]
pub struct Paid {
    #[serde(flatten)]
    pub transfer: api::Transfer,
    pub position: Position,
    #[serde(flatten)]
    pub dated: Option<Dated>,
    /// Known only with a network, since the certificate comes before execution.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub opened: Option<AccountId>,
    /// Only an order can be paid with nothing saved.
    pub file: Option<PathBuf>,
    /// Whether an interrupted run of the same command made this payment, and this run made no other.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub resumed: bool,
}

/// Somebody's decision that a payment is not to be made, which an expiry is not.
#[derive(Debug, thiserror::Error)]
#[error("account {by} cancelled it in block {height}")]
struct Cancelled {
    transfer: Transfer,
    by: AccountId,
    height: Height,
}

pub async fn pay(to: Payee, amount: Amount, options: Options, output: Output) -> Result<()> {
    if let (Some(order_id), Some(placed_at)) = (&options.order, options.placed_at) {
        let order = Order::new(order_id, placed_at, options.from, to, amount)?;
        return output.print_done(&Described::from(order::pay(&order, &options).await?));
    }
    let (mut claim, mut turn) = (None, None);
    let outcome = match (&options.save, options.resume) {
        (Some(file), _) => {
            in_doubt_if_saved(file, send(to, amount, file, &options, &mut claim)).await
        }
        (None, Some(code)) => {
            resume(to, amount, code, &options, &mut claim).await.map_err(in_doubt)
        }
        (None, None) => send_unnamed(to, amount, &options, output, &mut claim, &mut turn).await,
    };
    report(outcome, claim, output)
}

pub async fn resolve(options: ResolveOptions, output: Output) -> Result<()> {
    let (file, mut claim) = (options.file.clone(), None);
    let outcome = in_doubt_if_saved(&file, look_up(options, &mut claim)).await;
    report(outcome, claim, output)
}

/// The claim goes last: a run that is killed before it has printed its outcome is unfinished too.
fn report(outcome: Result<Paid>, claim: Option<Claim>, output: Output) -> Result<()> {
    let outcome = outcome.and_then(|paid| output.print_done(&Described::from(paid)));
    let exit = outcome.as_ref().err().map(Exit::of);
    let (Some(claim), None | Some(Exit::Refused | Exit::Duplicate)) = (claim, exit) else {
        return outcome;
    };
    let outcome = outcome.map_err(|error| output.print_error(error));
    claim.release_or_warn();
    outcome
}

/// What a file holds may have been paid, whatever then stops this run. Plain failure would invite
/// paying again.
async fn in_doubt_if_saved(file: &Path, run: impl Future<Output = Result<Paid>>) -> Result<Paid> {
    let may_be_saved = || file.try_exists().unwrap_or(true);
    let was_saved = may_be_saved();
    run.await.map_err(|error| if was_saved || may_be_saved() { in_doubt(error) } else { error })
}

fn in_doubt(error: anyhow::Error) -> anyhow::Error {
    if error.is::<Exit>() { error } else { error.context(Exit::Unknown) }
}

/// Makes the payment, or finishes the one that `file` holds.
async fn send(
    to: Payee,
    amount: Amount,
    file: &Path,
    options: &Options,
    claim: &mut Option<Claim>,
) -> Result<Paid> {
    let mut client = options.connection.client()?;
    let record = if file.try_exists()? {
        Record::read_to_send(file, client.spec())?
    } else {
        // Invalid terms leave nothing behind.
        let terms = draw_up(&client, (to, amount), None, options).await?;
        // Another run that finishes this file from now on removes the draft, which stops this one.
        // One that finished it earlier has marked the name.
        let draft = record::first_draft(file);
        // The id is drawn at random now, by this run or by one that saves the file first.
        client = client.as_sole_signer();
        if draft.is_ok() && used_names::is_marked(&options.connection.trust, file, &terms)? {
            read_used(file, client.spec()).context(Exit::Unknown)?
        } else {
            let learnt = options.learn_soon(&client, to).await?;
            let new = sign(&client, (to, amount), learnt, options).await?;
            new.finish_or_read(draft, file, client.spec())?
        }
    };
    used_names::mark(&options.connection.trust, file, &record)?;
    *claim = Claim::on(&options.connection.trust, client.spec(), &record);
    deliver(&client, (to, amount), file.into(), record, options).await
}

/// An equal run may have saved the file a moment ago.
fn read_used(file: &Path, spec: &ChainSpec) -> Result<Record> {
    ensure!(
        file.try_exists()?,
        "this run sent nothing: {} has held a payment with these terms, and is gone. `resolve` that file \
         where it is now. To make another payment, give --save a new name",
        file.display()
    );
    Record::read_to_send(file, spec)
}

/// Signs the payment that `code` names again, and finishes it.
async fn resume(
    to: Payee,
    amount: Amount,
    code: ResumeCode,
    options: &Options,
    claim: &mut Option<Claim>,
) -> Result<Paid> {
    // Every run that has the code signs the same expiry.
    let client = options.connection.client()?.as_sole_signer();
    let (spec, trust) = (client.spec(), &options.connection.trust);
    // Exit code 3 would call the earlier payment unpaid.
    let new = draw_up(&client, (to, amount), None, options).await;
    let new = new.map_err(|error| anyhow!("{error:#}"))?;
    let transfer = code.transfer(&new)?;
    let file = options.default_file(transfer.id);
    let key = options.key(&client).await?;
    let record = Record::unsigned(spec, transfer, &key).sign(spec, &key).await?.provisional();
    state_folders::keep_owner(trust);
    let record = record.create_or_read(&file, spec)?;
    *claim = Claim::on(trust, spec, &record);
    Ok(Paid { resumed: true, ..deliver(&client, (to, amount), file, record, options).await? })
}

/// Makes the payment, or finishes the one that the same command left unfinished.
async fn send_unnamed(
    to: Payee,
    amount: Amount,
    options: &Options,
    output: Output,
    claim: &mut Option<Claim>,
    turn: &mut Option<Turn>,
) -> Result<Paid> {
    let (client, trust) =
        (options.connection.client()?.as_sole_signer(), &options.connection.trust);
    let terms = draw_up(&client, (to, amount), None, options).await?;
    *turn = Some(Turn::take(trust, client.spec(), &terms)?);
    // During a wait `resolve` could finish the earlier run's payment, and this run would then make another.
    let mut learnt = match Claim::is_left(trust, client.spec(), &terms) {
        true => None,
        false => options.learn_soon(&client, to).await?,
    };
    // It comes round again only after it has removed a claim that another run left.
    loop {
        let new = sign(&client, (to, amount), learnt, options).await.map_err(|error| {
            if Claim::is_left(trust, client.spec(), &terms) { in_doubt(error) } else { error }
        })?;
        let new_id = new.signed().transfer.id;
        let (taken, record) = Claim::take(trust, client.spec(), new)?;
        let (id, claim_file) = (record.signed().transfer.id, taken.path().to_owned());
        let file = options.default_file(id);
        let resumed = id != new_id;
        if resumed {
            note(format_args!(
                "The same payment was left unfinished, as {} shows. This run finishes that one, \
                 and makes no other.",
                claim_file.display()
            ));
        }
        // With `--json` a script may read all of standard error as one error. A claim of 0.3.0's has no seal.
        if !output.json && record.seal().is_some() {
            note(format_args!(
                "If no outcome follows, add this to the same command, on any machine: --resume {}",
                ResumeCode::of(&record)
            ));
        }
        let run = async {
            let record = record.create_or_read(&file, client.spec())?;
            deliver(&client, (to, amount), file, record, options).await
        };
        let outcome = in_doubt_if_saved(&claim_file, run).await;
        if resumed && let Some(reason) = why_sign_anew(&client, &outcome, options).await? {
            note(reason);
            taken.release()?;
            learnt = options.learn_soon(&client, to).await?;
            continue;
        }
        *claim = Some(taken);
        return outcome.map(|paid| Paid { resumed, ..paid });
    }
}

/// `None` if what became of an earlier run's transfer is this run's outcome too.
async fn why_sign_anew(
    client: &Client,
    earlier: &Result<Paid>,
    options: &Options,
) -> Result<Option<String>> {
    match earlier {
        Ok(paid) => {
            let transfer = SignedTransfer::from(paid.transfer).transfer;
            let (key, timeout) = (options.key(client).await?, *options.connection.timeout);
            let done = format!("That was done in block {}", paid.position.height);
            let may_be_undone =
                control::may_be_undone(client, (&transfer, paid.position), key, timeout).await;
            let may_be_undone = may_be_undone
                .context("it was done, and may have been undone since. Run the same command again")
                .context(Exit::Unknown)?;
            Ok(may_be_undone.then(|| format!("{done}, and may not hold today. It is signed anew.")))
        }
        Err(error) if Exit::of(error) == Exit::Refused => {
            // A thief who has the account's key can cancel its freeze, so that is tried again.
            let is_final = error.downcast_ref().is_some_and(|Cancelled { transfer, .. }| {
                !matches!(transfer.action(), Some(Action::Freeze { .. }))
            });
            let reason = format!("That payment was not made, so it is signed anew ({error:#}).");
            Ok(if is_final { None } else { Some(reason) })
        }
        Err(_) => Ok(None),
    }
}

async fn deliver(
    client: &Client,
    (to, amount): (Payee, Amount),
    file: PathBuf,
    mut record: Record,
    options: &Options,
) -> Result<Paid> {
    let saved = record.signed().transfer;
    if (saved.from, saved.to.with_key(None), saved.amount)
        != (options.from, to.with_key(None), amount)
    {
        let another = anyhow!("{} holds another payment", file.display());
        let is_intact = record.is_intact(client.spec());
        return Err(if is_intact {
            another.context(Exit::Failed)
        } else {
            another.context(DAMAGED)
        });
    }
    let (began_at, timeout) = (Instant::now(), *options.connection.timeout);
    if record.is_provisional(client.spec()) {
        record = explaining_delay(confirm(client, &file, record, options), file.display()).await?;
    }
    let (signed, signer) =
        (record.signed(), record.signer().filter(|_| record.is_intact(client.spec())));
    let left = || timeout.saturating_sub(began_at.elapsed());
    let errand = async {
        let outcomes = vec![telling_of_decline(client.deliver_each(vec![signed], left())).await];
        if let [Outcome::Unknown { last_refusal: Some(Code::BadSignature), .. }] = outcomes[..]
            && let Some(named) = name_key(client, signed.transfer, signer, options, left()).await
        {
            return client.deliver(&[named], left()).await;
        }
        outcomes
    };
    finish(&as_reader(client, &signed.transfer, options).await, file, record, timeout, errand).await
}

/// The version of `transfer` that names its key, if that has become the account's since it was signed.
async fn name_key(
    client: &Client,
    transfer: Transfer,
    signer: Option<PublicKey>,
    options: &Options,
    timeout: Duration,
) -> Option<SignedTransfer> {
    let spec = client.spec();
    let key = options.key(client).await.ok().filter(|key| Some(key.public()) == signer)?;
    let to = options.learn(client, transfer.to, &key, timeout).await.ok();
    let to = to.filter(|&to| to != transfer.to)?;
    let transfer = Transfer { to, fee_limit: spec.fee_limit(&to, transfer.amount), ..transfer };
    Some(SignedTransfer { transfer, signature: key.sign(spec, transfer).await.ok()? })
}

/// Gives a provisional payment the fee limit and the form of key that the network asks for. It keeps its id and
/// expiry, so the ledger takes at most one of the two versions, whoever may have sent the first.
async fn confirm(
    client: &Client,
    file: &Path,
    record: Record,
    options: &Options,
) -> Result<Record> {
    let (spec, saved) = (client.spec(), record.signed().transfer);
    let key = options.key(client).await.ok().filter(|key| Some(key.public()) == record.signer());
    let Some(key) = key else { return Ok(record) };
    let to = match options.learn(client, saved.to, &key, *options.connection.timeout).await {
        Ok(to) => to,
        Err(error) => {
            let (why, file) = (why_unknown(client, error.code()).await, file.display());
            let advice = anyhow!("no certificate came{why}. Ask later with `resolve {file}`");
            return Err(advice.context(Exit::Unknown));
        }
    };
    let transfer = Transfer { to, fee_limit: spec.fee_limit(&to, saved.amount), ..saved };
    record.confirm(SignedTransfer { transfer, signature: key.sign(spec, transfer).await? }, file)
}

async fn look_up(options: ResolveOptions, claim: &mut Option<Claim>) -> Result<Paid> {
    let ResolveOptions { file, in_export, key, connection } = options;
    let (client, timeout) = (connection.client_as(&key)?, *connection.timeout);
    let mut record = Record::read(&file, client.spec())?;
    // Its run may have died before it marked the name. A file in an archive must resolve all the same.
    _ = used_names::mark(&connection.trust, &file, &record);
    *claim = Claim::on(&connection.trust, client.spec(), &record);
    let signed = [record.signed()];
    let Some(proof) = in_export else {
        return finish(&client, file, record, timeout, client.resolve(&signed, timeout)).await;
    };
    // A saved certificate settles nothing: it may be of a later block, or of another chain.
    let included = read_json::<Proof>(&proof)?.included(client.spec()).context(Exit::Unproven)?;
    let sought = Sought::HolderOfId(signed[0].transfer);
    let found = client.search_blocks(sought, &included, timeout).await.context(Exit::Unknown)?;
    if found.as_ref().is_none_or(|it| !it.signed.transfer.is_version_of(&signed[0].transfer)) {
        ensure_signed(&record, &proof, client.spec()).context(Exit::Unknown)?;
        if let Some(Payment { signed: holder, position, certificate }) = found {
            let holder = Holder { signed: holder, position, certificate: (*certificate).clone() };
            return Err(displaced(&file, signed[0].transfer, &holder, client.spec()));
        }
    }
    record.certificate = None;
    if let Some(payment) = found {
        record.adopt(client.spec(), payment.signed, &payment.certificate);
    }
    let absent = || absence(&included);
    let position = record.position(client.spec())?.with_context(absent).context(Exit::Refused)?;
    let file = record.update(&file).context(Exit::Unknown)?;
    Ok(Paid {
        dated: record.dated(),
        transfer: record.signed().into(),
        position,
        opened: record.opened(),
        file: Some(file),
        resumed: false,
    })
}

/// A damaged copy is in no block, though the payment itself may be.
fn ensure_signed(record: &Record, proof: &Path, spec: &ChainSpec) -> Result<()> {
    if record.is_intact(spec) {
        return Ok(());
    }
    let signed = record.signed();
    let accounts = Accounts::read(&proof.with_file_name(ACCOUNTS_FILE)).context(DAMAGED)?;
    let key = accounts.key(signed.transfer.from);
    ensure!(
        key.is_some_and(|key| signed.is_signed_by(spec, &key)),
        "{DAMAGED}: its sender did not sign it"
    );
    Ok(())
}

pub fn verify(file: PathBuf, spec: &ChainSpec) -> Result<Paid> {
    let record = Record::read(&file, spec).context(Exit::Unproven)?;
    let position = record.position(spec)?;
    let position =
        position.context("the file has no certificate yet: `resolve` it").context(Exit::Unknown)?;
    Ok(Paid {
        dated: record.dated(),
        transfer: record.signed().into(),
        position,
        opened: None,
        file: Some(file),
        resumed: false,
    })
}

async fn sign(
    client: &Client,
    terms: (Payee, Amount),
    learnt: Option<Payee>,
    options: &Options,
) -> Result<Record> {
    let unsigned = draw_up(client, terms, learnt, options).await?;
    unsigned.sign(client.spec(), &options.key(client).await?).await
}

/// A new payment, not yet signed. `learnt` is `to` in the form that the network asks for, if that is known.
async fn draw_up(
    client: &Client,
    (to, amount): (Payee, Amount),
    learnt: Option<Payee>,
    options: &Options,
) -> Result<Record> {
    let key = options.key(client).await?;
    // A named key is valid whether or not it is the first, so `resolve` and `cancel` can use these bytes.
    let may_name =
        options.key.is_given() && client.spec().begun_epoch().rules().version >= Version::FARES;
    let guessed = if may_name { to.with_key(key.public()) } else { to };
    let unsigned = client.new_transfer(options.from, learnt.unwrap_or(guessed), amount);
    let intervals_ms =
        client.spec().newest_epoch().rules().block_interval_ms.saturating_mul(LIFETIME_INTERVALS);
    let lifetime = LIFETIME.max(Duration::from_millis(intervals_ms));
    let expires_at = unsigned.expires_at.min(Timestamp::from(SystemTime::now()).plus(lifetime));
    unsigned.worst_case_debit(client.spec().newest_epoch().rules()).context(Exit::Refused)?;
    let record = Record::unsigned(client.spec(), Transfer { expires_at, ..unsigned }, &key);
    Ok(if learnt.is_some() { record } else { record.provisional() })
}

/// Runs `errand` unless the record has its certificate already.
async fn finish(
    client: &Client,
    mut file: PathBuf,
    mut record: Record,
    timeout: Duration,
    errand: impl Future<Output = Vec<Outcome>>,
) -> Result<Paid> {
    let signed = record.signed();
    let position = match record.position_with(client, timeout).await? {
        Some(position) => position,
        None => match explaining_delay(errand, file.display()).await.remove(0) {
            Outcome::Certified { position, certificate } => {
                save_certified(client.spec(), (&mut record, &mut file), position, &certificate)?
            }
            Outcome::Duplicate(holder)
                if holder.signed.transfer.is_version_of(&signed.transfer) =>
            {
                let Holder { position, certificate, .. } = &*holder;
                save_certified(client.spec(), (&mut record, &mut file), *position, certificate)?
            }
            Outcome::Duplicate(holder) => {
                return Err(displaced(&file, signed.transfer, &holder, client.spec()));
            }
            Outcome::Refused(code) if record.is_intact(client.spec()) => {
                return Err(unpaid(&file, anyhow!(code)));
            }
            Outcome::Refused(code) => {
                return Err(anyhow!(code).context(DAMAGED).context(Exit::Unknown));
            }
            Outcome::Expired { last_refusal } => {
                let left = what_is_left(client, &signed.transfer, last_refusal).await;
                let why = because(last_refusal) + &left;
                let clock = slow_clock(signed.transfer.expires_at, SystemTime::now().into());
                return Err(unpaid(&file, anyhow!("it expired unpaid{why}{clock}")));
            }
            Outcome::Unknown {
                last_refusal:
                    Some(code @ (Code::BadSignature | Code::WrongKey | Code::UnknownAccount)),
                ..
            } if let Some(signer) = record.signer()
                && let Ok(Some(proved)) = client.prove_unpaid(&signed, &signer, timeout).await =>
            {
                // A node also says `unknown_account` of a named key that the sender never had.
                let is_about_key = (proved, code) == (Unpaid::InNoBlock, Code::UnknownAccount);
                let code = if is_about_key { Code::WrongKey } else { code };
                let why = because(Some(code));
                return Err(unpaid(&file, anyhow!("it expired unpaid{why}")));
            }
            Outcome::Unknown { last_refusal, .. } => {
                let left = what_is_left(client, &signed.transfer, last_refusal).await;
                let why = why_unknown(client, last_refusal).await + &left;
                let file = file.display();
                let wait = wait_for_vacancy(&signed.transfer, client.spec());
                let access = match last_refusal {
                    Some(Code::WrongKey) => REPLACED_KEY,
                    _ => "",
                };
                let advice = anyhow!(
                    "no certificate came{why}. {wait}Ask later with `resolve {file}`{access}"
                );
                return Err(advice.context(Exit::Unknown));
            }
        },
    };
    let signed = record.signed();
    if signed.transfer.opens_account() && record.opened().is_none() {
        let advice = || format!("it is open, but for its number `resolve {}`", file.display());
        let receipt = client.receipt(&signed, timeout).await;
        record.set_opened(receipt.with_context(advice).context(Exit::Unknown)?.opened);
        file = record.update(&file).context(Exit::Unknown)?;
    }
    Ok(Paid {
        dated: record.dated(),
        transfer: signed.into(),
        position,
        opened: record.opened(),
        file: Some(file),
        resumed: false,
    })
}

/// The transfer at `position` is a version of the record's, and another run may have signed it.
fn save_certified(
    spec: &ChainSpec,
    (record, file): (&mut Record, &mut PathBuf),
    position: Position,
    certificate: &Certificate,
) -> Result<Position> {
    record.adopt(spec, *certificate.transfer_at(position).expect("it is verified"), certificate);
    // Plain failure would invite paying again.
    *file = record.update(file).context(Exit::Unknown)?;
    Ok(position)
}

/// Says what has the id of `transfer`. If that is a payment, it saves its certificate beside `file` for
/// `verify`.
fn displaced(file: &Path, transfer: Transfer, holder: &Holder, spec: &ChainSpec) -> anyhow::Error {
    if holder.signed.transfer.cancels(&transfer) {
        let (by, height) = (holder.signed.transfer.signer(), holder.position.height);
        return unpaid(file, Cancelled { transfer, by, height }.into());
    }
    let mut record = Record::new(spec, holder.signed, None);
    record.certify(spec, &holder.certificate);
    let (transfer, position) = (holder.signed.into(), holder.position);
    let Position { height, index } = position;
    let file = file.with_file_name(format!("{}-{height}-{index}.json", holder.signed.transfer.id));
    let dated = record.dated();
    let unsaved = record.create_or_read(&file, spec).err();
    let unsaved = unsaved.map(|error| format!("\nThe certificate is not saved: {error:#}"));
    let paid = Paid { transfer, position, dated, opened: None, file: Some(file), resumed: false };
    anyhow!("do not sign it anew. {paid}{}", unsaved.unwrap_or_default()).context(Exit::Duplicate)
}

/// The file may now be removed. A run that is still saving a transfer of its own would then find the
/// name free, and pay a fare that has been signed anew.
fn unpaid(file: &Path, why: anyhow::Error) -> anyhow::Error {
    match durable::remove_drafts(file) {
        Ok(()) => why.context(Exit::Refused),
        Err(error) => {
            let doubt = format!("another run may still be saving {}: {error}", file.display());
            why.context(doubt).context(Exit::Unknown)
        }
    }
}

/// The last refusal, or else why no node can be reached, such as a certificate that is not trusted.
/// Empty if one may be.
pub async fn why_unknown(client: &Client, last_refusal: Option<Code>) -> String {
    if last_refusal.is_some() {
        return because(last_refusal);
    }
    // A client of its own, since a connection that the other is making would hide the error.
    let urls = client.nodes().iter().map(Node::url);
    let Ok(client) = Client::new(client.spec().clone(), urls) else { return String::new() };
    let asked = client.nodes().iter().map(|node| Box::pin(node.status()));
    match tokio::time::timeout(DIAGNOSIS_TIME, futures::future::select_ok(asked)).await {
        Ok(Err(error)) => format!(" ({:#})", anyhow::Error::new(error)),
        _ => String::new(),
    }
}

pub async fn explaining_delay<T>(errand: impl Future<Output = T>, what: impl fmt::Display) -> T {
    let mut errand = std::pin::pin!(errand);
    if let Ok(outcome) = tokio::time::timeout(QUIET_TIME, &mut errand).await {
        return outcome;
    }
    if std::io::stderr().is_terminal() {
        note(format_args!("Waiting for {what} to be ordered or to expire."));
    }
    errand.await
}

/// Empty unless the transfer has expired, and another signer could still take its id.
fn wait_for_vacancy(transfer: &Transfer, spec: &ChainSpec) -> String {
    let now = Timestamp::from(SystemTime::now());
    let seconds = transfer.expires_at.plus(spec.longest_lifetime()).since(now).as_secs();
    if now <= transfer.expires_at || seconds == 0 {
        return String::new();
    }
    format!("If it is unpaid, that cannot be certain for another {seconds} s. ")
}

/// The chain's time has passed the expiry. If this machine's has not, every payment may expire.
fn slow_clock(expires_at: Timestamp, now: Timestamp) -> &'static str {
    match now.plus(CLOCK_SLOW_MIN) < expires_at {
        true => ", though not by this machine's clock, which is slow",
        false => "",
    }
}

pub fn because(refusal: Option<Code>) -> String {
    refusal.map(|code| format!(" ({}: {code})", code.name())).unwrap_or_default()
}

impl fmt::Display for Paid {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (transfer, id) = (SignedTransfer::from(self.transfer).transfer, self.transfer.id);
        let done = describe(&transfer, self.position, self.opened);
        let Position { height, index } = self.position;
        let file = self.file.as_deref().map_or("not saved".into(), Path::to_string_lossy);
        write!(
            formatter,
            "{done}\n\
             \x20 id           {id}\n\
             \x20 position     block {height}, index {index}\n\
             \x20 certificate  {file} (verified against genesis)"
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_clock_is_blamed_only_if_it_is_well_short_of_an_expiry_that_has_passed() {
        let is_blamed = |now| !slow_clock(Timestamp(15_000), Timestamp(now)).is_empty();
        assert_eq!([0, 12_000, 14_800, 60_000].map(is_blamed), [true, true, false, false]);
    }
}
