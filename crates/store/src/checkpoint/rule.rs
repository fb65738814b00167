//! The rule: a checkpoint is refused only if its own files prove that something is absent. What is merely odd gets a
//! warning, since sound repositories are odd in many ways.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    claim::Claim,
    names::{self, Series},
};

/// A copy in 4 bits is an eighth of one in 32. Anything smaller is a part of the model, or a trainer's state.
const SMALLEST_COPY: u64 = 8;
/// Twice the largest tokenizer. Such a file may be weights in a format that we do not know.
const LARGE_BYTES: u64 = 64 << 20;

/// Each file's size and claim, by its path.
pub type Files<'a> = BTreeMap<&'a str, (u64, Claim)>;

/// Sentences for the publisher, each of which names its file.
#[derive(Debug, Default)]
pub struct Verdict {
    pub faults: Vec<String>,
    pub warnings: Vec<String>,
}

/// `downloads` are the unfinished ones in a downloader's own folder, which is no part of the version.
/// `is_wanted` says of an absent file that the publisher did not leave it out on purpose.
pub fn judge(files: &Files, downloads: &[String], is_wanted: impl Fn(&str) -> bool) -> Verdict {
    let mut verdict = Verdict::default();
    let indexes = verdict.indexes(files, is_wanted);
    let series = verdict.series(files, &indexes);
    verdict.splits(files);
    // Shards are all in one format, so one that is whole shows what the others should be.
    let is_whole = |path: &&str| matches!(files[path].1, Claim::Whole { .. } | Claim::Split { .. });
    let sets = indexes.iter().chain(&series).filter(|set| set.iter().any(is_whole));
    verdict.single_files(files, &sets.flatten().copied().collect());
    verdict.leftovers(files, downloads);
    verdict.formats(files);
    verdict
}

impl Verdict {
    fn add(&mut self, is_fault: bool, sentence: String) {
        if is_fault { self.faults.push(sentence) } else { self.warnings.push(sentence) }
    }

