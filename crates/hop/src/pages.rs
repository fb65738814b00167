//! Memory that a socket can send without copying it: a file that has no name, mapped once.
//!
//! A socket holds such pages until its peer has read them. Dropping them meanwhile is safe, but writing to them would change what is sent.
//!
//! Even after that, a needless retransmission may wait in a queue and refer to them, and nothing says for how long. So pages
//! are of one [`Kind`] for life: those that can be lent hold only ciphertext, and those that hold anything else cannot be lent.

use std::{ffi::c_void, fs::File, io, ops::Range, ptr};

use chainload_wire::{OffTheWire, Unsealed, reserve::outside_reserve};
use rustix::{
    fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create},
    mm::{MapFlags, ProtFlags, mmap, mmap_anonymous, munmap},
};

pub const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Since Linux 6.1.
const MADV_COLLAPSE: libc::c_int = 25;

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Clear,
    Ciphertext,
}

pub enum Pages {
    Clear(Clear),
    Ciphertext(Ciphertext),
}

/// Anyone can write these, and they have no descriptor to lend them by.
pub struct Clear(Mapping);

/// These can be lent, and only an encrypted link can write them.
pub struct Ciphertext(Mapping, File);

impl Pages {
    pub fn new(kind: Kind, len: usize) -> io::Result<Self> {
        let (mapping, file) = Mapping::new(len)?;
        Ok(match kind {
            Kind::Clear => Self::Clear(Clear(mapping)),
            Kind::Ciphertext => Self::Ciphertext(Ciphertext(mapping, file)),
        })
    }

    pub fn kind(&self) -> Kind {
        match self {
            Self::Clear(_) => Kind::Clear,
            Self::Ciphertext(_) => Kind::Ciphertext,
        }
    }

    pub fn bytes(&self) -> &[u8] {
        let (Self::Clear(Clear(mapping)) | Self::Ciphertext(Ciphertext(mapping, _))) = self;
        mapping.bytes()
    }
}

impl Clear {
    pub fn bytes_mut(&mut self) -> &mut [u8] {
        self.0.bytes_mut()
    }
}

impl Ciphertext {
    /// Returns false if it does not fit there.
    pub fn put(&mut self, offset: usize, record: OffTheWire) -> bool {
        let place = self.0.bytes_mut().get_mut(offset..offset + record.bytes().len());
        place.map(|place| copy_past_caches(record.bytes(), place)).is_some()
    }

    pub async fn lend(&self, socket: &mut Unsealed<'_>, part: Range<usize>) -> io::Result<()> {
        socket.send_file(&self.1, part.start as u64, part.len()).await
    }
}

struct Mapping {
    /// A huge page longer than the file, which is mapped inside it at such a page's boundary.
    reserved: *mut c_void,
    len: usize,
}

#[allow(unsafe_code, reason = "it holds a pointer")]
// SAFETY: it owns its mapping as a `Box` owns its bytes.
unsafe impl Send for Mapping {}
#[allow(unsafe_code, reason = "it holds a pointer")]
// SAFETY: as above.
unsafe impl Sync for Mapping {}

#[allow(unsafe_code, reason = "no safe wrapper maps a file at a huge page's boundary")]
impl Mapping {
    /// As much as can be is in huge pages, since small ones cost as much to send and to receive as a copy does.
    fn new(len: usize) -> io::Result<(Self, File)> {
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
        let file = File::from(outside_reserve(memfd_create("chainload-kept", flags)?)?);
        file.set_len(len as u64)?;
        fcntl_add_seals(&file, SealFlags::SHRINK)?;
        // SAFETY: the kernel chooses addresses that nothing else uses.
        let reserved = unsafe {
            mmap_anonymous(ptr::null_mut(), len + HUGE_PAGE_BYTES, ProtFlags::empty(), MapFlags::PRIVATE)
        }?;
        let mut pages = Self { reserved, len };
        let (start, access) = (pages.start().cast(), ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: this replaces only a part of what has just been reserved.
        unsafe { mmap(start, len, access, MapFlags::SHARED | MapFlags::FIXED, &file, 0) }?;
        // The kernel leaves alone a stretch that has no page at all.
        pages.bytes_mut().chunks_exact_mut(HUGE_PAGE_BYTES).for_each(|page| page[0] = 0);
        // SAFETY: the range is mapped, and this changes none of its bytes. If it fails, small pages will do.
        unsafe { libc::madvise(start, len - len % HUGE_PAGE_BYTES, MADV_COLLAPSE) };
        Ok((pages, file))
    }

    fn bytes(&self) -> &[u8] {
        // SAFETY: these are mapped for as long as `self` lives. The file cannot shrink, and only this mapping writes it.
        unsafe { std::slice::from_raw_parts(self.start(), self.len) }
    }

    fn bytes_mut(&mut self) -> &mut [u8] {
        // SAFETY: as above.
        unsafe { std::slice::from_raw_parts_mut(self.start(), self.len) }
    }

    fn start(&self) -> *mut u8 {
        self.reserved.cast::<u8>().map_addr(|start| start.next_multiple_of(HUGE_PAGE_BYTES))
    }
}

impl Drop for Mapping {
    #[allow(unsafe_code, reason = "it undoes `new`")]
    fn drop(&mut self) {
        // SAFETY: nothing borrows the mapping any more.
        _ = unsafe { munmap(self.reserved, self.len + HUGE_PAGE_BYTES) };
    }
}

/// A plain copy would first read each line from memory, and only a network card will read these.
#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code, reason = "no safe function stores past the caches")]
fn copy_past_caches(bytes: &[u8], place: &mut [u8]) {
    use std::arch::x86_64::{__m128i, _mm_loadu_si128, _mm_sfence, _mm_stream_si128};
    // SAFETY: a vector is only bytes.
    let (head, vectors, tail) = unsafe { place.align_to_mut::<__m128i>() };
    let (first, rest) = bytes.split_at(head.len());
    let (middle, last) = rest.as_chunks::<16>();
    head.copy_from_slice(first);
    tail.copy_from_slice(last);
    // SAFETY: every such processor has SSE2. Each pointer comes from a reference to a whole vector, and the fence follows.
    unsafe {
        for (vector, bytes) in vectors.iter_mut().zip(middle) {
            _mm_stream_si128(vector, _mm_loadu_si128(bytes.as_ptr().cast()));
        }
        _mm_sfence();
    }
}

#[cfg(not(target_arch = "x86_64"))]
fn copy_past_caches(bytes: &[u8], place: &mut [u8]) {
    place.copy_from_slice(bytes);
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_copy_of_any_length_and_alignment_changes_just_its_place() {
        let bytes = Vec::from_iter(1..=200);
        for (start, len) in (0..64).flat_map(|start| (0..=136).map(move |len| (start, len))) {
            let (mut found, mut expected, bytes) = ([0; 200], [0; 200], &bytes[start / 2..][..len]);
            super::copy_past_caches(bytes, &mut found[start..][..len]);
            expected[start..][..len].copy_from_slice(bytes);
            assert_eq!(found, expected);
        }
    }
}
