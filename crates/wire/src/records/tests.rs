use std::io::{self, ErrorKind};
use std::task::{Context, Poll, Waker};

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use tokio::io::{AsyncReadExt, ReadBuf};

use super::cipher::RECORDS_A_KEY;
use super::*;

fn cipher() -> Cipher {
    Cipher::new(16, &[1; 32])
}

fn now<T>(poll: impl FnOnce(&mut Context) -> Poll<T>) -> T {
    let Poll::Ready(done) = poll(&mut Context::from_waker(Waker::noop())) else {
        panic!("memory never waits")
    };
    done
}

fn records(contents: &[&[u8]]) -> Vec<Vec<u8>> {
    let (mut cipher, mut records) = (cipher(), vec![Vec::new(); contents.len()]);
    contents.iter().zip(&mut records).for_each(|(content, record)| _ = cipher.seal(content, record, 0));
    records
}

/// All that is handed on, in reads of so many bytes, and how it ends. The first `early` bytes come by themselves.
fn open(wire: &[u8], early: usize, read_bytes: usize) -> (Vec<u8>, Result<(), ErrorKind>) {
    let (mut opener, mut socket) = (Opener::new(cipher(), Vec::new()), wire[..early].chain(&wire[early..]));
    let (mut all, mut buffer) = (Vec::new(), vec![0; read_bytes]);
    loop {
        let mut out = ReadBuf::new(&mut buffer);
        let end = now(|cx| opener.poll_read(&mut socket, cx, &mut out));
        if end.is_err() {
            now(|cx| opener.poll_read(&mut socket, cx, &mut out)).expect_err("it went on after an error");
        }
        if out.filled().is_empty() {
            return (all, end.as_ref().map_err(io::Error::kind).copied());
        }
        all.extend(out.filled());
    }
}

proptest! {
    #[test]
    fn what_is_written_is_read_however_it_is_divided(
        writes in vec((prop_oneof![0..100usize, 0..400_000usize], any::<bool>()), 0..5),
        is_long: bool,
        early: Index,
        read_bytes in prop_oneof![50..100usize, 100..400_000usize],
    ) {
        let (mut sealer, mut wire, mut all) = (Sealer::new(cipher()), Vec::new(), Vec::new());
        sealer.stride = if is_long { Stride::LONG } else { Stride::SHORT };
        let mut noise = blake3::Hasher::new().finalize_xof();
        for (len, is_ahead) in writes {
            let mut bytes = vec![0; len];
            noise.fill(&mut bytes);
            match is_ahead {
                true => sealer.write_ahead(&bytes),
                false => bytes.truncate(now(|cx| sealer.poll_write(&mut wire, cx, &bytes))?),
            }
            all.extend(bytes);
        }
        now(|cx| sealer.poll_flush(&mut wire, cx))?;
        prop_assert!(open(&wire, early.index(wire.len() + 1), read_bytes) == (all, Ok(())));
    }

    #[test]
    fn only_whole_records_before_any_damage_are_read(
        at: Index, removed in 0..60usize, added in vec(any::<u8>(), 0..60), read_bytes in 1..20usize,
    ) {
        let sound = records(&[b"aaaa", b"bbbb", b"cccc"]).concat();
        let (mut wire, at) = (sound.clone(), at.index(sound.len()));
        wire.splice(at..sound.len().min(at + removed), added);
        let intact = wire.iter().zip(&sound).take_while(|(a, b)| a == b).count() / (sound.len() / 3);
        let (read, end) = open(&wire, 0, read_bytes);
        prop_assert_eq!(read, &b"aaaabbbbcccc"[..4 * intact]);
        prop_assert_eq!(end.is_ok(), wire.len() == intact * sound.len() / 3);
    }
}

#[test]
fn a_record_that_is_repeated_or_out_of_turn_is_refused() {
    let records = records(&[b"a", b"b", b"c"]);
    for order in [[0, 0, 1], [0, 2, 1]] {
        let wire = order.map(|at| records[at].clone()).concat();
        assert_eq!(open(&wire, 0, 9), (b"a".into(), Err(ErrorKind::InvalidData)));
    }
}

#[test]
fn an_empty_or_oversized_record_is_refused_by_its_header() {
    for len in [0, MAX_CONTENT_BYTES + 1] {
        let wire = &records(&[&vec![0; len]])[0];
        assert_eq!(open(&wire[..HEADER_BYTES], 0, 9), (Vec::new(), Err(ErrorKind::InvalidData)));
    }
}

/// The expected bytes are from a second implementation, in Python, of RFC 10032 and of the description in `docs/reference/encryption.md`.
#[test]
fn records_are_as_documented_before_and_after_the_key_changes() {
    let short = [
        "03000000da73c189abf6fa7bebe749144cb6eb2f9b60c1",
        "0300000040a70280adb566b84dce751e70fa8be1046c0a",
        "0300000033dadc302f44e508fcbfcdf5bc197fab9d7710",
    ];
    let long = [
        "03000000cec70a51fe42652e3bd2be10b8a338fa5a6de2",
        "030000006521465b9582c61dfee7ffbe10993f25711a46",
        "03000000941899a61215c07220b71c259785fa54b8f0a3",
    ];
    for (key_bytes, expected) in [(16, short), (32, long)] {
        let (mut cipher, mut record) = (Cipher::new(key_bytes, &[1; 32]), Vec::new());
        for (skipped, expected) in [0, RECORDS_A_KEY - 2, 0].into_iter().zip(expected) {
            (0..skipped).for_each(|_| _ = cipher.next_nonce());
            cipher.seal(b"hop", &mut record, 0);
            assert_eq!(String::from_iter(record.iter().map(|byte| format!("{byte:02x}"))), expected);
        }
    }
}

