//! Sizes and durations, as people write them.

use std::time::{Duration, SystemTime};

use bytesize::ByteSize;

/// The last second of the year 9999, beyond which a date cannot be shown.
const LATEST_UNIX_SECONDS: u64 = 253_402_300_799;

pub fn parse_size(text: &str) -> Result<u64, &'static str> {
    // `Gb` is how links are given, in bits. `gb` is only bytes, typed in a hurry.
    if text.trim_end().ends_with('b') && text.contains(char::is_uppercase) {
        return Err("a small `b` means bits; give bytes, as in 5MB for 40Mb");
    }
    text.parse().map(|size: ByteSize| size.0).map_err(|_| "a size looks like 640GB, 4MiB or 4096")
}

pub fn parse_duration(text: &str) -> Result<Duration, &'static str> {
    let seconds = text.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    seconds.or_else(|| humantime::parse_duration(text).ok()).ok_or("a duration looks like 90, 500ms or 5m")
}

pub fn size(bytes: u64) -> String {
    ByteSize(bytes).display().si().to_string()
}

pub fn date(unix_seconds: u64) -> String {
    let since_epoch = Duration::from_secs(unix_seconds.min(LATEST_UNIX_SECONDS));
    humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + since_epoch).to_string()
}

pub fn time_left(seconds: u64) -> String {
    match seconds {
        ..120 => format!("{seconds} s left"),
        120..7200 => format!("{} min left", seconds / 60),
        _ => format!("{} h left", seconds / 3600),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_are_decimal_binary_or_plain() {
        assert_eq!(["640GB", "4MiB", "4097"].map(parse_size), [Ok(640_000_000_000), Ok(4 << 20), Ok(4097)]);
        assert!(parse_size("big").is_err() && parse_size("-1").is_err());
    }

    #[test]
    fn bits_are_not_taken_for_bytes() {
        assert_eq!(["40Mb", "1 Gib", "40mb"].map(|it| parse_size(it).ok()), [None, None, Some(40_000_000)]);
    }

    #[test]
    fn a_bare_duration_is_in_seconds() {
        assert_eq!(parse_duration("1.5"), parse_duration("1500ms"));
        assert!(parse_duration("-1").is_err());
    }
}
