//! The few messages and fields of etcd's v3 API that we use. Declaring them here, by their field
//! numbers, spares the build a protobuf compiler.

use prost::{Message, Oneof};

use super::mirror::MAX_LISTED;

#[derive(Clone, Message)]
pub struct Header {
    #[prost(int64, tag = "3")]
    pub revision: i64,
}

#[derive(Clone, Message)]
pub struct KeyValue {
    #[prost(bytes, tag = "1")]
    pub key: Vec<u8>,
    #[prost(int64, tag = "2")]
    pub create_revision: i64,
    #[prost(int64, tag = "3")]
    pub mod_revision: i64,
    #[prost(bytes, tag = "5")]
    pub value: Vec<u8>,
    #[prost(int64, tag = "6")]
    pub lease: i64,
}

#[derive(Clone, Message)]
pub struct Range {
    #[prost(bytes, tag = "1")]
    key: Vec<u8>,
    #[prost(bytes, tag = "2")]
    range_end: Vec<u8>,
    #[prost(int64, tag = "3")]
    limit: i64,
    /// Zero is the latest.
    #[prost(int64, tag = "4")]
    revision: i64,
    #[prost(int32, tag = "5")]
    sort_order: i32,
    #[prost(int32, tag = "6")]
    sort_target: i32,
}

impl Range {
    /// The keys under `prefix`, oldest first. If they are too many, one more than there is room for.
    pub fn under(prefix: &str) -> Self {
        const ASCENDING: i32 = 1;
        const BY_CREATION: i32 = 2;
        let (key, range_end) = bounds(prefix);
        Self {
            key,
            range_end,
            limit: MAX_LISTED as i64 + 1,
            revision: 0,
            sort_order: ASCENDING,
            sort_target: BY_CREATION,
        }
    }

    pub fn only(key: &str) -> Self {
        Self { key: key.into(), ..Self::default() }
    }

    pub fn at(self, revision: i64) -> Self {
        Self { revision, ..self }
    }
}

#[derive(Clone, Message)]
pub struct Ranged {
    #[prost(message, optional, tag = "1")]
    pub header: Option<Header>,
    #[prost(message, repeated, tag = "2")]
    pub kvs: Vec<KeyValue>,
}

#[derive(Clone, Message)]
pub struct Put {
    #[prost(string, tag = "1")]
    pub key: String,
    #[prost(string, tag = "2")]
    pub value: String,
    #[prost(int64, tag = "3")]
    pub lease: i64,
}

#[derive(Clone, Message)]
pub struct Delete {
    #[prost(string, tag = "1")]
    pub key: String,
}

/// A test for equality, which is the default of the field that we leave out.
#[derive(Clone, Message)]
pub struct Compare {
    #[prost(int32, tag = "2")]
    target: i32,
    #[prost(bytes, tag = "3")]
    key: Vec<u8>,
    #[prost(int64, optional, tag = "5")]
    create_revision: Option<i64>,
    #[prost(int64, optional, tag = "6")]
    mod_revision: Option<i64>,
    #[prost(int64, optional, tag = "8")]
    lease: Option<i64>,
    #[prost(bytes, tag = "64")]
    range_end: Vec<u8>,
}

impl Compare {
    pub fn nothing_under(prefix: &str) -> Self {
        const CREATION: i32 = 1;
        let (key, range_end) = bounds(prefix);
        Self { target: CREATION, key, range_end, create_revision: Some(0), ..Self::default() }
    }

    /// A key that is not there has revision 0.
    pub fn modified(key: &str, revision: i64) -> Self {
        const MODIFICATION: i32 = 2;
        Self { target: MODIFICATION, key: key.into(), mod_revision: Some(revision), ..Self::default() }
    }

    /// A key that is not there has lease 0.
    pub fn leased(key: &str, lease: i64) -> Self {
        const LEASE: i32 = 4;
        Self { target: LEASE, key: key.into(), lease: Some(lease), ..Self::default() }
    }
}

#[derive(Clone, Message)]
pub struct Step {
    #[prost(oneof = "Action", tags = "1, 2, 4")]
    action: Option<Action>,
}

#[derive(Clone, Oneof)]
enum Action {
    #[prost(message, tag = "1")]
    Range(Range),
    #[prost(message, tag = "2")]
    Put(Put),
    #[prost(message, tag = "4")]
    Txn(Txn),
}

