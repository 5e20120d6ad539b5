//! A node as a real process: its settings, sockets, threads, logs and signals.

mod access;
mod address;
mod begin;
pub mod checkup;
mod config;
mod dials;
pub mod durations;
mod greeting;
mod handshakes;
mod introductions;
mod last_addresses;
pub mod limits;
mod log_queue;
mod logs;
mod metrics;
mod monitoring;
pub mod notes;
mod own_folders;
mod peer_list;
pub mod progress;
mod refusals;
mod reloads;
mod retention;
pub mod revoked;
mod silences;
mod sockets;
mod transport;

use std::{
    num::NonZeroUsize,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Instant, SystemTime},
};

pub use access::{Access, Origin};
pub use address::{Address, listen_address};
use anyhow::{Context, Result, anyhow};
use axum::{Extension, Router};
pub use begin::{BeginOutcome, KeyHistory, consent_to_begin};
use commonware_runtime::{Runner, Spawner, Supervisor, tokio as runtime};
pub use config::{Api, Config, Follower, History, Peer, TlsFiles};
pub use logs::exit_with_failure;
use progress::Progress;
use prometheus_client::metrics::counter::Counter;
pub use retention::Retention;
use tokio::task::JoinSet;
use tollway_core::{access::Privacy, history::SEGMENT_HEIGHTS};
use tollway_datadir::{
    EPOCHS_FILE, Folder, add_saved_epochs, backup, data_folder, secret_file, share_folder,
};
pub use tollway_gateway::http::{ForwardingHeader, Proxies};
use tollway_gateway::{Gateway, http, statements::Statements};
use tollway_host::{
    Host, Pools, Watch, Workers, closed,
    os::{self, StopSignals},
};
use tollway_node::{Node, SavedEpochs, Setup, reclocked::Reclocked};
use tollway_p2p::Link;
use tollway_protocol::{Height, ValidatorSecret};

use self::{
    own_folders::OwnFolders,
    reloads::{Load, Reloads},
};

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The node's folder, with its node.toml.
    #[arg(long)]
    pub dir: PathBuf,
    /// How many cores to use, in place of what node.toml says.
    #[arg(long)]
    pub threads: Option<NonZeroUsize>,
    /// Stop when standard input closes, so as not to outlive the program that started this one.
    //
    // It leaves no orphan when the parent is killed. It is off because a service has no standard input, and
    // would stop at once. Give it when a program starts nodes, as `devnet` does. Not measured, and no journal
    // entry concerns it.
    #[arg(long)]
    pub until_stdin_closes: bool,
    /// Keep statements even on a validator.
    //
    // It lets a network with no follower serve them. It is off because their writes compete with votes. Give
    // it on a test network, as `devnet` does. See `journal/statements-and-feed.md`.
    #[arg(long, hide = true)]
    pub statements: bool,
    /// That the program was built from.
    #[arg(skip)]
    pub commit: Option<&'static str>,
}

/// Runs a node until it is told to stop, or cannot go on. After an error the caller has a moment to report
/// it, and then the process ends.
///
/// All that passes between the node and its peers goes through what `wrap_link` returns, and all
/// between it and its clients through what `wrap_router` returns. `wrap_link` may also change the setup.
pub fn run(
    options: &Options,
    wrap_link: impl FnOnce(Link, &Host, &mut Setup) -> Link,
    wrap_router: impl FnOnce(Router, &Node) -> Router,
) -> Result<()> {
    let dropped_lines = logs::start()?;
    logs::exit_on_panic();
    logs::exit_on_unreadable_mapping();
    let result = run_until_stopped(options, dropped_lines, wrap_link, wrap_router);
    let result = result.inspect_err(logs::failure);
    logs::finish();
    result.inspect_err(|_| logs::exit_soon_with_failure())
}

