//! What a fetching peer sends on a chunk stream: requests, and a receipt for each parcel that it has read.

use std::{collections::VecDeque, io};

use chainload_hop::Coding;
use chainload_wire::Connection;
use futures::FutureExt;
use tokio::io::AsyncReadExt;

use crate::protocol::{RECEIPT, Request};

const READ_BYTES: usize = 256;
/// A receipt that is behind more requests than this waits its turn.
const MAX_WAITING: usize = 256;

#[derive(Default)]
pub struct Requests {
    /// Less than a word.
    unparsed: Vec<u8>,
    waiting: VecDeque<Request>,
    parcels: u64,
    receipts: u64,
    /// Those whose pages the socket may still hold, each with the number of its parcel.
    lent: VecDeque<(u64, Coding)>,
}

impl Requests {
    /// It may be cancelled.
    pub async fn next(&mut self, connection: &mut Connection) -> io::Result<Request> {
        if !self.lent.is_empty() && self.waiting.len() < MAX_WAITING {
            self.read(connection).now_or_never().transpose()?;
        }
        loop {
            if let Some(request) = self.waiting.pop_front() {
                return Ok(request);
            }
            if self.read(connection).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
    }

    pub fn handle_parcel(&mut self, lent: Option<Coding>) {
        self.parcels += 1;
        self.lent.extend(lent.map(|coding| (self.parcels, coding)));
    }

    async fn read(&mut self, connection: &mut Connection) -> io::Result<usize> {
        let mut bytes = [0; READ_BYTES];
        let count = connection.read(&mut bytes).await?;
        let all = [&self.unparsed, &bytes[..count]].concat();
        let (words, rest) = all.as_chunks();
        self.unparsed = rest.to_vec();
        for &word in words {
            if word != RECEIPT {
                self.waiting.push_back(Request::from_bits(u32::from_le_bytes(word)));
            } else if self.receipts < self.parcels {
                self.receipts += 1;
                let read = self.lent.pop_front_if(|(parcel, _)| *parcel == self.receipts);
                read.into_iter().for_each(|(_, coding)| coding.handle_receipt());
            } else {
                return Err(io::Error::new(io::ErrorKind::InvalidData, "a receipt for nothing"));
            }
        }
        Ok(count)
    }
}

#[cfg(test)]
mod tests {
    use chainload_hop::Kept;
    use chainload_model::Digest;
    use chainload_wire::{Dialer, Listener, Security};
    use tokio::io::AsyncWriteExt;

    use super::*;

    #[tokio::test]
    async fn each_receipt_frees_its_own_parcel_even_from_behind_requests_and_one_too_many_ends_the_stream() {
        let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), Security::default()).unwrap();
        let (dialer, addr) = (Dialer::new(Security::default(), None), listener.local_addr());
        let (mut peer, mut ours) =
            tokio::join!(async { dialer.dial(addr).await.unwrap() }, listener.accept());
        let (mut requests, kept, name) = (Requests::default(), Kept::default(), (Digest([0; 32]), 0));
        kept.handle_verified(name, None);
        kept.take(name);
        for is_lent in [false, true, true] {
            requests.handle_parcel(kept.room_for(1).filter(|_| is_lent));
        }
        let request = Request { chunk: 7, coding: None, urgency: None };
        for still_lent in [2, 1, 0] {
            peer.write_all(&[request.to_bytes(), RECEIPT].concat()).await.unwrap();
            assert_eq!((requests.next(&mut ours).await.unwrap(), requests.lent.len()), (request, still_lent));
        }
        peer.write_all(&RECEIPT).await.unwrap();
        assert_eq!(requests.next(&mut ours).await.unwrap_err().kind(), io::ErrorKind::InvalidData);
    }
}