impl From<Range> for Step {
    fn from(range: Range) -> Self {
        Self { action: Some(Action::Range(range)) }
    }
}

impl From<Put> for Step {
    fn from(put: Put) -> Self {
        Self { action: Some(Action::Put(put)) }
    }
}

impl From<Txn> for Step {
    fn from(txn: Txn) -> Self {
        Self { action: Some(Action::Txn(txn)) }
    }
}

#[derive(Clone, Message)]
pub struct Txn {
    #[prost(message, optional, tag = "1")]
    pub condition: Option<Compare>,
    #[prost(message, repeated, tag = "2")]
    pub then: Vec<Step>,
    #[prost(message, repeated, tag = "3")]
    pub otherwise: Vec<Step>,
}

impl Txn {
    pub fn always(then: Vec<Step>) -> Self {
        Self { condition: None, then, otherwise: vec![] }
    }

    pub fn only_if(condition: Compare, then: Vec<Step>) -> Self {
        Self { condition: Some(condition), then, otherwise: vec![] }
    }
}

#[derive(Clone, Message)]
pub struct TxnDone {
    #[prost(message, optional, tag = "1")]
    pub header: Option<Header>,
    #[prost(bool, tag = "2")]
    pub succeeded: bool,
    #[prost(message, repeated, tag = "3")]
    pub steps: Vec<StepDone>,
}

#[derive(Clone, Message)]
pub struct StepDone {
    #[prost(message, optional, tag = "1")]
    pub ranged: Option<Ranged>,
}

#[derive(Clone, Message)]
pub struct Grant {
    #[prost(int64, tag = "1")]
    pub ttl_seconds: i64,
    #[prost(int64, tag = "2")]
    pub id: i64,
}

/// Asks to renew or to revoke, or for its terms.
#[derive(Clone, Message)]
pub struct LeaseId {
    #[prost(int64, tag = "1")]
    pub id: i64,
}

/// Answers a grant, a renewal or a question about its terms. A lease that is gone has no time to live.
#[derive(Clone, Message)]
pub struct Lease {
    #[prost(int64, tag = "2")]
    pub id: i64,
    #[prost(int64, tag = "3")]
    pub ttl_seconds: i64,
}

#[derive(Clone, Message)]
pub struct Watch {
    #[prost(message, optional, tag = "1")]
    create: Option<WatchCreate>,
}

#[derive(Clone, Message)]
struct WatchCreate {
    #[prost(bytes, tag = "1")]
    key: Vec<u8>,
    #[prost(bytes, tag = "2")]
    range_end: Vec<u8>,
    #[prost(int64, tag = "3")]
    start_revision: i64,
}

impl Watch {
    pub fn under(prefix: &str, after_revision: i64) -> Self {
        let (key, range_end) = bounds(prefix);
        Self { create: Some(WatchCreate { key, range_end, start_revision: after_revision + 1 }) }
    }
}

#[derive(Clone, Message)]
pub struct Watched {
    #[prost(bool, tag = "4")]
    pub canceled: bool,
    #[prost(string, tag = "6")]
    pub cancel_reason: String,
    #[prost(message, repeated, tag = "11")]
    pub events: Vec<Event>,
}

#[derive(Clone, Message)]
pub struct Event {
    /// On the wire, an enumeration of put (0) and delete (1).
    #[prost(bool, tag = "1")]
    pub deleted: bool,
    #[prost(message, optional, tag = "2")]
    pub kv: Option<KeyValue>,
}

/// The alarms of all members. An empty question asks for them.
#[derive(Clone, Message)]
pub struct Alarms {
    #[prost(message, repeated, tag = "2")]
    pub raised: Vec<Alarm>,
}

#[derive(Clone, Message)]
pub struct Alarm {
    #[prost(int32, tag = "2")]
    pub kind: i32,
}

/// Not `Debug`, for the password's sake.
#[derive(Clone, Message)]
#[prost(skip_debug)]
pub struct Authenticate {
    #[prost(string, tag = "1")]
    pub user: String,
    #[prost(string, tag = "2")]
    pub password: String,
}

#[derive(Clone, Message)]
pub struct Authenticated {
    #[prost(string, tag = "2")]
    pub token: String,
}

/// Keys are UTF-8, in which no byte is as high as 0xFF.
fn bounds(prefix: &str) -> (Vec<u8>, Vec<u8>) {
    (prefix.into(), [prefix.as_bytes(), &[0xFF]].concat())
}
