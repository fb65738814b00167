//! One stream's lending end. It gives a key for each verified chunk that is asked for, and revokes it once it is used.

use std::{io, net::SocketAddr, sync::Arc};

use chainload_cache::Extent;
use chainload_hop::threads;
use chainload_model::{ChunkId, Digest};
use chainload_traffic::{Count, Pacer};
use chainload_transport::{
    allowance::{Share, Use},
    protocol::{step, unless_abandoned},
};
use chainload_wire::{Connection, frame, reserve::check_room};
use futures::{
    FutureExt,
    future::{LocalBoxFuture, Shared, select_all},
};

use crate::{
    Rdma,
    pins::{DEPTH, Pins},
    protocol::{Answer, Ask, Endpoint, MAX_FRAME_BYTES},
    verbs::{Pair, Region},
};

struct Loan {
    chunk: ChunkId,
    extent: Extent,
    /// A frozen peer must not hold an evicted file.
    overdue: Shared<LocalBoxFuture<'static, ()>>,
}

type Loans = Pins<Pair, Region, Loan>;

impl Rdma {
    /// Answers a [`Hello::Rdma`](chainload_transport::protocol::Hello::Rdma). The rest is as for [`chainload_transport::Tcp::serve`].
    pub async fn serve<F: Future<Output = bool>>(
        self: Arc<Self>,
        mut connection: Connection,
        (version, by, card): (Digest, SocketAddr, u8),
        open: Share,
        announce: impl Fn() -> F + Send + 'static,
    ) -> io::Result<()> {
        let thread = match self.admit(&connection) {
            Ok(thread) => thread,
            Err(error) => return greet(&mut connection, Err(&error)).await,
        };
        let detached = connection.detach()?;
        threads::spawn("rdma-lend", move || async move {
            let (_held, mut connection) = ((open, thread), detached.attach()?);
            let pair = self.new_pair(card.into());
            greet(&mut connection, pair.as_ref().map(|it| it.endpoint)).await?;
            let (pair, theirs) = (pair?, step(frame::read(&mut connection, MAX_FRAME_BYTES)).await?);
            if let Err(error) = pair.connect(&theirs, true) {
                let _first: Ask = step(frame::read(&mut connection, MAX_FRAME_BYTES)).await?;
                return fail(&mut connection, error).await;
            }
            self.lend(&mut connection, Pins::new(pair), (version, by), announce).await
        });
        Ok(())
    }

    fn admit(&self, connection: &Connection) -> io::Result<Share> {
        if self.cards.is_empty() {
            return Err(io::Error::other("it was started without --rdma"));
        }
        if connection.is_encrypted() {
            return Err(io::Error::other("it does not trust the way between us"));
        }
        check_room(connection.tcp())?;
        self.caller.allowances.of(connection, Use::Threads)?.try_one()
    }

    async fn lend<F: Future<Output = bool>>(
        &self,
        connection: &mut Connection,
        mut loans: Loans,
        (version, by): (Digest, SocketAddr),
        announce: impl Fn() -> F,
    ) -> io::Result<()> {
        let (traffic, mut pacer, mut has_warned) = (&self.traffic, Pacer::default(), false);
        loop {
            let overdue = Vec::from_iter(loans.owners().iter().map(|it| it.overdue.clone()));
            let (is_lending, overdue) = (!overdue.is_empty(), async { select_all(overdue).await });
            let ask = tokio::select! {
                biased;
                _ = overdue, if is_lending => return Err(io::ErrorKind::TimedOut.into()),
                ask = unless_abandoned(frame::read(connection, MAX_FRAME_BYTES)) => ask?,
            };
            let Ask::Key { chunk, urgency } = ask else {
                let Loan { chunk, extent, .. } = loans.release().ok_or(io::ErrorKind::InvalidData)?;
                for count in [Count::SentBytes, Count::WireSentBytes] {
                    traffic.counters.add(count, extent.len.into());
                }
                traffic.departure.note_sent(version, chunk);
                continue;
            };
            if loans.owners().len() == DEPTH {
                return Err(io::Error::new(io::ErrorKind::InvalidData, "it asks for too many keys"));
            }
            has_warned = has_warned || announce().await;
            let is_paced = urgency.is_none() && traffic.background.fetch_limit(version).is_some();
            let extent = self.cache.chunk_in_memory(version, chunk);
            let answer = match extent.filter(|it| !is_paced && it.mapped().is_some()) {
                None => Answer::UseTcp,
                Some(extent) => {
                    pacer.admit(connection, (version, extent.len, urgency), &traffic.background)?.await;
                    traffic.link.serve(version, by, extent.len);
                    match loans.add(Loan::new(chunk, extent), Loan::pin) {
                        Ok(region) => Answer::Key(region.key()),
                        Err((_, error)) => Answer::Failed(error.to_string()),
                    }
                }
            };
            step(frame::write(connection, &answer)).await?;
        }
    }
}

impl Loan {
    fn new(chunk: ChunkId, extent: Extent) -> Self {
        let watched = extent.clone();
        Self { chunk, extent, overdue: async move { watched.overdue().await }.boxed_local().shared() }
    }

    #[allow(unsafe_code, reason = "the card reads the chunk")]
    fn pin(pair: &Pair, loan: &mut Self) -> io::Result<Region> {
        // SAFETY: `Pins` keeps the extent, and so its mapping, until it has dropped the region.
        unsafe { pair.lend(loan.extent.mapped().ok_or(io::ErrorKind::UnexpectedEof)?) }
    }
}

async fn greet(connection: &mut Connection, endpoint: Result<Endpoint, &io::Error>) -> io::Result<()> {
    step(frame::write(connection, &endpoint.map_err(ToString::to_string))).await
}

/// The peer hangs up first, or a reset could overtake the cause.
async fn fail(connection: &mut Connection, error: io::Error) -> io::Result<()> {
    step(frame::write(connection, &Answer::Failed(error.to_string()))).await?;
    step(tokio::io::copy(connection, &mut tokio::io::sink())).await.map(drop)
}
