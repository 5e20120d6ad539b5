//! The manual's commands, run as they are written.

mod operating;
pub mod page;
pub mod real_network;
mod using;

use std::{fs, path::Path};

use tempfile::tempdir;

use self::page::{Page, REPOSITORY, Shell, commands_in};

const TESTS: &str = concat!(
    include_str!("mod.rs"),
    include_str!("operating.rs"),
    include_str!("real_network.rs"),
    include_str!("using.rs"),
);

/// One command of a page that another test follows.
fn command_of(page: &str, start: &str) -> String {
    let text = fs::read_to_string(Path::new(REPOSITORY).join(page)).unwrap();
    commands_in(&text).into_iter().find(|command| command.starts_with(start)).unwrap()
}

fn pages_in(folder: &str) -> Vec<String> {
    let mut pages = Vec::new();
    for entry in fs::read_dir(Path::new(REPOSITORY).join(folder)).unwrap().map(Result::unwrap) {
        let path = format!("{folder}/{}", entry.file_name().to_str().unwrap());
        if entry.path().is_dir() {
            pages.extend(pages_in(&path));
        } else if path.ends_with(".md") {
            pages.push(path);
        }
    }
    pages
}

#[test]
fn every_page_that_has_commands_is_followed_by_a_test() {
    for page in pages_in("docs") {
        let text = fs::read_to_string(Path::new(REPOSITORY).join(&page)).unwrap();
        let is_followed = TESTS.contains(&format!("Page::open({page:?})"));
        assert!(
            is_followed || commands_in(&text).is_empty(),
            "no test runs the commands of {page}"
        );
    }
}

#[test]
fn the_commands_of_the_rig_work_at_a_small_size() {
    let root = tempdir().unwrap();
    let mut shell = Shell::new(root.path());
    shell.fill_in("--seeds 0..3", "--seeds 0..0");
    shell.fill_in("--rate 90000 --seconds 60", "--rate 100 --seconds 2 --accounts 20000");
    Page::open("docs/design/testing.md").finish(&shell);
    Page::open("docs/performance.md").finish(&shell);
}
