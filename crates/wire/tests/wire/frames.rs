use std::io::{self, ErrorKind};

use chainload_wire::frame;
use proptest::collection::vec;
use proptest::prelude::*;

type Message = (u64, String, Vec<u8>);

fn read(bytes: &mut &[u8], max_bytes: usize) -> io::Result<Message> {
    tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(frame::read(bytes, max_bytes))
}

proptest! {
    #[test]
    fn a_frame_is_read_whole_and_no_further(
        message in (any::<u64>(), ".*", vec(any::<u8>(), 0..20_000)),
        following in vec(any::<u8>(), 0..20),
    ) {
        let mut bytes = Vec::new();
        frame::encode(&message, &mut bytes);
        let cut_short = read(&mut &bytes[..bytes.len() - 1], usize::MAX);
        prop_assert_eq!(cut_short.unwrap_err().kind(), ErrorKind::UnexpectedEof);

        bytes.extend(&following);
        let mut rest = &bytes[..];
        prop_assert_eq!(read(&mut rest, usize::MAX).unwrap(), message);
        prop_assert_eq!(rest, following);
    }

    #[test]
    fn no_input_panics(bytes in vec(any::<u8>(), 0..300)) {
        let _ = read(&mut &bytes[..], usize::MAX);
    }
}

#[test]
fn lying_lengths_are_refused() {
    let kind = |mut bytes: &[u8], max_bytes| read(&mut bytes, max_bytes).unwrap_err().kind();
    let announces_32_gib = [0xff, 0xff, 0xff, 0xff, 0x7f];
    assert_eq!(kind(&announces_32_gib, 1 << 20), ErrorKind::InvalidData);
    assert_eq!(kind(&announces_32_gib, usize::MAX), ErrorKind::UnexpectedEof);
    assert_eq!(kind(&[0x80; 20], usize::MAX), ErrorKind::InvalidData);
    let one_byte_too_long = [4, 0, 0, 0, 0];
    assert_eq!(kind(&one_byte_too_long, 100), ErrorKind::InvalidData);
}
