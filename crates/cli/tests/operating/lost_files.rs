//! Each file of a stopped node is lost, cut and flipped in turn, in an open block and after a handover.

use std::{
    fs,
    path::{Path, PathBuf},
};

use serde_json::Value;
use tempfile::{TempDir, tempdir};
use tollway_datadir::read_json;
use tollway_protocol::{Height, Version};
use tollway_rig::{
    funding::Funding,
    local::{LocalNetwork, Setup},
};

use crate::program::{ACCOUNTS, BALANCE, eventually, fail, shell, succeed, tollway};

const VALIDATOR: usize = 0;
const FOLLOWER: usize = 1;

/// A stopped network, in which `node` has certified a last payment to account 2.
struct Scene {
    root: TempDir,
    network: LocalNetwork,
    node: usize,
    payments: u64,
}

#[derive(Clone, Copy, Debug)]
enum Harm {
    Lose,
    Cut,
    Flip,
}

impl Scene {
    fn new(node: usize, setup: Setup) -> Self {
        let arguments = "--followers=1 --snapshot-interval=1h --retention=1day";
        let init_arguments = arguments.split(' ').map(String::from).collect();
        let (root, setup) =
            (tempdir().unwrap(), Setup { validators: 1, k: 1, init_arguments, ..setup });
        let network = LocalNetwork::init(root.path(), &setup, &Funding::uniform(ACCOUNTS, BALANCE));
        Self { network: network.unwrap(), root, node, payments: 0 }
    }

    /// The payment is in a slice, and the node's `data` is also in `whole`.
    async fn in_an_open_block_after_a_handover(node: usize) -> Self {
        let mut scene = Self::new(node, Setup { block_interval_ms: 1000, ..Setup::default() });
        scene.start().await;
        scene.run("change --dir network --block-transfers-max 300000");
        // The block may be closed before the validator is killed.
        loop {
            assert!(scene.payments < 20, "no payment was left in an open block");
            let height = scene.pay();
            [VALIDATOR, FOLLOWER].into_iter().for_each(|node| scene.network.kill(node));
            let known = scene.export("").unwrap();
            if known["committed_height"] == height.0 && !known["open_slice"].is_null() {
                break;
            }
            scene.start().await;
        }
        shell(scene.root(), &format!("cp -a {} whole", scene.data().display()));
        assert_eq!(scene.has_last_payment(), Some(true));
        scene
    }

    async fn start(&mut self) {
        self.network.start_all().unwrap();
        let is_ready = async || self.network.probe(self.node).get("/v1/ready").await.ok();
        eventually("the node is ready", is_ready).await;
    }

    fn pay(&mut self) -> Height {
        self.payments += 1;
        let (api, now) = (self.network.folder().api(self.node), std::time::UNIX_EPOCH.elapsed());
        let order = format!("--order {} --placed-at {}", self.payments, now.unwrap().as_millis());
        let paid =
            self.run(&format!("pay --dir network --node {api} --from 1 --to 2 --amount 5 {order}"));
        Height(paid["position"]["height"].as_u64().unwrap())
    }

    fn root(&self) -> &Path {
        self.root.path()
    }

    fn data(&self) -> PathBuf {
        self.network.data_path(self.node)
    }

    fn run(&self, arguments: &str) -> Value {
        succeed(self.root(), arguments)
    }

    /// What the command prints of the node, unless it refuses.
    fn attempt(&self, arguments: &str) -> Option<Value> {
        let arguments = format!("{arguments} --json --dir network/node-{}", self.node);
        let output = tollway(self.root(), &arguments).output().unwrap();
        println!("{arguments}: {}", String::from_utf8_lossy(&output.stderr));
        assert!(matches!(output.status.code(), Some(0 | 1)), "{output:?}");
        output.status.success().then(|| serde_json::from_slice(&output.stdout).unwrap())
    }

    fn export(&self, more: &str) -> Option<Value> {
        shell(self.root(), "rm -rf out");
        self.attempt(&format!("export-state --out out {more}"))
    }

    /// By the manual's two exports. `None` if either is refused, or `join` would refuse the second.
    fn has_last_payment(&self) -> Option<bool> {
        self.export(&format!("--through {}", self.export("")?["committed_height"]))?;
        let proof: Value = read_json(&self.root().join("out/proof.json")).unwrap();
        let accounts = fs::read_to_string(self.root().join("out/accounts.csv")).unwrap();
        let has_it = accounts.contains(&format!(",{},2\n", BALANCE + 5 * self.payments));
        (has_it || proof["leaves_out_transfers"] == false).then_some(has_it)
    }

    fn restored_from(&self, place: &str) -> Option<bool> {
        fs::remove_dir_all(self.data()).unwrap();
        self.attempt(&format!("restore {place}"))?;
        self.has_last_payment()
    }

    fn put_back(&self) {
        shell(self.root(), &format!("rm -rf {0}; cp -a whole {0}", self.data().display()));
    }

    /// Calls `check` after each harm to each file, which it names.
    fn harm_each_file(&self, check: impl Fn(&str)) {
        let folders = fs::read_dir(self.data()).unwrap().flatten();
        let files = folders.flat_map(|folder| fs::read_dir(folder.path()).into_iter().flatten());
        for file in Vec::from_iter(files.flatten().map(|it| it.path()).filter(|it| it.is_file())) {
            for harm in [Harm::Lose, Harm::Cut, Harm::Flip] {
                self.put_back();
                harm.befall(&file);
                check(&format!("{harm:?} {}", file.display()));
            }
        }
    }
}

