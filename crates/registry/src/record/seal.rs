//! The record as it is stored: `SEAL,SEAL JSON`, with a seal by each of its writer's secrets. No I/O.
//!
//! A line that none of our secrets has sealed is passed over, and left where it is. So whoever can only write to the
//! registry commands nobody, and an agent with the wrong secret neither destroys the fleet's record nor fights over it.

use chainload_wire::Security;

use super::Record;

/// It fits in one request to etcd, and in a ConfigMap.
pub const MAX_BYTES: usize = 1_000_000;
/// Lines of former or mistaken secrets.
const MOST_OTHERS: usize = 3;

pub struct Opened {
    pub record: Record,
    /// All of our secrets have sealed it, so it outlasts the removal of either.
    pub is_fully_sealed: bool,
}

pub fn open(text: &str, security: &Security) -> Option<Opened> {
    let (json, is_fully_sealed) =
        text.lines().take(2 * MOST_OTHERS).find_map(|line| check(line, security))?;
    Some(Opened { record: serde_json::from_str(json).ok()?, is_fully_sealed })
}

/// Whether one of our secrets has sealed what is no record to this release.
pub fn is_unreadable(text: &str, security: &Security) -> bool {
    open(text, security).is_none()
        && text.lines().take(2 * MOST_OTHERS).any(|it| check(it, security).is_some())
}

/// Whoever has sealed them, if anybody.
pub fn unchecked(text: &str) -> impl Iterator<Item = Record> {
    text.lines().take(2 * MOST_OTHERS).filter_map(|line| serde_json::from_str(line.split_once(' ')?.1).ok())
}

/// What replaces the `stored` text. It may be too long.
pub fn close(record: &Record, stored: &str, security: &Security) -> String {
    let json = serde_json::to_string(record).expect("it is plain data");
    let mut text = format!("{} {json}\n", security.seals(json.as_bytes()).join(","));
    for other in
        stored.lines().take(MOST_OTHERS + 1).filter(|it| check(it, security).is_none()).take(MOST_OTHERS)
    {
        if text.len() + other.len() < MAX_BYTES {
            text.extend([other, "\n"]);
        }
    }
    text
}

fn check<'a>(line: &'a str, security: &Security) -> Option<(&'a str, bool)> {
    let (seals, json) = line.split_once(' ')?;
    let ours = security.seals(json.as_bytes());
    // Whoever could time this would first have to write to the registry, once for each guess.
    let count = ours.iter().filter(|&it| seals.split(',').any(|seal| seal == it)).count();
    (count > 0).then_some((json, count == ours.len()))
}

#[test]
fn only_a_holder_of_the_secret_writes_the_record_and_another_leaves_it_alone() {
    let with =
        |secret: &str| Security::new(Some(chainload_wire::Secret::new(secret.as_bytes())), None).unwrap();
    let (ours, theirs, record) = (with("ours"), with("theirs"), Record { floor: 7, ..Record::default() });
    let text = close(&record, "junk", &ours);
    assert!(open(&text, &theirs).is_none() && open(&text.replace(":7", ":8"), &ours).is_none());
    let text = close(&Record::default(), &text, &theirs);
    assert_eq!(open(&text, &ours).unwrap().record, record);
    assert_eq!(close(&record, &text, &ours).lines().count(), 3);
}
