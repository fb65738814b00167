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

/// A model's path is a symbolic link, which these tools follow only with this after it. No ending suits every program:
/// engines go by the path's last word, and `rsync` takes another meaning from it.
const ENDINGS: [(&str, &str); 4] = [("cp", "/"), ("du", "/"), ("find", "/"), ("tar", "/.")];

/// Puts each directory in place of its `{label}`, in a word of `program`'s. `{{}}` is a plain `{}`, and other braces stay
/// as they are.
pub fn substitute(program: &OsStr, word: &OsStr, directories: &[(&str, &Path)]) -> OsString {
    let (mut result, mut rest) = (OsString::new(), word.as_bytes());
    while let Some(at) = rest.iter().position(|&byte| byte == b'{') {
        let (before, after) = (&rest[..at], &rest[at + 1..]);
        result.push(OsStr::from_bytes(before));
        let past = |label: &str| after.strip_prefix(label.as_bytes())?.strip_prefix(b"}");
        if let Some((path, after)) = directories.iter().find_map(|it| Some((it.1, past(it.0)?))) {
            let ending = ending(program, result.as_bytes(), after);
            result.extend([path.as_os_str(), ending.as_ref()]);
            rest = after;
        } else {
            result.push(if past("{}").is_some() { "{}" } else { "{" });
            rest = past("{}").unwrap_or(after);
        }
    }
    result.push(OsStr::from_bytes(rest));
    result
}

/// For a directory between these two pieces of a word. Only one that is a whole argument of a tool's has any.
fn ending(program: &OsStr, before: &[u8], after: &[u8]) -> &'static str {
    let name = |it: &[u8]| String::from_utf8_lossy(it).rsplit('/').next().unwrap_or_default().to_owned();
    let tool = match &*name(program.as_bytes()) {
        "sh" | "bash" | "dash" if after.first().is_none_or(|it| b" \t\n;&|)\"'".contains(it)) => {
            let command = before.rsplit(|it| b"\n;&|()`".contains(it)).next().unwrap_or_default();
            name(command.trim_ascii_start().split(u8::is_ascii_whitespace).next().unwrap_or_default())
        }
        tool if before.is_empty() && after.is_empty() => tool.to_owned(),
        _ => return "",
    };
    ENDINGS.iter().find(|it| it.0 == tool).map_or("", |it| it.1)
}

/// Whether the word is JSON that a directory in place of `{}` would break, as `{"a":{}}` is. A bare `{}` or `[{}]` is meant for one.
pub fn is_json_that_would_break(word: &OsStr) -> bool {
    // It may be a flag's value.
    let value = &word.as_bytes()[word.as_bytes().iter().take_while(|it| !b"{[".contains(it)).count()..];
    let is_json = |text: &[u8]| serde_json::from_slice::<serde_json::Value>(text).is_ok();
    let replaced = substitute("".as_ref(), OsStr::from_bytes(value), &[("", Path::new("/"))]);
    value.contains(&b'"') && is_json(value) && !is_json(replaced.as_bytes())
}

#[test]
fn only_known_labels_are_replaced() {
    let directories = [("", Path::new("/{draft}")), ("draft", Path::new("/d"))];
    let word = substitute("".as_ref(), OsStr::new(r#"{"model":"{draft}"} {} {{}} {other} {"#), &directories);
    assert_eq!(word, r#"{"model":"/d"} /{draft} {} {other} {"#);
}

#[test]
fn only_a_tool_that_follows_no_link_gets_an_ending() {
    let spelt =
        |program: &str, word: &str| substitute(program.as_ref(), word.as_ref(), &[("", Path::new("/m"))]);
    assert_eq!([spelt("/bin/cp", "{}"), spelt("tar", "{}"), spelt("cp", "{}/a")], ["/m/", "/m/.", "/m/a"]);
    assert_eq!(
        [spelt("rsync", "{}"), spelt("python", "find {}"), spelt("sh", "{}")],
        ["/m", "find /m", "/m"]
    );
    assert_eq!(
        spelt("sh", "cp -r '{}' {}/a b && serve {}; echo $(find {}) {}\n tar c {}|serve {}"),
        "cp -r '/m/' /m/a b && serve /m; echo $(find /m/) /m\n tar c /m/.|serve /m"
    );
}