fn run_until_stopped(
    options: &Options,
    dropped_lines: Counter,
    wrap_link: impl FnOnce(Link, &Host, &mut Setup) -> Link,
    wrap_router: impl FnOnce(Router, &Node) -> Router,
) -> Result<()> {
    os::allow_open_files();
    closed::close_new_files();
    own_folders::warn_if_root_among_a_users_files(&options.dir);
    let mut reloads = Reloads::new()?;
    let dir = &options.dir;
    let config = Config::read(dir)?;
    let mut setup = load(dir, &config)?;
    let config = config.with_safe_api();
    let tls =
        config.api.tls.as_ref().map(|files| load_tls(dir, files, &mut reloads)).transpose()?;
    let latest_config = load_peers(dir, &config, &setup, &mut reloads)?;
    let checkpoint = setup.spec.at_genesis();
    add_saved_epochs(&dir.join(&config.network).join(EPOCHS_FILE), &checkpoint)?;
    let data = dir.join("data");
    let lock = os::lock_folder(&data)?;
    let identity = setup.secret.identity.public();
    data_folder::ensure_not_anothers(&data, identity)?;
    notes::write_starting(dir);
    // Under the lock, which is how `credential revoke` knows whether to wait for this node.
    let policies = access::Policies::load(dir, &config, &setup, &mut reloads)?;
    let failing_reloads = reloads.start()?;
    if config.privacy() == Privacy::Private {
        own_folders::close(dir, &config);
    }
    backup::NodeFiles::of(dir)
        .install(&config.network, |volume| os::room_wanted_bytes(volume) > 0)?;
    let beginning = begin::Beginning::prepare(&data, &config)?;
    setup.may_begin = beginning.needs_nothing();
    // Read under the lock, since a process that is still stopping may write it.
    let (progress, last_vote) = (Progress::of(dir, &setup.spec, identity), setup.last_vote.clone());
    progress.ensure_in_reach()?;
    last_vote.set(progress.last_vote());
    let folders = OwnFolders::new(&data, &lock, &progress)?;
    if setup.spec.epoch_at(Height::GENESIS).index_of(&identity).is_some() {
        setup.shares = Some(share_folder::open(dir, folders.shares.clone())?);
    } else {
        setup.shares = Some(share_folder::open_when_needed(dir, folders.shares.clone()));
    }
    let api = os::bind(config.api.listen, "api.listen")?;
    let peers = os::bind(config.listen, "listen")?;
    let monitoring = monitoring::bind(&config)?;
    notes::write_status_url(dir, &config, monitoring.as_ref().and_then(|it| it.local_addr().ok()));
    let commit = options.commit.unwrap_or("unknown");

    let threads = options.threads.or(config.threads).map(NonZeroUsize::get);
    let threads = threads.unwrap_or_else(|| config.default_threads(identity));
    if threads <= limits::SMALL_NODE_THREADS {
        os::disable_huge_pages();
    }
    let workers = Workers::Pools(Arc::new(Pools::start(threads)?));
    let runtime = runtime::Config::new()
        .with_storage_directory(&data)
        .with_worker_threads(threads.clamp(2, limits::SOCKET_THREADS_MAX))
        .with_max_blocking_threads(limits::DISK_THREADS_MAX);
    let clients = clients_runtime(threads)?;
    let resources =
        http::Resources { open_files: os::open_files_max(), memory_bytes: os::memory_bytes_max() };
    let result = runtime::Runner::new(runtime).start(async |context| {
        let (wall, start) = (SystemTime::now(), Instant::now());
        let context = Reclocked::new(context, move || wall + start.elapsed()).in_folder(folders.data.clone());
        let mut signals = StopSignals::listen()?;
        let host = Host::with_wall_clock(context.child("host"), workers, SystemTime::now);
        host.read_steal_from(tollway_host::steal::of_this_machine());
        host.data_folder().set(Some(data.clone()));
        host.metric("log_lines_dropped", "Lines that standard error did not take", dropped_lines);
        host.metric("reloads_failing", "Settings whose changed files cannot be used", failing_reloads);
        host.collect(metrics::TlsMetrics(tls.clone()));
        host.collect(metrics::ProcessMetrics { dir: dir.clone(), started: start, commit });
        let serve = async {
            setup.epochs = SavedEpochs::load(context.child("epochs"), &host, &setup.spec, Some(&checkpoint), setup.choice).await;
            if setup.spec.newest_epoch().index_of(&identity).is_some() {
                own_folders::ensure_fit_for_validator(dir, &progress)?;
                progress.ensure_writable()?;
            }
            policies.follow_epochs(&host);
            let last_addresses = last_addresses::LastAddresses::keep_in(&data, &host);
            let refusals = refusals::Refusals::default();
            let sockets = sockets::Sockets::new(peers, last_addresses, refusals.dials.clone())?;
            let transport = context.child("transport").with_sockets(sockets);
            let link = transport::connect(transport, &host, latest_config, &setup, refusals.clone())?;
            let link = wrap_link(link, &host, &mut setup);
            Retention::log(setup.retention);
            let network = setup.spec.id();
            let node = tollway_node::start(context.child("node"), host.clone(), link, setup).await;
            host.spawn("progress", progress.clone().keep(node.clone(), last_vote.clone()));
            // Only now have the block log and the vote journal been found to be this node's.
            data_folder::claim(&data, identity)?;
            folders.watch(dir, &node)?;
            let voter = node.clone();
            host.spawn("lost_votes", async move {
                voter.seat.until(|seat| seat.validator.is_some()).await;
                progress::report_loss(voter).await;
            });
            if node.validator().is_some() {
                host.spawn("begin", beginning.run(node.clone(), refusals.clone()));
            }
            host.spawn("forecast_disks", metrics::forecast_disks(node.clone(), dir.clone()));
            host.spawn("watch_links", metrics::watch_links(node.clone()));
            host.spawn("scrub_blocks", node.store.clone().scrub());
            host.collect(metrics::NetworkMetrics(node.clone(), refusals));
            let keeps_statements = config.history.statements || options.statements;
            let statements = keeps_statements.then(|| data.join("statements"));
            let gateway = Gateway::start_with(node.clone(), config.privacy());
            let server = http::Server::new(gateway.clone(), resources);
            let server = server.with_tls(tls).with_proxies(config.api.proxies.clone());
            let browser_origins = config.access.browser_origins.iter().map(Origin::to_string);
            let server = server.with_policy(policies.latest.clone()).with_browser_origins(browser_origins.collect());
            let router = with_statements(server.router(), gateway.clone(), statements, &config.history);
            let router = wrap_router(router, &node);
            let connections = resources.connections();
            tracing::info!(version = tollway_node::VERSION, commit, %network, %identity, api = %config.api.listen, threads, connections, "started");
            let mut serving = JoinSet::new();
            serving.spawn_on(server.serve(router, api), clients.handle());
            if let Some(listener) = monitoring {
                serving.spawn_on(monitoring::serve(gateway, listener), clients.handle());
            }
            serving.join_next().await.transpose()?.transpose()?;
            Err(anyhow!("the API's listener closed"))
        };
        let mut serve = std::pin::pin!(serve);
        let result = tokio::select! {
            reason = folders.data.failure() => Err(anyhow!(reason)),
            reason = host.failure() => Err(anyhow!(reason)),
            result = &mut serve => result,
            () = signals.received() => Ok(()),
            () = os::stdin_closed(), if options.until_stdin_closes => Ok(()),
        };
        // Now, since stopping can hang on the disk that has failed.
        match &result {
            Ok(()) => tracing::info!("stopping"),
            Err(reason) => logs::failure(reason),
        }
        // What was promised is on disk already, so a task that is slow to stop loses nothing.
        drop(context.child("stop").stop(0, Some(limits::SHUTDOWN_TIMEOUT)).await);
        result
    });
    clients.shutdown_background();
    result.and_then(|()| progress.finish(last_vote.get()))
}

