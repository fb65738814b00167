use std::ops::Range;

const PAGE_BYTES: usize = 4096;

/// For reading files again and again. Each byte lands as far into its page as it lies in the file's, because Zen 3
/// copies four times slower to a place a few bytes further on, as `malloc` gives.
#[derive(Default)]
pub struct ReadBuffer {
    bytes: Vec<u8>,
    last: Range<usize>,
}

impl ReadBuffer {
    /// For `len` bytes from `offset` of a file. It holds anything.
    pub fn place(&mut self, offset: u64, len: usize) -> &mut [u8] {
        if self.bytes.len() < len + PAGE_BYTES {
            self.bytes = vec![0; len + PAGE_BYTES];
        }
        let start = (offset as usize).wrapping_sub(self.bytes.as_ptr().addr()) % PAGE_BYTES;
        self.last = start..start + len;
        &mut self.bytes[self.last.clone()]
    }

    /// The latest place.
    pub fn last(&self) -> &[u8] {
        &self.bytes[self.last.clone()]
    }
}

#[test]
fn a_place_lies_in_its_page_as_its_bytes_do_in_the_file() {
    let mut buffer = ReadBuffer::default();
    for (offset, len) in [(0, 10), (4095, 10), (1 << 40, 1 << 20), (5000, 3)] {
        buffer.place(offset, len).fill(len as u8);
        assert_eq!(buffer.last().as_ptr().addr() % PAGE_BYTES, offset as usize % PAGE_BYTES);
        assert_eq!(buffer.last(), vec![len as u8; len]);
    }
}
