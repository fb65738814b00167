//! Status answers, as they travel.
//!
//! Every answer crosses the asker's one link, which a load may be filling, and a domain's nodes are much alike.
//! It is JSON so that a status can grow without a new protocol version.

use std::time::{Duration, Instant};

use chainload_client::status::NodeStatus;
use miniz_oxide::{
    deflate::{CompressionLevel, compress_to_vec},
    inflate::decompress_to_vec_with_limit,
};
use parking_lot::Mutex;

/// Unpacked. A node with one load takes about a kilobyte.
const MAX_ANSWER_BYTES: usize = 16 << 20;
const RATION_PERIOD: Duration = Duration::from_secs(1);

pub fn pack(nodes: &[NodeStatus]) -> Vec<u8> {
    let plain = serde_json::to_vec(nodes).expect("a status is plain data");
    compress_to_vec(&plain, CompressionLevel::DefaultLevel as u8)
}

pub fn unpack(answer: &[u8]) -> Option<Vec<NodeStatus>> {
    Ration::default().unpack(answer)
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
        let plain = decompress_to_vec_with_limit(answer, *left);
        *left = left.saturating_sub(plain.as_ref().map_or_else(|cut| cut.output.len(), Vec::len));
        serde_json::from_slice(&plain.ok()?).ok()
    }
}
