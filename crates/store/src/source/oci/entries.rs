//! Walks a tar's entries. The `tar` crate's own walk splits an extended header at line feeds, which a value may hold, so
//! here its records are read by their lengths.

use std::io::{self, Read};

use tar::{EntryType, Header};

const BLOCK_BYTES: u64 = 512;
/// As in Go's reader, which container runtimes use.
const MAX_EXTENSION_BYTES: u64 = 1 << 20;

/// Reading it gives the bytes of the last entry.
pub struct Entries<R> {
    bytes: R,
    skip: fn(&mut R, u64) -> io::Result<()>,
    position: u64,
    /// Of the last entry's bytes.
    end: u64,
}

pub struct Entry {
    pub path: Vec<u8>,
    pub link: Vec<u8>,
    pub kind: EntryType,
    pub start: u64,
    pub size: u64,
    /// The keys and values of its extended header, or its own if it is a global one.
    pub records: Records,
}

type Records = Vec<(Vec<u8>, Vec<u8>)>;

impl<R: Read> Entries<R> {
    pub fn new(bytes: R) -> Self {
        Self::skipping_by(bytes, |bytes, len| match io::copy(&mut bytes.take(len), &mut io::sink())? {
            count if count < len => Err(io::ErrorKind::UnexpectedEof.into()),
            _ => Ok(()),
        })
    }

    pub fn skipping_by(bytes: R, skip: fn(&mut R, u64) -> io::Result<()>) -> Self {
        Self { bytes, skip, position: 0, end: 0 }
    }

    pub fn next_entry(&mut self) -> io::Result<Option<Entry>> {
        let (mut name, mut link, mut extended) = (None, None, None);
        while let Some(header) = self.next_header()? {
            let extension = match header.entry_type() {
                EntryType::GNULongName => &mut name,
                EntryType::GNULongLink => &mut link,
                EntryType::XHeader | EntryType::XGlobalHeader => &mut extended,
                kind if kind.as_byte() == b'X' => return Err(unclear("an extended header of Solaris")),
                _ => return self.describe(&header, [name, link, extended]).map(Some),
            };
            if extension.replace(self.read_extension(&header)?).is_some() {
                return Err(io::Error::other("an entry has two extended headers of one kind"));
            }
            if header.entry_type() == EntryType::XGlobalHeader {
                if name.is_some() || link.is_some() {
                    return Err(unclear("a long name before a global header"));
                }
                let mut header = header;
                header.set_size(0);
                return self.describe(&header, [name, link, extended]).map(Some);
            }
        }
        name.or(link).or(extended).map_or(Ok(None), |_| Err(io::ErrorKind::UnexpectedEof.into()))
    }

    fn describe(
        &mut self,
        header: &Header,
        [name, link, extended]: [Option<Vec<u8>>; 3],
    ) -> io::Result<Entry> {
        let senseless = || {
            let name = String::from_utf8_lossy(&header.path_bytes()).into_owned();
            io::Error::other(format!("{name} has an extended header that makes no sense"))
        };
        let records = parse_records(&extended.unwrap_or_default()).ok_or_else(senseless)?;
        let record = |key: &[u8]| records.iter().find(|it| it.0 == key).map(|it| it.1.clone());
        let long = |text: Option<Vec<u8>>| text.map(|it| it.into_iter().take_while(|&it| it != 0).collect());
        let size = match record(b"size") {
            Some(digits) => number(&digits).ok_or_else(senseless)?,
            None => header.entry_size()?,
        };
        // The map of a sparse file may go on in blocks of its own, which its size leaves out.
        let mut goes_on =
            header.entry_type().is_gnu_sparse() && header.as_gnu().is_some_and(|it| it.is_extended());
        while goes_on {
            let mut map = tar::GnuExtSparseHeader::new();
            self.begin(BLOCK_BYTES)?.read_exact(map.as_mut_bytes())?;
            goes_on = map.is_extended();
        }
        Ok(Entry {
            path: long(name).or(record(b"path")).unwrap_or_else(|| header.path_bytes().into()),
            link: long(link)
                .or(record(b"linkpath"))
                .or(header.link_name_bytes().map(Into::into))
                .unwrap_or_default(),
            kind: header.entry_type(),
            start: self.begin(size)?.position,
            size,
            records,
        })
    }

