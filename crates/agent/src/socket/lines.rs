//! Splits what a client sends into requests. Only a list of ranges, models or nodes is long, and few clients at once send one.

use chainload_client::protocol::MAX_REQUEST_BYTES;
use tokio::sync::SemaphorePermit;
use tokio_util::{
    bytes::BytesMut,
    codec::{Decoder, LinesCodec, LinesCodecError},
};

use super::fairness::Share;

const SHORT_BYTES: usize = 64 << 10;
const LISTS: [&[u8]; 3] = [br#""part""#, br#""models""#, br#""targets""#];

pub struct Lines<'a> {
    codec: LinesCodec,
    share: &'a Share,
    /// Kept from its first long request on, as its buffer is.
    long: Option<Vec<SemaphorePermit<'a>>>,
}

impl<'a> Lines<'a> {
    pub fn new(share: &'a Share) -> Self {
        Self { codec: LinesCodec::new_with_max_length(SHORT_BYTES), share, long: None }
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
            self.long = Some(self.long.take().or_else(|| self.share.draw_long_request()).ok_or(busy)?);
            self.codec = LinesCodec::new_with_max_length(MAX_REQUEST_BYTES);
        }
        let line = self.codec.decode(bytes)?;
        if line.is_some() {
            self.codec = LinesCodec::new_with_max_length(SHORT_BYTES);
        }
        Ok(line)
    }

    fn decode_eof(&mut self, bytes: &mut BytesMut) -> Result<Option<String>, Self::Error> {
        self.codec.decode_eof(bytes)
    }
}
