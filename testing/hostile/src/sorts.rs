//! A sample of each variant of a message, found by decoding, so that a new one needs no seed written for it.

use std::{collections::BTreeMap, fmt::Debug};

use serde::de::DeserializeOwned;

/// Every sort that three bytes and then zeros decode to.
pub fn blanks<T: DeserializeOwned + Debug>() -> Vec<T> {
    let starts = (0..64).flat_map(|a| (0..16).flat_map(move |b| [[a, b, 0], [a, b, 1]]));
    let decode = |start: [u8; 3]| postcard::from_bytes(&[&start[..], &[0; 64]].concat()).ok();
    let by_sort = |message: T| (format!("{message:?}").replace(char::is_numeric, ""), message);
    starts.filter_map(decode).map(by_sort).collect::<BTreeMap<_, _>>().into_values().collect()
}

/// Fails if `T` has a variant that none of `samples` is.
#[cfg(test)]
#[track_caller]
pub fn assert_every_variant<T: DeserializeOwned + Debug>(samples: impl IntoIterator<Item = T>) {
    let name = |sample| format!("{sample:?}").chars().take_while(char::is_ascii_alphanumeric).collect();
    let found: Vec<String> = samples.into_iter().map(name).collect();
    // "unknown variant `?`, expected one of `A`, `B`"
    let complain = |text| serde_json::from_str::<T>(text).expect_err("no variant is called that").to_string();
    // A message is read as a sequence, which may begin with an annex. That is never a message by itself.
    let complaint = complain(r#""?""#);
    let complaint = if complaint.contains("annex") { complain(r#"["?"]"#) } else { complaint };
    let variants: Vec<_> = complaint.split('`').skip(3).step_by(2).filter(|&it| it != "Annex").collect();
    assert!(variants.len() > 1, "no variants in: {complaint}");
    let missing: Vec<_> = variants.into_iter().filter(|it| !found.iter().any(|name| name == it)).collect();
    assert!(missing.is_empty(), "no seed is a {missing:?}");
}