    /// `None` at the end of the bytes, or after a block of zeros.
    fn next_header(&mut self) -> io::Result<Option<Header>> {
        let start = self.end.next_multiple_of(BLOCK_BYTES);
        (self.skip)(&mut self.bytes, start - self.position)?;
        self.position = start;
        let mut block = Vec::new();
        match self.begin(BLOCK_BYTES)?.read_to_end(&mut block)? as u64 {
            1..BLOCK_BYTES => return Err(io::ErrorKind::UnexpectedEof.into()),
            _ if block.iter().all(|&byte| byte == 0) => return Ok(None),
            _ => {}
        }
        let mut header = Header::from_byte_slice(&block).clone();
        let given = header.cksum()?;
        header.set_cksum();
        if given == header.cksum()? {
            Ok(Some(header))
        } else {
            Err(io::Error::other("a header's checksum is wrong"))
        }
    }

    fn read_extension(&mut self, header: &Header) -> io::Result<Vec<u8>> {
        let size @ ..=MAX_EXTENSION_BYTES = header.entry_size()? else {
            return Err(io::Error::other("a name or an extended header is too long"));
        };
        let mut bytes = vec![0; size as usize];
        self.begin(size)?.read_exact(&mut bytes).map(|()| bytes)
    }

    fn begin(&mut self, size: u64) -> io::Result<&mut Self> {
        let end = self.position.checked_add(size).filter(|&it| i64::try_from(it).is_ok());
        self.end = end.ok_or(io::ErrorKind::UnexpectedEof)?;
        Ok(self)
    }
}

impl<R: Read> Read for Entries<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = (&mut self.bytes).take(self.end - self.position).read(buffer)?;
        self.position += count as u64;
        Ok(count)
    }
}

fn unclear(what: &str) -> io::Error {
    io::Error::other(format!("it has {what}, on which unpackers differ"))
}

/// Each is `LENGTH KEY=VALUE` and a line feed, all of which the length counts.
fn parse_records(mut rest: &[u8]) -> Option<Records> {
    let mut records = Vec::new();
    while !rest.is_empty() {
        let digits = rest.iter().position(|&byte| byte == b' ')?;
        let len = usize::try_from(number(&rest[..digits])?).ok()?;
        let record = rest.split_off(..len)?.get(digits + 1..)?.strip_suffix(b"\n")?;
        let (key, value) = record.split_at(record.iter().position(|&byte| byte == b'=')?);
        records.push((key.into(), value[1..].into()));
    }
    Some(records)
}

pub fn number(digits: &[u8]) -> Option<u64> {
    str::from_utf8(digits).ok()?.parse().ok()
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn no_value_poses_as_a_record_and_no_damage_causes_a_panic(note: Vec<u8>, name in "[a-z]{1,200}", flip: (usize, u8)) {
        let (mut tar, note) = (tar::Builder::new(Vec::new()), [&note, &b"\n13 path=evil\n9 size=1\n"[..]].concat());
        tar.append_pax_extensions([("SCHILY.xattr.user.note", &note[..]), ("size", b"7")])?;
        let mut header = Header::new_gnu();
        header.set_size(0);
        tar.append_data(&mut header, &name, &b"weights"[..])?;
        let mut tar = tar.into_inner()?;
        let mut entries = Entries::new(&tar[..]);
        assert_eq!(entries.next_entry()?.unwrap().path, name.as_bytes());
        assert!(io::read_to_string(&mut entries)? == "weights" && entries.next_entry()?.is_none());

        tar[flip.0 % 2048] ^= flip.1;
        let mut entries = Entries::new(&tar[..]);
        while let Ok(Some(_)) = entries.next_entry() {}
    }
}
