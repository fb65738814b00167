//! What a file's name says: its format, its place among numbered shards, or that a downloader is still at it.

/// Endings that only weights have.
const WEIGHTS: [&str; 10] =
    ["safetensors", "gguf", "pt", "pth", "onnx", "h5", "keras", "msgpack", "ot", "tflite"];
/// Endings that weights share with other things.
const MAYBE_WEIGHTS: [&str; 7] = ["bin", "ckpt", "npz", "pt2", "mar", "zip", "tensors"];
/// What downloaders add to a name until the file is whole.
const UNFINISHED: [&str; 6] = [".incomplete", ".crdownload", ".filepart", "_.gstmp", ".!qB", ARIA2];
/// The same, but a sound file may end so too.
const MAYBE_UNFINISHED: [&str; 6] =
    [".part", ".partial", ".download", ".downloadInProgress", ".tmp", ".temp"];
/// aria2 writes under the final name, and keeps this beside the file until it is whole.
pub const ARIA2: &str = ".aria2";

/// The folder, with its slash, and the name.
pub fn split(path: &str) -> (&str, &str) {
    path.split_at(path.rfind('/').map_or(0, |at| at + 1))
}

/// Empty for macOS's `._NAME`, which holds only the attributes of NAME.
pub fn ending(path: &str) -> &str {
    let name = split(path).1;
    name.rsplit_once('.').filter(|_| !name.starts_with("._")).map_or("", |(_, ending)| ending)
}

pub fn is_weights(path: &str) -> bool {
    WEIGHTS.contains(&ending(path)) || ending(path) == "bin" && split(path).1.contains("model")
}

pub fn may_be_weights(path: &str) -> bool {
    is_weights(path) || MAYBE_WEIGHTS.contains(&ending(path))
}

pub fn may_be_pickle(path: &str) -> bool {
    may_be_weights(path) || ["pkl", "pickle", "pdparams"].contains(&ending(path))
}

/// Such as `model.safetensors.index.json`, or `pytorch_model.bin.index.fp16.json`.
pub fn is_index(path: &str) -> bool {
    let parts = || split(path).1.split('.').skip(1);
    ending(path) == "json"
        && parts().any(|part| part == "index")
        && parts().any(|part| WEIGHTS.contains(&part) || MAYBE_WEIGHTS.contains(&part))
}

/// The file that a downloader's leftover was to become.
pub fn download_of(path: &str) -> Option<String> {
    let without = |marks: &[&str]| marks.iter().find_map(|mark| path.strip_suffix(mark));
    // huggingface_hub, rclone and the AWS CLI add hexadecimal digits. Decimal ones are a date, or a trainer's step.
    let is_random = |end: &str| {
        end.bytes().all(|it| it.is_ascii_hexdigit()) && !end.bytes().all(|it| it.is_ascii_digit())
    };
    let without_digits = |path: &'_ str| match path.rsplit_once('.') {
        Some((stem, end)) if end.len() >= 8 && is_random(end) => stem.to_owned(),
        _ => path.to_owned(),
    };
    // rsync writes `.NAME.XXXXXX`.
    let (folder, name) = split(path);
    let hidden = name.strip_prefix('.').and_then(|it| it.rsplit_once('.')).filter(|(_, end)| end.len() == 6);
    let guess = match hidden {
        Some((name, _)) => format!("{folder}{name}"),
        None => without_digits(without(&MAYBE_UNFINISHED).unwrap_or(path)),
    };
    without(&UNFINISHED).map(without_digits).or(Some(guess).filter(|it| it != path && is_weights(it)))
}

/// The shards whose paths differ only in the first number of `-00001-of-00003` or `.part1of3`.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Series<'a> {
    before: &'a str,
    after: &'a str,
    pub count: u32,
}

impl<'a> Series<'a> {
    /// With the shard's own number, as it is written.
    pub fn of(path: &'a str) -> Option<(Self, &'a str)> {
        let is_digit = |it: char| it.is_ascii_digit();
        let around = |at: usize, word: &str| {
            let (before, after) = (path[..at].trim_end_matches(is_digit), &path[at..]);
            let end = after[word.len()..].trim_start_matches(is_digit);
            let count = after[word.len()..after.len() - end.len()].parse().ok()?;
            let (series, number) = (Self { before, after, count }, &path[before.len()..at]);
            let is_piece =
                series.starts_at_zero() || before.strip_suffix(".part").is_some_and(may_be_weights);
            let is_shard = if end.is_empty() { is_piece } else { may_be_weights(path) && !end.contains('/') };
            // `2of4` is also a kind of sparsity, and `fold_1_of_5` is a whole model.
            let noun = before.trim_end_matches(['-', '_', '.']);
            let counts_shards = word == "-of-"
                || number.len() > 1 && number.starts_with('0')
                || ["part", "shard", "split"].iter().any(|it| noun.ends_with(it));
            (is_shard && counts_shards && number.parse().is_ok_and(|it: u32| it <= count))
                .then_some((series, number))
        };
        let mut words = ["-of-", "_of_", "of"].into_iter().flat_map(|word| path.rmatch_indices(word));
        words.find_map(|(at, word)| around(at, word))
    }

    /// TensorFlow's always do.
    pub fn starts_at_zero(&self) -> bool {
        self.before.ends_with(".data-")
    }

    pub fn path(&self, number: u32, digits: usize) -> String {
        format!("{}{number:0digits$}{}", self.before, self.after)
    }
}
