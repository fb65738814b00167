//! CPU-seconds a GB for both ends of one stream of BF16, on one thread, with no agent and no tier.
//!
//! `cargo run --release -p chainload-hop --example stream`

use std::{io, time::Instant};

use chainload_codec::synthetic::{Format, Weights};
use chainload_hop::{Content, Decoder, Effort, Sender, congestion};
use chainload_wire::{Dialer, Listener, Security};

const MODEL_BYTES: usize = 512 << 20;
const CHUNK_BYTES: usize = 4 << 20;

#[tokio::main(flavor = "current_thread")]
async fn main() -> io::Result<()> {
    let model = Weights::new(Format::Bf16).draw(MODEL_BYTES, 1);
    println!("| encrypted | coding | CPU-s a GB, without hashing |");
    for security in [Security::default(), Security::default().trusting_the_network()] {
        for coding in [Some(Effort::Full), Some(Effort::Quick), None] {
            let seconds = measure(&model, &security, coding).await?;
            println!("| {} | {coding:?} | {:.2} |", security.encrypts(), seconds / MODEL_BYTES as f64 * 1e9);
        }
    }
    Ok(())
}

async fn measure(model: &[u8], security: &Security, coding: Option<Effort>) -> io::Result<f64> {
    let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), security.clone())?;
    congestion::avoid_bbr(&listener);
    let (dialer, addr) = (Dialer::new(security.clone(), None), listener.local_addr());
    let (mut near, mut far) = tokio::try_join!(dialer.dial(addr), async { Ok(listener.accept().await) })?;
    near.lengthen_stride();
    far.lengthen_stride();
    let (sender, mut decoder, mut copy) =
        (Sender::new(None, true, |_, _| {}), Decoder::default(), vec![1; model.len()]);
    let send = async {
        for chunk in model.chunks(CHUNK_BYTES) {
            sender.send_chunk(&mut far, Content::Read(chunk), coding).await?;
        }
        io::Result::Ok(())
    };
    let receive = async {
        for mut left in copy.chunks_mut(CHUNK_BYTES) {
            decoder.expect(left.len() as u32, coding.is_some());
            while !left.is_empty() {
                let count = decoder.read(&mut near.split().0, left).await?;
                left = &mut left[count..];
            }
        }
        Ok(())
    };
    let began = Instant::now();
    tokio::try_join!(send, receive)?;
    let seconds = began.elapsed().as_secs_f64();
    assert!(copy == model);
    Ok(seconds)
}
