# Sourced by scripts/test: its stages, and what runs them side by side.

# The stages of one wave run side by side. Those whose tests watch a clock come later, and so have the machine.
waves=("lints sweeps upgrade hub_clients vllm" rust "python checker")
sweeps='test(a_thousand_random_fleets)'

stage_build() {
    cargo nextest run --locked --workspace --no-run
}

stage_packages() {
    pip install --quiet --editable './python[test]'
}

# What only computes runs under `nice`, so that it takes no time from tests that watch a clock.
stage_lints() {
    cargo fmt --all --check
    ruff format --no-cache --check python testing
    ruff check --no-cache python testing
    ruff format --no-cache --check --config python/pyproject.toml crates/cli/hook
    ruff check --no-cache --config python/pyproject.toml scripts/links crates/cli/hook
    (cd python && nice -n 19 mypy --cache-dir "$target/mypy")
    (cd testing/machines && nice -n 19 mypy --cache-dir "$target/mypy-machines")
    scripts/licences
    scripts/links
    # Cargo locks its folder while it works, and the other stages would wait for that.
    nice -n 19 cargo clippy --locked --workspace --all-targets --target-dir "$target/lints" -- -D warnings
}

stage_rust() {
    cargo nextest run --locked --workspace -E "not $sweeps"
    timeout 10m cargo test --locked --workspace --doc --quiet
}

stage_sweeps() {
    nice -n 19 cargo nextest run --locked --workspace -E "$sweeps"
}

stage_upgrade() {
    timeout 30m scripts/test-upgrade
}

stage_python() {
    (cd python && pytest -p no:cacheprovider --numprocesses auto --maxprocesses 8 --dist worksteal --durations 5)
    (cd testing/machines && pytest -p no:cacheprovider --timeout 120)
}

# The clients' Python lacks our package, as a user's may. The older ones lie in a folder of their own, for PYTHONPATH.
stage_hub_clients() {
    local clients=$target/hub-clients lists=python/tests/hub_clients
    [[ -x $clients/bin/pip ]] || python3 -m venv "$clients"
    "$clients/bin/pip" install --quiet --requirement $lists/new.txt
    "$clients/bin/pip" install --quiet --no-deps --upgrade --target "$clients/old" --requirement $lists/old.txt
    cd python && CHAINLOAD_TEST_HUB_CLIENTS=$clients pytest -p no:cacheprovider --numprocesses 4 tests/hub_clients
}

stage_checker() {
    if [[ ,${CHAINLOAD_TEST_WITHOUT:-}, == *,root,* ]]; then
        echo "testing/checker (needs root)" >>"$CHAINLOAD_TEST_SKIPS"
        return
    fi
    timeout 20m testing/checker/check "$CHAINLOAD_TEST_BINARY" --seeds 1 --seconds 40 --apart --jobs 7 --out "$target/checker" \
        --only storms copies ranges wiretap early combinations labels staging catalog spoilt restarts following
}

# A part of scripts/test-engines.
stage_vllm() {
    if [[ $(uname -m) != x86_64 || ${CHAINLOAD_TEST_WITHOUT:-} =~ root|mount|fuse ]]; then
        echo "python/tests/engines (needs x86-64, root, mount and fuse)" >>"$CHAINLOAD_TEST_SKIPS"
        return
    fi
    source scripts/prepare.sh
    source scripts/prepare-vllm.sh
    nice -n 10 pytest -p no:cacheprovider --numprocesses 3 -m short python/tests/engines/test_{follow,weights_last,apart,split,gaps}.py
}

# Runs the stages, one for every four cores at a time. Shows each one's output as it ends, and fails if any did.
run_stages() {
    mkdir -p "$target/logs"
    printf '%s\n' "$@" | xargs --max-args 1 --max-procs $((($(nproc) + 3) / 4)) \
        bash -c 'target=$0; source scripts/stages.sh; run_stage "$1"' "$target" && return
    step "FAILED: $(cd "$target/logs" && grep -l '^== .* FAILED' "$@" | xargs). The output is above, and in $target/logs"
    exit 1
}

run_stage() {
    local log=$target/logs/$1 verdict=passed
    echo "== $1 has begun"
    # Not followed by `||`, under which -e would have no effect.
    (set -euo pipefail; "stage_$1") &>"$log"
    (($? == 0)) || verdict=FAILED
    echo "== $1 $verdict after $SECONDS s" >>"$log"
    flock "$target/logs" cat "$log"
    [[ $verdict == passed ]]
}