impl Harm {
    /// A cut or a flip comes shortly before the end of what the file holds, where the newest records are.
    fn befall(self, file: &Path) {
        let mut bytes = fs::read(file).unwrap();
        let Some(last) = bytes.iter().rposition(|&byte| byte != 0) else { return };
        let offset = last.saturating_sub(100);
        match self {
            Self::Lose => return fs::remove_file(file).unwrap(),
            Self::Cut => bytes.truncate(offset),
            Self::Flip => bytes[offset] ^= 1,
        }
        fs::write(file, bytes).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_harm_to_one_file_hides_the_open_block_from_an_export() {
    for node in [VALIDATOR, FOLLOWER] {
        let scene = Scene::in_an_open_block_after_a_handover(node).await;
        scene.harm_each_file(|case| assert_ne!(scene.has_last_payment(), Some(false), "{case}"));

        // `epochs.json` has the change, so nothing need be refused.
        scene.put_back();
        fs::remove_dir_all(scene.data().join("epochs")).unwrap();
        assert_eq!(scene.has_last_payment(), Some(true));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn after_harm_to_any_file_a_first_backup_has_the_open_block_or_fails() {
    let scene = Scene::in_an_open_block_after_a_handover(FOLLOWER).await;
    let check = |case: &str| {
        shell(scene.root(), "rm -rf first");
        let has_succeeded = scene.attempt("backup first").is_some();
        let has_it = scene.restored_from("first");
        assert!(has_it == Some(true) || (has_it.is_none() && !has_succeeded), "{case}: {has_it:?}");
    };
    scene.harm_each_file(check);

    scene.put_back();
    let (_, slice) = last_slice(&scene);
    let (file, mut bytes, offset) = find_in_log(&scene, &slice);
    bytes.truncate(offset);
    fs::write(file, bytes).unwrap();
    fail(scene.root(), "backup cut --dir network/node-1", "a certified slice of block");
    scene.restored_from("cut");
    assert_eq!(scene.export("").unwrap()["lacks_later_block"], true, "the restored node forgets");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_keeps_the_open_block_whatever_befalls_the_node() {
    let scene = Scene::in_an_open_block_after_a_handover(FOLLOWER).await;
    scene.attempt("backup earlier").unwrap();
    scene.harm_each_file(|case| {
        shell(scene.root(), "rm -rf again; cp -a earlier again");
        scene.attempt("backup again");
        assert_eq!(scene.restored_from("again"), Some(true), "{case}");
    });

    // As an older copy of `data` would be.
    scene.put_back();
    let (height, slice) = last_slice(&scene);
    let (file, bytes, offset) = find_in_log(&scene, &slice);
    fs::write(file, &bytes[..offset]).unwrap();
    fs::remove_dir_all(scene.data().join("open")).unwrap();
    let refusal = format!("it lacks a certified slice of block {height}");
    fail(scene.root(), "backup earlier --dir network/node-1", &refusal);
    assert_eq!(scene.restored_from("earlier"), Some(true));
}

/// Its height, and the bytes of its header.
fn last_slice(scene: &Scene) -> (Height, Vec<u8>) {
    assert_eq!(scene.has_last_payment(), Some(true));
    let proof: Value = read_json(&scene.root().join("out/proof.json")).unwrap();
    let tollway_protocol::api::Hex::<tollway_protocol::Finality>(block) =
        serde_json::from_value(proof["block"].clone()).unwrap();
    (block.header.height, tollway_protocol::encode(&block.header))
}

/// The first file of the log that has these bytes, its contents, and where they begin. Later files are removed.
fn find_in_log(scene: &Scene, wanted: &[u8]) -> (PathBuf, Vec<u8>, usize) {
    let mut files = log_files(scene).into_iter();
    let found = files.find_map(|file| {
        let bytes = fs::read(&file).unwrap();
        let offset = bytes.windows(wanted.len()).position(|window| window == wanted)?;
        Some((file, bytes, offset))
    });
    files.for_each(|file| fs::remove_file(file).unwrap());
    found.unwrap()
}

fn log_files(scene: &Scene) -> Vec<PathBuf> {
    let entries = fs::read_dir(scene.data().join("blocks")).unwrap().flatten();
    let mut files =
        Vec::from_iter(entries.filter(|it| it.file_name().len() == 24).map(|it| it.path()));
    files.sort();
    files
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_whose_log_and_headers_have_both_lost_their_ends_is_not_taken_for_whole() {
    // Without slices, there is no `data/open` to show it.
    let protocol_version = Some(Version::MANDATES.0);
    let setup = Setup { block_interval_ms: 100, protocol_version, ..Setup::default() };
    let mut scene = Scene::new(FOLLOWER, setup);
    scene.start().await;
    scene.network.wait_for(FOLLOWER, |status| status.ordered_height > Height(3)).await.unwrap();
    scene.network.terminate(FOLLOWER).await.unwrap();
    let headers = scene.data().join("headers/68656164657273");
    let (older, length) = (log_files(&scene), headers.metadata().unwrap().len() as usize);

    scene.network.start(FOLLOWER).unwrap();
    let paid = scene.pay();
    let mark = || u64::from_le_bytes(*fs::read(&headers).unwrap()[4096..].first_chunk().unwrap());
    eventually("the mark has passed the payment", async || (mark() >= paid.0).then_some(())).await;
    scene.network.kill(FOLLOWER);
    let newer = log_files(&scene).into_iter().filter(|file| !older.contains(file));
    newer.for_each(|file| fs::remove_file(file).unwrap());
    fs::write(&headers, &fs::read(&headers).unwrap()[..length]).unwrap();

    assert_eq!(scene.export("").unwrap()["lacks_later_block"], true);
    fail(scene.root(), "backup saved --dir network/node-1", "is damaged or missing");
    assert_eq!(scene.restored_from("saved"), None);
}
