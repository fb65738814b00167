//! What a bulk stream takes in, and what of it goes on as it came.

use chainload_chain::{Event, Outcome, Source};
use chainload_codec::{BLOCK_BYTES, Effort, max_coded_len};
use chainload_hop::{Coding, PIECE_BYTES};
use chainload_origin::fill;
use chainload_store::{Stretch, pack_chunk};
use chainload_transport::{Pipe, Transport, protocol::RECEIPT};
use chainload_wire::frame;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    sync::mpsc,
};

use super::{
    coding::{Loader, bare, coded, framed, quick, weights},
    listener,
};
use crate::{
    Hello,
    input::{Input, new_job},
};

/// A relay that has a follower is sent `pieces` each time it asks. Returns the outcome, and what two followers are then sent.
async fn pass_on(raw: &[u8], pieces: &[&[u8]]) -> (Outcome, [Vec<u8>; 2]) {
    pass_on_with(Effort::Full, raw, pieces).await
}

async fn pass_on_with(effort: Effort, raw: &[u8], pieces: &[&[u8]]) -> (Outcome, [Vec<u8>; 2]) {
    let (loader, mut peer) = (Loader::new(raw).await, listener());
    let (addr, manifest, kept) = (peer.local_addr(), loader.fill.manifest(), loader.relay.tcp.codings.keep());
    kept.handle_verified((manifest.digest(), 1), None);
    kept.take((manifest.digest(), 1));
    let (mut pipe, (inbox, mut inputs)) =
        (Pipe::bulk(addr, manifest.digest(), loader.relay.tcp.clone()), mpsc::unbounded_channel());
    let job = new_job(Source::Peer(addr), 0, manifest.chunk(0), loader.fill.slot(0).unwrap(), inbox);
    pipe.fetch(job, false);
    let answer = pieces.concat();
    tokio::spawn(async move {
        let mut stream = peer.accept().await;
        frame::read::<Hello>(&mut stream, 1 << 10).await?;
        while let Ok(word) = stream.read_u32_le().await {
            if word.to_le_bytes() != RECEIPT {
                stream.begin_parcel()?;
                stream.write_all(&answer).await.and(stream.flush().await).and(stream.end_parcel())?;
            }
        }
        std::io::Result::Ok(())
    });
    let Some(Input::Event(Event::Fetched(_, _, outcome))) = inputs.recv().await else { panic!("no outcome") };
    (outcome, [loader.answer_with(Some(effort), true).await, loader.answer_with(Some(effort), true).await])
}

/// A chunk, and its pieces as we would code them.
fn sample() -> (Vec<u8>, [Vec<u8>; 3]) {
    let raw = weights(2 * PIECE_BYTES + 5000);
    let pieces = Vec::from_iter(raw.chunks(PIECE_BYTES).map(|piece| framed(&coded(piece))));
    (raw, pieces.try_into().unwrap())
}

/// A sound coding that saves nothing.
fn stored(raw: &[u8]) -> Vec<u8> {
    framed(&Vec::from_iter(raw.chunks(BLOCK_BYTES).flat_map(|block| [&[0], block].concat())))
}

#[tokio::test]
async fn a_verified_coding_goes_on_as_it_came_to_the_first_who_asks() {
    let (raw, [a, b, c]) = sample();
    let odd = [&a[..], &b, &stored(&raw[2 * PIECE_BYTES..])];
    assert!(pass_on(&raw, &odd).await == (Outcome::Landed, [odd.concat(), [&a[..], &b, &c].concat()]));
}

#[tokio::test]
async fn a_relay_that_asked_for_a_quick_coding_sends_it_on_to_any_follower() {
    // A new stream counts as busy, and so asks for one.
    let (raw, [a, b, c]) = sample();
    let ours = Vec::from_iter(raw.chunks(PIECE_BYTES).map(|piece| framed(&quick(piece))));
    let (mixed, full) = ([&a[..], &ours[1], &c], [&a[..], &b, &c].concat());
    assert!(pass_on_with(Effort::Quick, &raw, &mixed).await.1 == [mixed.concat(), ours.concat()]);
    assert!(pass_on_with(Effort::Full, &raw, &mixed).await.1 == [mixed.concat(), full]);
}

