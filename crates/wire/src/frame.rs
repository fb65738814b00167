//! Control messages on a stream: a LEB128 length, then the message in postcard.

use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// All that a peer can make us allocate by merely announcing a length.
const UP_FRONT_BYTES: usize = 4096;

/// Appends one frame to `out`.
pub fn encode<T: Serialize + ?Sized>(message: &T, out: &mut Vec<u8>) {
    let body = postcard::to_stdvec(message).expect("messages have no sequence of unknown length");
    let mut len = body.len();
    while len >= 0x80 {
        out.push(len as u8 | 0x80);
        len >>= 7;
    }
    out.push(len as u8);
    out.extend_from_slice(&body);
}

/// Writes one frame and flushes. Not cancel-safe.
pub async fn write<T: Serialize + ?Sized>(
    stream: &mut (impl AsyncWrite + Unpin),
    message: &T,
) -> io::Result<()> {
    let mut frame = Vec::new();
    encode(message, &mut frame);
    stream.write_all(&frame).await?;
    stream.flush().await
}

/// Reads one frame and nothing after it, so raw bytes may follow. Not cancel-safe.
pub async fn read<T: DeserializeOwned>(
    stream: &mut (impl AsyncRead + Unpin),
    max_bytes: usize,
) -> io::Result<T> {
    let len = read_len(stream, max_bytes).await?;
    decode(&read_body(stream, len).await?)
}

/// The second step of [`read`].
pub async fn read_body(stream: &mut (impl AsyncRead + Unpin), len: usize) -> io::Result<Vec<u8>> {
    let mut body = Vec::with_capacity(UP_FRONT_BYTES.min(len));
    if stream.take(len as u64).read_to_end(&mut body).await? < len {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    Ok(body)
}

/// The last step of [`read`].
pub fn decode<T: DeserializeOwned>(body: &[u8]) -> io::Result<T> {
    match postcard::take_from_bytes(body).map_err(malformed)? {
        (message, []) => Ok(message),
        _ => Err(malformed("a frame goes on after its message")),
    }
}

/// The first step of [`read`].
pub async fn read_len(stream: &mut (impl AsyncRead + Unpin), max_bytes: usize) -> io::Result<usize> {
    let mut len = 0;
    for shift in (0..35).step_by(7) {
        let byte = stream.read_u8().await?;
        len |= u64::from(byte & 0x7f) << shift;
        if len > max_bytes as u64 {
            return Err(malformed(format!(
                "a frame of {len} bytes or more is over the limit of {max_bytes}"
            )));
        }
        if byte < 0x80 {
            return Ok(len as usize);
        }
    }
    Err(malformed("a frame's length does not end"))
}

fn malformed(cause: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause.to_string())
}
