/// Picks between rival designs of the data path while they are measured: `CHAINLOAD_TRIAL=name=1,other=2`.
pub fn trial(name: &str, default: usize) -> usize {
    static TRIAL: std::sync::LazyLock<String> =
        std::sync::LazyLock::new(|| std::env::var("CHAINLOAD_TRIAL").unwrap_or_default());
    TRIAL
        .split(',')
        .find_map(|pair| pair.strip_prefix(name)?.strip_prefix('=')?.parse().ok())
        .unwrap_or(default)
}
