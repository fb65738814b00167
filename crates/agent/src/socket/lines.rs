//! Splits what a client sends into requests. Only a list of ranges, models or nodes is long, and few clients at once send one.

use chainload_client::protocol::MAX_REQUEST_BYTES;
use tokio::sync::SemaphorePermit;
use tokio_util::{
    bytes::BytesMut,
    codec::{Decoder, LinesCodec, LinesCodecError},
};

use super::fairness::{Lane, Share};

const SHORT_BYTES: usize = 64 << 10;
const LISTS: [&[u8]; 3] = [br#""part""#, br#""models""#, br#""targets""#];

pub struct Lines<'a> {
    codec: LinesCodec,
    share: &'a Share,
    /// Of its longest request. Its buffer stays that large.
    most_bytes: usize,
    /// From a long request on, it has room in one of the lanes.
    prompt: Option<Vec<SemaphorePermit<'a>>>,
    waiting: Option<Vec<SemaphorePermit<'a>>>,
}

impl<'a> Lines<'a> {
    pub fn new(share: &'a Share) -> Self {
        let codec = LinesCodec::new_with_max_length(SHORT_BYTES);
        Self { codec, share, most_bytes: 0, prompt: None, waiting: None }
    }

    pub fn has_been_long(&self) -> bool {
        self.most_bytes > SHORT_BYTES
    }

    /// Leaves the prompt lane. `None` if the new one has no room.
    pub fn stand_aside(&mut self, lane: Lane) -> Option<()> {
        if self.prompt.is_some() {
            self.waiting = None;
            self.waiting = Some(self.share.draw_request_bytes(lane, self.most_bytes)?);
            self.prompt = None;
        }
        Some(())
    }
}

impl Decoder for Lines<'_> {
    type Item = String;
    type Error = LinesCodecError;

    fn decode(&mut self, bytes: &mut BytesMut) -> Result<Option<String>, Self::Error> {
        let has_a_list = |start: &[u8]| {
            !start.contains(&b'\n')
                && LISTS.iter().any(|name| start.windows(name.len()).any(|it| it == *name))
        };
        if self.codec.max_length() == SHORT_BYTES && bytes.get(..SHORT_BYTES).is_some_and(has_a_list) {
            let busy = std::io::Error::from(std::io::ErrorKind::ResourceBusy);
            let draw = || self.share.draw_request_bytes(Lane::Prompt, MAX_REQUEST_BYTES);
            self.prompt = Some(self.prompt.take().or_else(draw).ok_or(busy)?);
            self.codec = LinesCodec::new_with_max_length(MAX_REQUEST_BYTES);
        }
        let line = self.codec.decode(bytes)?;
        if let Some(line) = &line {
            self.most_bytes = self.most_bytes.max(line.len());
            self.codec = LinesCodec::new_with_max_length(SHORT_BYTES);
        }
        Ok(line)
    }

    fn decode_eof(&mut self, bytes: &mut BytesMut) -> Result<Option<String>, Self::Error> {
        self.codec.decode_eof(bytes)
    }
}
