//! When it registers a plug-in, the kubelet gives the socket's path as the `:authority`, which `h2` refuses as no URI.
//! So that header is taken out of each call before `h2` sees it. The usual cure is a sidecar, from another image.

use std::io;

use loona_hpack::{Decoder, Encoder};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream},
    net::UnixStream,
};

const PREFACE_BYTES: u64 = 24;
const HEADERS: u8 = 1;
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;
const BUFFER_BYTES: usize = 16 << 10;

pub fn without_authority(mut caller: UnixStream) -> DuplexStream {
    let (ours, servers) = tokio::io::duplex(BUFFER_BYTES);
    tokio::spawn(async move {
        let ((calls, mut to_caller), (mut answers, to_server)) = (caller.split(), tokio::io::split(ours));
        tokio::select! {
            _ = filter(calls, to_server) => {}
            _ = tokio::io::copy(&mut answers, &mut to_caller) => {}
        }
    });
    servers
}

async fn filter(mut from: impl AsyncRead + Unpin, mut to: impl AsyncWrite + Unpin) -> io::Result<()> {
    tokio::io::copy(&mut (&mut from).take(PREFACE_BYTES), &mut to).await?;
    let (mut decoder, mut encoder) = (Decoder::new(), Encoder::new());
    loop {
        let (length_and_kind, flags, stream) =
            (from.read_u32().await?, from.read_u8().await?, from.read_u32().await?);
        let (mut payload, kind) = (vec![0; length_and_kind as usize >> 8], length_and_kind as u8);
        from.read_exact(&mut payload).await?;
        if kind == HEADERS {
            if flags & !END_STREAM != END_HEADERS {
                return Err(io::Error::other("no gRPC client pads, ranks or splits so few headers"));
            }
            let headers = decoder.decode(&payload).map_err(io::Error::other)?;
            let kept = headers.iter().filter(|(name, _)| name != b":authority");
            payload = encoder.encode(kept.map(|(name, value)| (&name[..], &value[..])));
        }
        let length_and_kind = (payload.len() as u32) << 8 | u32::from(kind);
        to.write_all(
            &[&length_and_kind.to_be_bytes()[..], &[flags], &stream.to_be_bytes(), &payload].concat(),
        )
        .await?;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_the_authority_goes_even_from_a_call_that_refers_to_an_earlier_one() {
        let calls = |headers: &[(&str, &str)]| {
            let (mut encoder, mut bytes) = (Encoder::new(), vec![b'P'; PREFACE_BYTES as usize]);
            for stream in [1, 3] {
                let block =
                    encoder.encode(headers.iter().map(|(name, value)| (name.as_bytes(), value.as_bytes())));
                bytes.extend([0, 0, block.len() as u8, HEADERS, END_HEADERS, 0, 0, 0, stream]);
                bytes.extend(block);
                bytes.extend([0, 0, 2, 0, END_STREAM, 0, 0, 0, stream, 7, 7]);
            }
            bytes
        };
        let (path, kind, mut filtered) = ((":path", "/a.B/C"), ("te", "trailers"), Vec::new());
        let ended = filter(&calls(&[path, (":authority", "/var/lib/a.sock"), kind])[..], &mut filtered).await;
        assert_eq!(
            (ended.unwrap_err().kind(), filtered),
            (io::ErrorKind::UnexpectedEof, calls(&[path, kind]))
        );
    }
}