impl Room for Vec<u8> {
    fn put(&mut self, offset: usize, OffTheWire(record): OffTheWire) -> bool {
        self.get_mut(offset..offset + record.len()).map(|place| place.copy_from_slice(record)).is_some()
    }
}

/// The link's record with the secret.
const ANNOUNCEMENT_BYTES: usize = HEADER_BYTES + 32 + TAG_BYTES;

type Records = (Vec<u8>, Sealed);

/// One link's parcels.
fn parcels(contents: &[&[u8]]) -> Vec<Vec<u8>> {
    let mut sealer = Sealer::new(cipher());
    Vec::from_iter(contents.iter().map(|content| {
        let mut wire = Vec::new();
        sealer.begin_parcel().unwrap();
        sealer.write_ahead(content);
        sealer.end_parcel();
        now(|cx| sealer.poll_flush(&mut wire, cx)).unwrap();
        wire
    }))
}

/// Its content, and its records if they fitted in the room.
fn open_parcel(
    (opener, socket): &mut (Opener, impl tokio::io::AsyncRead + Unpin),
    (len, read_bytes): (usize, usize),
    room_bytes: usize,
) -> io::Result<(Vec<u8>, Option<Records>)> {
    let (mut content, mut filled) = (vec![0; len], 0);
    opener.expect_parcel(Some(Box::new(vec![0u8; room_bytes])));
    while filled < len {
        let mut out = ReadBuf::new(&mut content[filled..len.min(filled + read_bytes)]);
        now(|cx| opener.poll_read(socket, cx, &mut out))?;
        filled += std::num::NonZero::new(out.filled().len()).ok_or(ErrorKind::UnexpectedEof)?.get();
    }
    let records = |room: Box<dyn std::any::Any>, len| room.downcast::<Vec<u8>>().unwrap()[..len].to_vec();
    Ok((content, opener.end_parcel()?.map(|(room, sealed)| (records(room, sealed.len), sealed))))
}

proptest! {
    #[test]
    fn a_parcel_is_kept_as_it_came_if_it_fits_and_then_opens_on_another_link(
        sizes in vec((prop_oneof![1..100usize, 1..200_000usize], 0..400_000usize), 1..4),
        early: Index,
        read_bytes in prop_oneof![50..100usize, 100..400_000usize],
    ) {
        let mut noise = blake3::Hasher::new().finalize_xof();
        let mut contents = Vec::from_iter(sizes.iter().map(|&(len, _)| vec![0; len]));
        contents.iter_mut().for_each(|content| noise.fill(content));
        let parcels = parcels(&Vec::from_iter(contents.iter().map(Vec::as_slice)));
        let wire = parcels.concat();
        let (before, after) = wire.split_at(early.index(wire.len()));
        let mut link = (Opener::new(cipher(), Vec::new()), before.chain(after));
        for (((len, room_bytes), content), parcel) in sizes.into_iter().zip(contents).zip(&parcels) {
            let (read, kept) = open_parcel(&mut link, (len, read_bytes), room_bytes)?;
            prop_assert!(read == content);
            let Some((records, sealed)) = kept else {
                prop_assert!(room_bytes < parcel.len() - ANNOUNCEMENT_BYTES);
                continue;
            };
            prop_assert!(records == parcel[ANNOUNCEMENT_BYTES..]);
            let next = [Sealer::new(Cipher::new(16, &[2; 32])).announce(&sealed.key), records].concat();
            let mut next = (Opener::new(Cipher::new(16, &[2; 32]), Vec::new()), &next[..]);
            prop_assert!(open_parcel(&mut next, (len, read_bytes), 0)?.0 == content);
        }
    }

    #[test]
    fn a_parcel_with_any_bit_flipped_is_refused(at: Index, bit in 0..8u8, room_bytes in 0..200usize) {
        let mut wire = parcels(&[b"aaaa"]).concat();
        let at = at.index(wire.len());
        wire[at] ^= 1 << bit;
        let mut link = (Opener::new(cipher(), Vec::new()), &wire[..]);
        prop_assert!(open_parcel(&mut link, (4, 4), room_bytes).is_err());
    }
}

#[test]
fn a_parcel_opens_only_after_its_own_secret_and_must_end_where_its_reader_does() {
    let [a, b] = parcels(&[b"aaaa", b"aaaa"]).try_into().unwrap();
    let swapped = [&a[..ANNOUNCEMENT_BYTES], &b[ANNOUNCEMENT_BYTES..]].concat();
    let (bare, short_secret) = (a[ANNOUNCEMENT_BYTES..].to_vec(), records(&[b"a", b"aaaa"]).concat());
    for (wire, len, is_sound) in [
        (&a, 4, true),
        (&a, 3, false),
        (&b, 4, false),
        (&swapped, 4, false),
        (&bare, 4, false),
        (&short_secret, 4, false),
    ] {
        let mut link = (Opener::new(cipher(), Vec::new()), &wire[..]);
        assert_eq!(open_parcel(&mut link, (len, 4), 100).is_ok(), is_sound);
    }
}

#[test]
fn a_parcel_does_not_go_on_over_a_link_with_a_stronger_cipher() {
    let key = ParcelKey::draw_for(&cipher()).unwrap();
    assert_eq!(
        [16, 32].map(|bytes| Sealer::new(Cipher::new(bytes, &[1; 32])).can_announce(&key)),
        [true, false]
    );
}