    /// Returns the shards that are there, for each index.
    fn indexes<'a>(&mut self, files: &Files<'a>, is_wanted: impl Fn(&str) -> bool) -> Vec<Vec<&'a str>> {
        let mut sets = Vec::new();
        for (path, (_, claim)) in files {
            let Claim::Index(shard_of) = claim else { continue };
            let named = BTreeSet::from_iter(shard_of.values()).into_iter().map(|name| beside(path, name));
            let (mut there, mut absent) = (Vec::new(), Vec::new());
            for shard in named {
                match files.get_key_value(shard.as_str()) {
                    Some((&shard, _)) => there.push(shard),
                    None => absent.push(shard),
                }
            }
            // With no weights at all in its folder, only the small files have arrived.
            let may_be_stale = |shard| has_weights(files, names::split(path).0) || !is_wanted(shard);
            match &absent[..] {
                [] => self.tensors(path, shard_of.keys(), there.iter().map(|shard| &files[shard].1)),
                [first, ..] if there.is_empty() && may_be_stale(first) => self
                    .add(false, format!("{path} may be stale: none of its shards is here, such as {first}")),
                [first, rest @ ..] => {
                    self.add(true, format!("{path} names {first}, which is missing{}", and_more(rest.len())))
                }
            }
            sets.push(there);
        }
        sets
    }

    /// An engine may fill an absent tensor with random values. That it is tied to another is for the publisher to say.
    fn tensors<'a>(
        &mut self,
        index: &str,
        mut named: impl Iterator<Item = &'a String>,
        shards: impl Iterator<Item = &'a Claim>,
    ) {
        let mut held = BTreeSet::new();
        for claim in shards {
            let Claim::Whole { tensors: Some(tensors) } = claim else { return };
            held.extend(tensors);
        }
        if let Some(tensor) = named.find(|tensor| !held.contains(tensor)) {
            self.add(true, format!("{index} names the tensor {tensor:?}, which none of its shards holds"));
        }
    }

    /// Returns the shards that are there, for each series that no index speaks for. Engines go by the index of a folder
    /// and format, so numbers that disagree with it are those of dropped layers, or of an earlier save.
    fn series<'a>(&mut self, files: &Files<'a>, indexes: &[Vec<&'a str>]) -> Vec<Vec<&'a str>> {
        let kind = |path: &'a str| (names::split(path).0, names::ending(path));
        let indexed: BTreeSet<_> = indexes.iter().flatten().copied().collect();
        let indexed_kinds: BTreeSet<_> = indexed.iter().copied().map(kind).collect();
        let mut all = BTreeMap::<Series, Vec<(&str, &str)>>::new();
        for (path, (series, number)) in files.keys().filter_map(|&path| Some((path, Series::of(path)?))) {
            all.entry(series).or_default().push((path, number));
        }
        all.retain(|_, shards| !shards.iter().any(|(path, _)| indexed.contains(path)));
        let mut sets = Vec::new();
        for (series, shards) in all {
            let (sample, is_used) = (shards[0].0, !indexed_kinds.contains(&kind(shards[0].0)));
            let numbers: BTreeSet<u32> = shards.iter().flat_map(|(_, number)| number.parse()).collect();
            let first = u32::from(!series.starts_at_zero() && !numbers.contains(&0));
            if let Some(gap) = (0..series.count).map(|at| at + first).find(|it| !numbers.contains(it)) {
                let digits = shards.iter().map(|(_, number)| number.len()).min().unwrap_or(0);
                let more = and_more((series.count as usize - 1).saturating_sub(numbers.len()));
                self.add(
                    is_used,
                    format!("{sample} needs {}, which is missing{more}", series.path(gap, digits)),
                );
            }
            sets.extend(is_used.then(|| shards.iter().map(|&(path, _)| path).collect()));
        }
        sets
    }

    /// For GGUF splits that have lost the numbers in their names.
    fn splits(&mut self, files: &Files) {
        let mut all = BTreeMap::<_, (BTreeSet<u64>, Option<&str>)>::new();
        for (&path, (_, claim)) in files {
            let &Claim::Split { number, count } = claim else { continue };
            let (numbers, renamed) = all.entry(count).or_default();
            numbers.insert(number);
            *renamed = renamed.or(Series::of(path).is_none().then_some(path));
        }
        for (count, (numbers, renamed)) in all {
            if let Some((path, gap)) = renamed.zip((0..count).find(|it| !numbers.contains(it))) {
                self.add(true, format!("{path} is one of {count} splits, and split {} is missing", gap + 1));
            }
        }
    }

    fn single_files(&mut self, files: &Files, shards: &BTreeSet<&str>) {
        for (path, (size, claim)) in files {
            let (is_fault, trouble) = match claim {
                Claim::Cut { .. } if *size == 0 => (true, "is empty".into()),
                Claim::Cut { needs: None } => (true, format!("is cut short, at {size} bytes")),
                Claim::Cut { needs: Some(needs) } => {
                    (true, format!("is cut short, at {size} of {needs} bytes"))
                }
                Claim::Pointer => {
                    (true, "is only a pointer to a large file; `git lfs pull` fetches those".into())
                }
                Claim::WebPage => (true, "is a server's error page".into()),
                Claim::Overlong => (shards.contains(path), "goes on after its last tensor".into()),
                Claim::Foreign => (shards.contains(path), "is not in the format that its name gives".into()),
                Claim::Silent | Claim::Whole { .. } | Claim::Split { .. } | Claim::Index(_) => continue,
            };
            self.add(is_fault, format!("{path} {trouble}"));
        }
    }

    /// A leftover beside its finished file is only that of an earlier try.
    fn leftovers(&mut self, files: &Files, downloads: &[String]) {
        for (path, target) in files.keys().filter_map(|path| Some((path, names::download_of(path)?))) {
            let is_fault = path.ends_with(names::ARIA2) || !files.contains_key(target.as_str());
            self.add(is_fault, format!("{path} is left by an unfinished download of {target}"));
        }
        // Their names do not say which files they were to become.
        if let Some(path) = downloads.first() {
            self.add(!has_weights(files, ""), format!("{path} is left by an unfinished download"));
        }
    }

    fn formats(&mut self, files: &Files) {
        let mut all = BTreeMap::<_, (u64, &str)>::new();
        for (&path, (size, _)) in files.iter().filter(|(path, _)| names::is_weights(path)) {
            let variant = ["consolidated", ".fp16"].map(|word| names::split(path).1.contains(word));
            let (bytes, _) = all.entry((names::ending(path), variant)).or_insert((0, path));
            *bytes = bytes.saturating_add(*size);
        }
        let least = all.values().map(|(bytes, _)| bytes / SMALLEST_COPY).max().unwrap_or(0);
        let copies = Vec::from_iter(all.values().filter(|(bytes, _)| *bytes >= least).map(|&(_, path)| path));
        if copies.len() > 1 {
            let advice = "every node loads them all, so --exclude those that your engine does not read";
            self.add(
                false,
                format!("the weights may be here in several formats ({}); {advice}", copies.join(", ")),
            );
        }
    }
}

fn has_weights(files: &Files, folder: &str) -> bool {
    let mut under = files.range(folder..).take_while(|(path, _)| path.starts_with(folder));
    under.any(|(path, (size, _))| names::is_weights(path) || *size >= LARGE_BYTES)
}

/// The path of what `index` calls `name`.
fn beside(index: &str, name: &str) -> String {
    let mut parts = Vec::new();
    for part in names::split(index).0.split('/').chain(name.split('/')) {
        match part {
            "" | "." => {}
            ".." if parts.last().is_some_and(|&last| last != "..") => _ = parts.pop(),
            _ => parts.push(part),
        }
    }
    parts.join("/")
}

fn and_more(count: usize) -> String {
    if count == 0 { String::new() } else { format!(", with {count} more") }
}
