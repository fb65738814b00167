use std::os::unix::fs::{PermissionsExt, lchown, symlink};

use tempfile::TempDir;

use super::*;

const OTHER: u32 = 61_000;

fn folder(path: PathBuf, mode: u32) -> PathBuf {
    fs::create_dir(&path).unwrap();
    fs::set_permissions(&path, fs::Permissions::from_mode(mode)).unwrap();
    path
}

/// False unless this is root.
fn give_away(path: &Path) -> bool {
    let is_root = chainload_abilities::has_root();
    if is_root {
        lchown(path, Some(OTHER), None).unwrap();
    }
    is_root
}

#[test]
fn a_folder_that_others_can_write_is_safe_only_if_it_is_sticky_even_behind_a_link() {
    let top = TempDir::new().unwrap();
    for (mode, is_safe) in [(0o755, true), (0o1777, true), (0o777, false), (0o775, false)] {
        folder(top.path().join(format!("{mode:o}")), mode);
        symlink(format!("./{mode:o}/../{mode:o}"), top.path().join(format!("to-{mode:o}"))).unwrap();
        let made = make_dirs(&top.path().join(format!("to-{mode:o}/a/b")));
        assert_eq!(made.ok(), top.path().join(format!("{mode:o}/a/b")).canonicalize().ok());
        assert_eq!(top.path().join(format!("{mode:o}/a")).exists(), is_safe, "{mode:o}");
    }
    symlink("loop", top.path().join("loop")).unwrap();
    assert!(resolve(&top.path().join("loop")).is_err());
}

#[test]
fn another_user_is_entrusted_with_a_folder_that_it_was_given_but_not_with_one_that_it_took() {
    let top = TempDir::new().unwrap();
    let shared = folder(top.path().join("shared"), 0o1777);
    let (given, taken) = (folder(top.path().join("given"), 0o755), folder(shared.join("taken"), 0o755));
    symlink(&given, shared.join("link")).unwrap();
    if ![&given, &taken, &shared.join("link")].into_iter().all(|path| give_away(path)) {
        return;
    }
    assert!(is_entrusted_to(&given, OTHER) && !is_entrusted_to(&given, OTHER + 1));
    assert!(!is_entrusted_to(&taken, OTHER) && !is_entrusted_to(&shared.join("link"), OTHER));
    assert!(resolve(&given).is_err());
}

#[test]
fn another_user_is_not_entrusted_with_a_place_that_it_has_just_left() {
    let top = TempDir::new().unwrap();
    let place = folder(top.path().join("shared"), 0o1777).join("socket");
    fs::write(&place, "").unwrap();
    assert!(!is_entrusted_to(&place, OTHER));
}

#[test]
fn taking_the_homes_name_only_moves_it() {
    let top = TempDir::new().unwrap();
    let shared = folder(top.path().join("shared"), 0o1777);
    let taken = home_in(&shared).unwrap();
    if give_away(&taken) {
        let home = home_in(&shared).unwrap();
        assert_ne!(home, taken);
        fs::remove_dir(taken).unwrap();
        assert_eq!(home_in(&shared).unwrap(), home);
    }
}