/// `running`, with the latest `validators` and `followers`.
fn load_peers(
    dir: &Path,
    running: &Config,
    setup: &Setup,
    reloads: &mut Reloads,
) -> Result<Watch<Arc<Config>>> {
    let (spec, me) = (setup.spec.clone(), setup.secret.identity.public());
    let (dir, running) = (dir.to_owned(), running.clone());
    reloads.load("followers", vec![Config::path(&dir)], move |_| {
        let config = running.with_latest_peers(&dir)?;
        config.check(&spec, me)?;
        if let Err(mistake) = Config::read(&dir).and_then(|whole| whole.check(&spec, me)) {
            tracing::error!("this node would not start again: {mistake:#}");
        }
        Ok(config.into())
    })
}

fn load_tls(dir: &Path, files: &TlsFiles, reloads: &mut Reloads) -> Result<Watch<http::Tls>> {
    let (certificate, key) = (dir.join(&files.certificate), dir.join(&files.key));
    reloads.load("api.tls", vec![certificate.clone(), key.clone()], move |load| match load {
        Load::First => http::Tls::load(&certificate, &key),
        Load::Again => http::Tls::load_renewed(&certificate, &key),
    })
}

/// Clients have threads of their own, or each vote would wait behind all of their requests.
///
/// They have no more priority than execution. Otherwise on full cores the requests of a backlog would slow
/// execution, the budget would fall, and the backlog would never clear.
fn clients_runtime(threads: usize) -> std::io::Result<tokio::runtime::Runtime> {
    let threads = threads.div_ceil(limits::CLIENT_CORES_ONE_IN).min(limits::SOCKET_THREADS_MAX);
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(threads)
        .max_blocking_threads(limits::DISK_THREADS_MAX)
        .thread_keep_alive(std::time::Duration::MAX)
        .thread_name("clients")
        .on_thread_start(tollway_host::pools::giving_way(limits::BACKGROUND_NICENESS))
        .enable_all()
        .build()?;
    // Tokio panics if it can start no thread for a read of the disk, unless it has one already.
    runtime.spawn_blocking(|| ());
    Ok(runtime)
}

