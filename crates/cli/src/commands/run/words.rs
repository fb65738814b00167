//! The versions that a command is given, and how its words name them.

use std::{
    ffi::{OsStr, OsString},
    os::unix::ffi::OsStrExt,
    path::Path,
    str::FromStr,
};

use chainload_client::AnyRef;

/// `LABEL=NAME@DIGEST`. The main version has the empty label.
#[derive(Clone)]
pub struct Labelled {
    pub label: String,
    pub model: AnyRef,
}

impl Labelled {
    pub fn variable(&self) -> String {
        let separator = if self.label.is_empty() { "" } else { "_" };
        format!("CHAINLOAD_MODEL_DIR{separator}{}", self.label.to_uppercase())
    }
}

impl FromStr for Labelled {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let is_plain = |c| matches!(c, 'a'..='z' | '0'..='9' | '_');
        match text.split_once('=') {
            Some((label, model)) if !label.is_empty() && label.chars().all(is_plain) => {
                Ok(Self { label: label.into(), model: model.parse()? })
            }
            _ => anyhow::bail!("use LABEL=NAME@DIGEST, with a label of a-z, 0-9 and _"),
        }
    }
}

/// Puts each directory in place of its `{label}`. `{{}}` is a plain `{}`, and other braces stay as they are.
pub fn substitute(word: &OsStr, directories: &[(&str, &Path)]) -> OsString {
    let (mut result, mut rest) = (OsString::new(), word.as_bytes());
    while let Some(at) = rest.iter().position(|&byte| byte == b'{') {
        let (before, after) = (&rest[..at], &rest[at + 1..]);
        let directories = directories.iter().map(|(label, path)| (format!("{label}}}"), path.as_os_str()));
        let mut choices = directories.chain([("{}}".to_owned(), OsStr::new("{}"))]);
        let chosen =
            choices.find_map(|(pattern, value)| Some((value, after.strip_prefix(pattern.as_bytes())?)));
        let (value, after) = chosen.unwrap_or((OsStr::new("{"), after));
        result.extend([OsStr::from_bytes(before), value]);
        rest = after;
    }
    result.push(OsStr::from_bytes(rest));
    result
}

/// Whether the word is JSON that a directory in place of `{}` would break, as `{"a":{}}` is. A bare `{}` or `[{}]` is meant for one.
pub fn is_json_that_would_break(word: &OsStr) -> bool {
    // It may be a flag's value.
    let value = &word.as_bytes()[word.as_bytes().iter().take_while(|it| !b"{[".contains(it)).count()..];
    let is_json = |text: &[u8]| serde_json::from_slice::<serde_json::Value>(text).is_ok();
    let replaced = substitute(OsStr::from_bytes(value), &[("", Path::new("/"))]);
    value.contains(&b'"') && is_json(value) && !is_json(replaced.as_bytes())
}

#[test]
fn only_known_labels_are_replaced() {
    let directories = [("", Path::new("/{draft}")), ("draft", Path::new("/d"))];
    let word = substitute(OsStr::new(r#"{"model":"{draft}"} {} {{}} {other} {"#), &directories);
    assert_eq!(word, r#"{"model":"/d"} /{draft} {} {other} {"#);
}
