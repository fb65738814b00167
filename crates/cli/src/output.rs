//! Printing that survives a closed pipe, which makes `println!` panic.

use std::{
    fmt::Display,
    io::{self, ErrorKind, Write},
    sync::OnceLock,
    time::Duration,
};

use rustix::event::{PollFd, PollFlags, poll};
use serde::Serialize;
use tabwriter::TabWriter;

static NOTE_PATIENCE: OnceLock<Duration> = OnceLock::new();

/// A line of results, on standard output. A reader that has seen enough is no error.
pub fn line(text: impl Display) -> io::Result<()> {
    match writeln!(io::stdout(), "{}", harmless(text)) {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        result => result,
    }
}

pub fn json(value: &impl Serialize) -> io::Result<()> {
    line(serde_json::to_string(value)?)
}

/// A line for people, on standard error, in one write so that it stays whole in a shared log.
pub fn note(text: impl Display) {
    if NOTE_PATIENCE.get().is_none_or(|&patience| can_note_within(patience)) {
        let _ = io::stderr().write_all((harmless(text) + "\n").as_bytes());
    }
}

/// From now on, a note waits no longer than this for room.
pub fn drop_notes_after(patience: Duration) {
    _ = NOTE_PATIENCE.set(patience);
}

/// Names and causes come from etcd, peers and stores, and must not command a terminal. JSON keeps its meaning.
pub fn harmless(text: impl Display) -> String {
    let mut shown = String::new();
    for it in text.to_string().chars() {
        match it.is_control() && !matches!(it, '\n' | '\t') {
            true => shown += &format!("\\u{:04x}", u32::from(it)),
            false => shown.push(it),
        }
    }
    shown
}

/// Standard error, for a log that hands over whole lines. Its library escapes a message, but not the fields.
pub struct Log;

impl Write for Log {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        // A log that cannot be written must not stop the work.
        _ = io::stderr().write_all(harmless(String::from_utf8_lossy(line)).as_bytes());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Whether standard error has room for a note, or gets it in this time. A pipe that nobody reads has none.
pub fn can_note_within(time: Duration) -> bool {
    poll(&mut [PollFd::new(&io::stderr(), PollFlags::OUT)], time.try_into().ok().as_ref()) != Ok(0)
}

/// Aligns rows whose cells are joined by tabs.
pub fn table(header: &str, rows: impl IntoIterator<Item = String>) -> String {
    let text = rows.into_iter().fold(header.to_owned(), |text, row| text + "\n" + &row);
    let mut aligned = TabWriter::new(Vec::new());
    aligned.write_all(text.as_bytes()).expect("a Vec takes any length");
    String::from_utf8_lossy(&aligned.into_inner().expect("a Vec takes any length")).into_owned()
}
