//! What an operator writes.

use tollway_daemon::Config;
use tollway_fuzz::fuzz;
use tollway_host::testing::Samples;

#[test]
fn configuration_files() {
    let samples = Samples::new();
    let identity = samples.spec.genesis().validators[0].identity;
    let valid = format!(
        r#"network = ".."
key = "k"
listen = "127.0.0.1:1"
api.listen = "[::1]:2"
history = {{ retention = "7d", snapshot_interval = "16s" }}
validators = [{{ identity = "{identity}", address = "a.example:3" }}]"#
    );
    fuzz("configuration files", &[valid.into()], |bytes| {
        let config = toml::from_slice::<Config>(bytes);
        config.inspect(|config| _ = config.check(&samples.spec, identity)).is_ok()
    });
}
