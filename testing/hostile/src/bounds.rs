//! No list in a message may be as long as a frame allows. This lengthens each in turn, so it covers those to come.

use chainload_chain::Message;

use crate::sorts::blanks;

/// More than any list may have, and the same in LEB128.
const LONG: (usize, &[u8]) = (1100, &[0xcc, 0x08]);
/// The same for the lengths of a version's chunks, which a planner asks for once.
const LONG_SIZES: (usize, &[u8]) = (524_289, &[0x81, 0x80, 0x20]);

#[test]
fn no_message_takes_a_long_list() {
    for message in blanks::<Message>() {
        let bytes = postcard::to_stdvec(&message).expect("a Vec takes any length");
        let long = if matches!(message, Message::Sizes(_)) { LONG_SIZES } else { LONG };
        // An empty list is a zero. Zeros are also the least address, feed, name and set, which are each this short.
        for (at, item_bytes) in
            (0..bytes.len()).filter(|&at| bytes[at] == 0).flat_map(|at| (1..16).map(move |n| (at, n)))
        {
            let longer = [&bytes[..at], long.1, &vec![0; long.0 * item_bytes], &bytes[at + 1..]].concat();
            let Ok((heard, [])) = postcard::take_from_bytes::<Message>(&longer) else { continue };
            // A set of empty runs leaves nothing behind.
            let kept = format!("{heard:?}").len().saturating_sub(format!("{message:?}").len());
            assert!(kept < long.0, "at byte {at} of {message:?}");
        }
    }
}