#[tokio::test]
async fn a_coding_that_is_bloated_or_partly_bare_is_made_afresh() {
    let (raw, ours) = sample();
    let bloated = Vec::from_iter(raw.chunks(PIECE_BYTES).flat_map(stored));
    for answer in [bloated, [&ours[0][..], &bare(&raw[PIECE_BYTES..])].concat()] {
        assert!(pass_on(&raw, &[&answer]).await == (Outcome::Landed, [ours.concat(), ours.concat()]));
    }
}

#[tokio::test]
async fn nothing_goes_on_of_a_chunk_with_a_wrong_cut_repeated_reordered_or_oversized_piece() {
    let (raw, [a, b, c]) = sample();
    let mut wrong = b.clone();
    wrong[1000] ^= 1;
    let (cut, oversized) = (framed(&b[4..b.len() - 1]), framed(&vec![0; max_coded_len(PIECE_BYTES) + 1]));
    for second in [&wrong, &cut, &a, &oversized] {
        assert!(pass_on(&raw, &[&a, second, &c]).await == (Outcome::Corrupt, Default::default()));
    }
    assert!(pass_on(&raw, &[&b, &a, &c]).await == (Outcome::Corrupt, Default::default()));
    assert!(pass_on(&raw, &[&a, &b, &c[..100]]).await == (Outcome::Failed, Default::default()));
}

#[tokio::test]
async fn however_an_answer_is_edited_a_follower_gets_the_true_coding_or_nothing() {
    let (raw, pieces) = sample();
    let (sound, mut rng) = (pieces.concat(), fastrand::Rng::with_seed(1));
    for case in 0..40 {
        // Among a piece's headers, or anywhere.
        let at = if rng.bool() { pieces[0].len() + rng.usize(..6) } else { rng.usize(..sound.len() - 200) };
        let (mut answer, edited) = (sound.clone(), at..at + rng.usize(2..200));
        match case % 4 {
            0 => answer[at] ^= 1 << rng.u8(..8),
            1 => drop(answer.drain(edited)),
            2 => drop(answer.splice(at..at, sound[edited].to_vec())),
            _ => answer[edited].rotate_left(1),
        }
        // So that a length which has grown is not waited for.
        let (outcome, sent) = pass_on(&raw, &[&answer, &vec![0; raw.len()]]).await;
        let due = if outcome == Outcome::Landed { &sound[..] } else { &[] };
        assert!(sent == [due, due], "case {case}, at {at}: {outcome:?}");
    }
}

#[tokio::test]
async fn a_packs_blocks_go_on_as_pieces_but_only_if_the_chunk_is_right() {
    let (raw, pieces) = sample();
    for flip in [0, 1] {
        let (loader, mut packed) = (Loader::new(&raw).await, Vec::new());
        let len = pack_chunk(&raw, &mut packed);
        packed[1000] ^= flip;
        std::fs::write(loader.dir.path().join("pack"), packed).unwrap();
        let (manifest, kept) = (loader.fill.manifest(), loader.relay.tcp.codings.keep());
        kept.handle_verified((manifest.digest(), 1), None);
        kept.take((manifest.digest(), 1));
        let (slot, inbox) = (loader.fill.slot(0).unwrap(), mpsc::unbounded_channel().0);
        let mut job = new_job(Source::Storage, 0, manifest.chunk(0), slot, inbox);
        job.coding = kept.room_for(job.chunk.len);
        let stretch = Stretch { path: "pack".into(), offset: 0, len, unpacks_to: Some(raw.len() as u32) };
        assert_eq!(fill(&mut job, &loader.relay.storage.store, &stretch, false).await.is_ok(), flip == 0);
        assert!(job.coding.as_ref().and_then(Coding::plain) == (flip == 0).then_some(&pieces.concat()[..]));
    }
}