/// Adds statements to the API, if there is a folder to keep them in.
fn with_statements(
    router: Router,
    gateway: Gateway,
    statements: Option<PathBuf>,
    history: &History,
) -> Router {
    // Their database panics without a working directory. No relative path can work then in any case.
    if std::env::current_dir().is_err() {
        drop(std::env::set_current_dir("/"));
    }
    let listed = history.statement_accounts.clone();
    match statements {
        Some(folder) => router.layer(Extension(Statements::start(gateway, folder, listed))),
        None => router,
    }
}

/// Reads what the configuration names, and checks it all against genesis.
fn load(dir: &Path, config: &Config) -> Result<Setup> {
    let folder = Folder::new(dir.join(&config.network));
    let spec = Arc::new(folder.spec()?);
    let secret = ValidatorSecret::from_seed(secret_file::read(&dir.join(&config.key))?);
    let mistake = || format!("a mistake in {}", Config::path(dir).display());
    config.check(&spec, secret.identity.public()).with_context(mistake)?;
    let data = dir.join("data");
    let History { retention, first_height, snapshot_interval, .. } = config.history;
    // Only a node without a snapshot needs them, and that one can do with a peer's.
    let or_nothing = |error: anyhow::Error| {
        tracing::warn!("{error:#}. Until then this node can start only from a snapshot");
        Default::default()
    };
    let genesis_balances = folder.account_balances(spec.genesis()).unwrap_or_else(or_nothing);
    let genesis_profiles = folder.account_profiles(spec.genesis()).unwrap_or_else(or_nothing);
    Ok(Setup {
        epochs: SavedEpochs::default(),
        secret,
        genesis_keys: folder.account_keys(spec.genesis())?,
        genesis_balances,
        genesis_profiles,
        retention: retention.period(),
        shares: None,
        segment_heights: SEGMENT_HEIGHTS,
        first_height,
        room_wanted_bytes: Box::new(move || os::room_wanted_bytes(&data)),
        snapshot_interval: (snapshot_interval.as_millis() as u64)
            .div_ceil(spec.epoch_at(Height::GENESIS).rules().block_interval_ms),
        may_begin: false,
        last_vote: Watch::default(),
        choice: config.choice,
        spec,
    })
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::sync::mpsc;

    use tollway_host::{Priority, pools::Pools};

    use super::*;

    fn niceness() -> i32 {
        rustix::process::getpriority_process(None).unwrap()
    }

    #[test]
    fn serving_clients_goes_no_further_ahead_on_the_cores_than_execution_does() {
        let (pools, (send, executing)) = (Pools::start(1).unwrap(), mpsc::channel());
        pools.run(Priority::Background, move || send.send(niceness()).unwrap());
        let clients = clients_runtime(1).unwrap();
        let serve = async { [niceness(), tokio::task::spawn_blocking(niceness).await.unwrap()] };
        let serving = clients.block_on(clients.spawn(serve)).unwrap();
        assert_eq!(serving, [executing.recv().unwrap(); 2]);
    }
}
