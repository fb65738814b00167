//! Splits what a client sends into requests. Only a part's list of ranges is long, and few clients at once send one.

use chainload_client::protocol::MAX_REQUEST_BYTES;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio_util::{
    bytes::BytesMut,
    codec::{Decoder, LinesCodec, LinesCodecError},
};

const SHORT_BYTES: usize = 64 << 10;
const PART: &[u8] = br#""part""#;
/// Four for each rank of a server with 16. Any more are hung up on, and so ask again.
static LONG_REQUESTS: Semaphore = Semaphore::const_new(64);

pub struct Lines {
    codec: LinesCodec,
    long: Option<SemaphorePermit<'static>>,
}

impl Default for Lines {
    fn default() -> Self {
        Self { codec: LinesCodec::new_with_max_length(SHORT_BYTES), long: None }
    }
}

impl Decoder for Lines {
    type Item = String;
    type Error = LinesCodecError;

    fn decode(&mut self, bytes: &mut BytesMut) -> Result<Option<String>, Self::Error> {
        let has_a_part =
            |start: &[u8]| !start.contains(&b'\n') && start.windows(PART.len()).any(|it| it == PART);
        if self.codec.max_length() == SHORT_BYTES && bytes.get(..SHORT_BYTES).is_some_and(has_a_part) {
            let busy = |_| std::io::Error::from(std::io::ErrorKind::ResourceBusy);
            self.long = Some(LONG_REQUESTS.try_acquire().map_err(busy)?);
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
