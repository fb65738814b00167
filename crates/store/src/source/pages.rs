//! Finds the next page of a listing in its `Link` headers (RFC 8288).

use reqwest::header::{HeaderMap, LINK};
use url::Url;

/// There may be a next page, and we cannot tell where.
#[derive(Debug, PartialEq)]
pub struct Unreadable;

pub fn next(page: &Url, headers: &HeaderMap) -> Result<Option<Url>, Unreadable> {
    let mut doubt = Ok(None);
    for header in headers.get_all(LINK) {
        let header = String::from_utf8_lossy(header.as_bytes());
        for link in split(&header, ',') {
            let parts = link.strip_prefix('<').and_then(|link| link.split_once('>'));
            match parts {
                Some((target, parameters)) if split(parameters, ';').any(says_next) => {
                    return page.join(target).map(|it| Some(at_server_of(page, it))).map_err(|_| Unreadable);
                }
                None if link.to_lowercase().contains("next") => doubt = Err(Unreadable),
                _ => {}
            }
        }
    }
    doubt
}

/// A mirror may leave the hub's own address in a link. The query alone says which page it is.
fn at_server_of(page: &Url, link: Url) -> Url {
    let mut next = if link.origin() == page.origin() { link.clone() } else { page.clone() };
    next.set_query(link.query());
    next
}

fn says_next(parameter: &str) -> bool {
    let (name, value) = parameter.split_once('=').unwrap_or_default();
    let mut words = value.split([' ', '\t', '"', '\'']);
    name.trim().eq_ignore_ascii_case("rel") && words.any(|word| word.eq_ignore_ascii_case("next"))
}

/// At each `separator` that is outside quotes and angle brackets.
fn split(text: &str, separator: char) -> impl Iterator<Item = &str> {
    let (mut closer, mut is_escaped) = (None, false);
    let separates = move |c| {
        match (closer, c) {
            _ if std::mem::take(&mut is_escaped) => {}
            (Some('"'), '\\') => is_escaped = true,
            (Some(end), _) => closer = closer.filter(|_| c != end),
            (None, '<') => closer = Some('>'),
            (None, '"') => closer = Some('"'),
            (None, _) => return c == separator,
        }
        false
    };
    text.split(separates).map(str::trim)
}

#[test]
fn every_lawful_link_is_found_and_a_broken_one_is_not_taken_for_the_last_page() {
    let find = |values: &[&str]| {
        let headers = values.iter().map(|value| (LINK, value.parse().unwrap())).collect();
        next(&"http://hub/a".parse().unwrap(), &headers).map(|url| url.map(String::from))
    };
    for values in [
        &["</b,c;d>; rel=next"][..],
        &["</z>; rel=preconnect", r#"</b,c;d> ; REL = "last Next""#],
        &[r#"</z>; title="\", <y>; rel=next"; rel=prev, </b,c;d>; rel="next""#],
    ] {
        assert_eq!(find(values), Ok(Some("http://hub/b,c;d".into())), "{values:?}");
    }
    assert_eq!(find(&["<https://other/b?page=2>; rel=next"]), Ok(Some("http://hub/a?page=2".into())));
    assert_eq!(find(&["</next>; rel=prev"]), Ok(None));
    assert_eq!(find(&["/b; rel=next"]), Err(Unreadable));
}
