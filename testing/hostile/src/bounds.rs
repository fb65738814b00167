//! No list in a message may be as long as a frame allows. This lengthens each in turn, so it covers those to come.

use chainload_chain::Message;

use crate::sorts::blanks;

/// More than any list may have, and the same in LEB128.
const LONG: (usize, [u8; 2]) = (1100, [0xcc, 0x08]);

#[test]
fn no_message_takes_a_long_list() {
    for message in blanks::<Message>() {
        let bytes = postcard::to_stdvec(&message).expect("a Vec takes any length");
        // An empty list is a zero. Zeros are also the least address, feed, name and set, which are each this short.
        for (at, item_bytes) in
            (0..bytes.len()).filter(|&at| bytes[at] == 0).flat_map(|at| (1..16).map(move |n| (at, n)))
        {
            let longer = [&bytes[..at], &LONG.1, &vec![0; LONG.0 * item_bytes], &bytes[at + 1..]].concat();
            let Ok((heard, [])) = postcard::take_from_bytes::<Message>(&longer) else { continue };
            // A set of empty runs leaves nothing behind.
            let kept = format!("{heard:?}").len().saturating_sub(format!("{message:?}").len());
            assert!(kept < LONG.0, "at byte {at} of {message:?}");
        }
    }
}
