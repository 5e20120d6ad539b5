//! Reading the commands of one of the manual's pages, and typing them into a shell.

use std::{
    collections::VecDeque,
    env, fs,
    path::{Path, PathBuf},
    process::Command,
    thread,
};

use tollway_rig::local;

pub const REPOSITORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// Anything else might change this machine, so a test must pass over it by name.
const SAFE_PROGRAMS: [&str; 5] = ["tollway", "tollway-rig", "curl", "printf", "export"];

/// The commands in a page's blocks marked `sh`, with continued lines joined.
pub fn commands_in(text: &str) -> VecDeque<String> {
    let blocks = text.split("```sh\n").skip(1).map(|rest| rest.split("```").next().unwrap());
    let joined = blocks.collect::<String>().replace("\\\n", " ");
    let commands = joined.lines().map(|line| line.split_whitespace().collect::<Vec<_>>().join(" "));
    commands.filter(|command| !command.is_empty()).collect()
}

/// A reader's terminal. Its variables last from one command to the next.
#[derive(Clone)]
pub struct Shell {
    folder: PathBuf,
    placeholders: Vec<(String, String)>,
}

impl Shell {
    pub fn new(folder: &Path) -> Self {
        fs::write(folder.join("variables"), "").unwrap();
        Self { folder: folder.into(), placeholders: Vec::new() }
    }

    pub fn path(&self, file: &str) -> PathBuf {
        self.folder.join(file)
    }

    /// Later commands get `value` wherever the manual has `placeholder`.
    pub fn fill_in(&mut self, placeholder: &str, value: impl ToString) {
        self.placeholders.retain(|(known, _)| known != placeholder);
        self.placeholders.push((placeholder.into(), value.to_string()));
    }

    /// For a program that runs until it is stopped.
    pub fn program(&self, command: &str) -> Command {
        self.bash(&format!("exec {}", self.as_typed(command)))
    }

    /// What the command prints. It must succeed.
    #[track_caller]
    pub fn run(&self, command: &str) -> String {
        self.exit_with(command, 0)
    }

    #[track_caller]
    pub fn exit_with(&self, command: &str, code: i32) -> String {
        let typed = self.as_typed(command);
        let output = self.bash(&format!("{typed}\nexport -p >variables")).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(code), "{typed}: {said}");
        String::from_utf8(output.stdout).unwrap()
    }

    #[track_caller]
    fn as_typed(&self, command: &str) -> String {
        let mut typed = command.to_owned();
        for (placeholder, value) in &self.placeholders {
            typed = typed.replace(placeholder, value);
        }
        let program = typed.split(' ').next().unwrap();
        let is_safe = SAFE_PROGRAMS.contains(&program) || program.contains('=');
        let leaves_the_test = typed.contains(".example") || typed.contains(" /");
        assert!(is_safe && !leaves_the_test, "fill this command in, or pass over it: {typed}");
        typed
    }

    fn bash(&self, script: &str) -> Command {
        let programs = local::tollway().unwrap().parent().unwrap();
        let mut bash = Command::new("bash");
        bash.current_dir(&self.folder).env_clear().env("HOME", &self.folder);
        bash.env("PATH", format!("{}:{}", programs.display(), env::var("PATH").unwrap()));
        bash.args(["-o", "pipefail", "-ec", &format!("source ./variables\nset -a\n{script}")]);
        bash
    }
}

/// A page's commands that have yet to run. A test names only those that need its help, so a command
/// that is added to the page is run too.
pub struct Page {
    commands: VecDeque<String>,
}

impl Page {
    pub fn open(path: &str) -> Self {
        let text = fs::read_to_string(Path::new(REPOSITORY).join(path)).unwrap();
        Self { commands: commands_in(&text) }
    }

    /// Runs every command before the next one that begins with `start`, and hands that one over.
    #[track_caller]
    #[must_use]
    pub fn take(&mut self, shell: &Shell, start: &str) -> String {
        let found = self.commands.iter().position(|command| command.starts_with(start));
        for command in self.commands.drain(..found.expect("the page has no such command left")) {
            shell.run(&command);
        }
        self.commands.pop_front().unwrap()
    }

    /// The same, but runs that command too, and returns what it prints.
    #[track_caller]
    pub fn run(&mut self, shell: &Shell, start: &str) -> String {
        shell.run(&self.take(shell, start))
    }

    /// For a command that this test cannot run. Say why beside the call.
    #[track_caller]
    pub fn pass_over(&mut self, shell: &Shell, start: &str) {
        drop(self.take(shell, start));
    }

    #[track_caller]
    pub fn finish(mut self, shell: &Shell) {
        while let Some(command) = self.commands.pop_front() {
            shell.run(&command);
        }
    }
}

impl Drop for Page {
    fn drop(&mut self) {
        if !thread::panicking() {
            assert!(self.commands.is_empty(), "these were never run: {:?}", self.commands);
        }
    }
}

/// The word that follows `label`, without the punctuation of its sentence.
#[track_caller]
pub fn word_after<'a>(printed: &'a str, label: &str) -> &'a str {
    let Some((_, rest)) = printed.split_once(label) else { panic!("no {label:?} in {printed}") };
    rest.split_whitespace().next().unwrap().trim_end_matches(['.', ',', ':'])
}

/// Writes a secret key, and returns its public key.
pub fn new_key(shell: &Shell, file: &str) -> String {
    word_after(&shell.run(&format!("tollway new-key --out {file}")), "--owner").into()
}
