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
/// What may stand before a command.
const PREFIXES: &str = "! { command do elif else env exec if nice nohup sudo then time timeout until while";

/// Puts each directory in place of its `{label}`, in a word of `program`'s. `{{}}` is a plain `{}`, and other braces stay
/// as they are.
pub fn substitute(program: &[u8], word: &OsStr, directories: &[(&str, &Path)]) -> OsString {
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

/// The name of the program that these words start, behind any prefixes, assignments, flags and durations.
pub fn program_of<'a>(words: impl IntoIterator<Item = &'a [u8]>) -> &'a [u8] {
    let is_no_program = |name: &[u8]| {
        name.first().is_none_or(|it| *it == b'-' || it.is_ascii_digit())
            || PREFIXES.split(' ').any(|it| it.as_bytes() == name)
    };
    let names = words.into_iter().filter(|it| !it.contains(&b'='));
    names.flat_map(|it| it.rsplit(|it| *it == b'/').next()).find(|it| !is_no_program(it)).unwrap_or_default()
}

/// For a directory between these two pieces of a word. Only one that is a whole argument of a tool's has any.
fn ending(program: &[u8], before: &[u8], after: &[u8]) -> &'static str {
    let command = last_command(before);
    let tool = match program {
        b"sh" | b"bash" | b"dash" if after.first().is_none_or(|it| b" \t\n;&|)<>`\"'".contains(it)) => {
            program_of(command.split(u8::is_ascii_whitespace))
        }
        tool if before.is_empty() && after.is_empty() => tool,
        _ => return "",
    };
    ENDINGS.iter().find(|it| it.0.as_bytes() == tool).map_or("", |it| it.1)
}

/// The simple command in which a piece of a script ends, without what is escaped or in parentheses. Quotes are not heeded.
fn last_command(script: &[u8]) -> Vec<u8> {
    let (mut outer, mut command, mut bytes) = (Vec::new(), Vec::new(), script.iter());
    while let Some(&byte) = bytes.next() {
        match byte {
            b'\\' => _ = bytes.next(),
            b'(' => outer.push(std::mem::take(&mut command)),
            b')' => command = outer.pop().unwrap_or_default(),
            b'\n' | b';' | b'&' | b'|' | b'`' => command.clear(),
            _ => command.push(byte),
        }
    }
    command
}

/// Whether the word is JSON that a directory in place of `{}` would break, as `{"a":{}}` is. A bare `{}` or `[{}]` is meant for one.
pub fn is_json_that_would_break(word: &OsStr) -> bool {
    // It may be a flag's value.
    let value = &word.as_bytes()[word.as_bytes().iter().take_while(|it| !b"{[".contains(it)).count()..];
    let is_json = |text: &[u8]| serde_json::from_slice::<serde_json::Value>(text).is_ok();
    let replaced = substitute(b"", OsStr::from_bytes(value), &[("", Path::new("/"))]);
    value.contains(&b'"') && is_json(value) && !is_json(replaced.as_bytes())
}

#[test]
fn only_known_labels_are_replaced() {
    let directories = [("", Path::new("/{draft}")), ("draft", Path::new("/d"))];
    let word = substitute(b"", OsStr::new(r#"{"model":"{draft}"} {} {{}} {other} {"#), &directories);
    assert_eq!(word, r#"{"model":"/d"} /{draft} {} {other} {"#);
}

#[test]
fn only_a_tool_that_follows_no_link_gets_an_ending() {
    let spelt = |command: &str, word: &str| {
        substitute(program_of(command.split(' ').map(str::as_bytes)), word.as_ref(), &[("", Path::new("/m"))])
    };
    assert_eq!([spelt("/bin/cp", "{}"), spelt("tar", "{}"), spelt("cp", "{}/a")], ["/m/", "/m/.", "/m/a"]);
    assert_eq!(
        [spelt("rsync", "{}"), spelt("python find", "{}"), spelt("serve", "find {}")],
        ["/m", "/m", "find /m"]
    );
    assert_eq!(spelt("sudo -E timeout 5m env A=/b cp", "{}"), "/m/");
    for script in [
        "cp -r '/m/' /m/a b && serve /m; echo $(find /m/) /m\n tar c /m/.|serve /m",
        "if true; then LC_ALL=C exec cp -r \\\n /m/ a; else { serve /m; }; fi",
        "tar -cf $(date +%F).tar /m/.; tar c /m/.>t; A=$(which cp) serve /m",
    ] {
        let given =
            script.replace("/m/a", "{}/a").replace("/m/.", "{}").replace("/m/", "{}").replace("/m", "{}");
        assert_eq!(spelt("sh -c", &given), script);
    }
}
