//! Status answers, as they travel.
//!
//! Every answer crosses the asker's one link, which a load may be filling, and a domain's nodes are much alike.
//! It is JSON so that a status can grow without a new protocol version.

use std::{
    collections::HashMap,
    net::{IpAddr, SocketAddr},
    time::{Duration, Instant},
};

use chainload_client::status::NodeStatus;
use miniz_oxide::{
    deflate::{CompressionLevel, compress_to_vec},
    inflate::decompress_to_vec_with_limit,
};
use parking_lot::Mutex;

/// Unpacked. A node with one load takes about a kilobyte.
const MAX_ANSWER_BYTES: usize = 16 << 20;
/// Enough for a test fleet of thousands at one address.
const QUOTA_BYTES: usize = 4 * MAX_ANSWER_BYTES;
const RATION_PERIOD: Duration = Duration::from_secs(1);

pub fn pack(nodes: &[NodeStatus]) -> Vec<u8> {
    let plain = serde_json::to_vec(nodes).expect("a status is plain data");
    compress_to_vec(&plain, CompressionLevel::DefaultLevel as u8)
}

/// A peer may register as many nodes as it likes, so this is what each address has left of one survey.
#[derive(Default)]
pub struct Quotas(Mutex<HashMap<IpAddr, usize>>);

impl Quotas {
    pub fn unpack(&self, from: SocketAddr, answer: &[u8]) -> Option<Vec<NodeStatus>> {
        unpack(answer, self.0.lock().entry(from.ip()).or_insert(QUOTA_BYTES))
    }
}

/// A few kilobytes can unpack to the largest answer, and a peer may have us fetch thousands, from itself.
/// So all that we unpack for peers in a second may be no more than one such answer.
#[derive(Default)]
pub struct Ration(Mutex<Option<(Instant, usize)>>);

impl Ration {
    pub fn unpack(&self, answer: &[u8]) -> Option<Vec<NodeStatus>> {
        let mut period = self.0.lock();
        period.take_if(|(began, _)| began.elapsed() > RATION_PERIOD);
        let (_, left) = period.get_or_insert((Instant::now(), MAX_ANSWER_BYTES));
        unpack(answer, left)
    }
}

fn unpack(answer: &[u8], left: &mut usize) -> Option<Vec<NodeStatus>> {
    let plain = decompress_to_vec_with_limit(answer, MAX_ANSWER_BYTES.min(*left));
    *left = left.saturating_sub(plain.as_ref().map_or_else(|cut| cut.output.len(), Vec::len));
    serde_json::from_slice(&plain.ok()?).ok()
}
