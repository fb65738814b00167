"""The text of docs/benchmarks.md, from its opening in page.md and the saved runs."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

# What `scripts/reproduce` plays, in the page's order. After a colon comes a yardstick.
ROWS = ["serving", "nightly", "fp8", "bad-night", "bad-night:0.2.0", "incompressible", "hundred-gigabit"]
ROWS += ["fast", "bucket", "adapters", "adapters:0.2.0", "split", "training", "returning", "weights"]
ROWS += ["packed", "packed:ring", "packed:torrent", "scattered", "scattered:ring", "scattered:torrent"]
ROWS += ["mixed", "sites", "churn", "trickle"]
PREVIOUS = "0.2.0"
YARDSTICKS = {
    "ring": "a plain TCP ring",
    "torrent": "libtorrent",
    PREVIOUS: f"{PREVIOUS}, which does not encrypt",
}
# Other work on this share of the cores makes a run's times doubtful.
BUSY = 0.1
TARGET = "half-a-minute-2000"
REGION_LIMITS = {"over_floor": "time", "storage_copies": "copies", "agent_cores": "planner's cores"}


def text(runs):
    parts = [Path(__file__).with_suffix(".md").read_text()]
    targets = [run for run in runs if run["name"].startswith(TARGET)]
    runs = [run for run in runs if run not in targets]
    parts += target_section(targets) if targets else []
    regions = [run for run in runs if "median_floor" in run["figures"]]
    runs = [run for run in runs if run not in regions]
    parts += section("On one machine", [run for run in runs if run["machines"] == 1], ROWS)
    parts += section("On separate machines", [run for run in runs if run["machines"] > 1], [])
    return "\n".join([*parts, *(region_section(regions) if regions else [])])


def target_section(runs: list[dict]) -> Iterator[str]:
    """The commit that was measured last, beside the earlier releases that took turns with it."""
    last = next(run for run in reversed(runs) if run["name"] == TARGET)
    yield "## 2,000 cold servers\n"
    yield Path(__file__).with_name("page_target.md").read_text()
    yield f"Commit {last['commit']}, on {last['machines']} machines, with {last['hardware']}.\n"
    rows = defaultdict(list)
    for run in runs:
        if run["commit"] == last["commit"] or run["name"] != TARGET:
            rows[run["phase"], run["name"].partition(":")[2]].append(run)
    lines = ["| phase | slowest | limit | median | copies | coordinator's cores | |"]
    lines.append("| --- | --- |" + " --: |" * 4 + " --- |")
    for (phase, release), row in rows.items():
        # The waits of those that ended would flatter a run in which others did not.
        times = ", ".join("unfinished" if it["problems"] else number(it["figures"]["serving"]) for it in row)
        late = sum(bool(it["problems"]) or "serving" in it["missed"] for it in row)
        cells = [phase + f", {release}" * bool(release), times, number(row[0]["limits"]["serving"])]
        cells += [number(worst(row, key)) for key in ("serving_median", "storage_copies", "agent_cores")]
        cells.append(f"**missed** in {late} of {len(row)}" if late else "")
        lines.append(f"| {' | '.join(cells)} |")
    yield "\n".join(lines) + "\n"


def region_section(runs):
    """A line for each run of the commit that was measured last, and of an earlier release."""
    last = runs[-1]
    yield "## A region comes back\n"
    yield Path(__file__).with_name("page_region.md").read_text()
    yield f"Commit {last['commit']}, on {last['machines']} machines, with {last['hardware']}.\n"
    lines = [
        "| scenario | slowest | limit | floor | median | its floor | copies | planner's cores | etcd's | |"
    ]
    lines.append("| --- |" + " --: |" * 8 + " --- |")
    for run in (run for run in runs if run["commit"] == last["commit"] or ":" in run["name"]):
        figures = run["figures"]
        # The waits of those that ended would flatter a run in which others did not.
        slowest, median = (None if run["problems"] else figures[key] for key in ("slowest", "median"))
        floor = figures.get("floor", 0)
        times = [slowest, run["limits"]["over_floor"] * floor, floor, median, figures["median_floor"]]
        counts = [f"{figures[key]:.2f}" for key in ("storage_copies", "agent_cores", "etcd_cores")]
        missed = ", ".join(REGION_LIMITS.get(key, key) for key in run["missed"])
        outcome = f"**missed:** {missed}" if missed else ""
        outcome = f"**failed:** {', '.join(run['problems'])}" if run["problems"] else outcome
        lines.append(f"| {' | '.join([label(run, True), *map(number, times), *counts, outcome])} |")
    yield "\n".join(lines) + "\n"


def section(title, runs, expected):
    """Only the commit that was measured last, and the yardsticks, which no commit changes."""
    yield f"## {title}\n"
    if not runs:
        yield "No runs are saved.\n"
        return
    commit = runs[-1]["commit"]
    runs = [run for run in runs if run["commit"] == commit or ":" in run["name"]]
    rows = defaultdict(list)
    for run in sorted(runs, key=lambda run: [*ROWS, run["name"]].index(run["name"])):
        rows[run["name"], run["phase"], run["machines"], run["about"]].append(run)
    yield f"Commit {commit}, on {' or '.join(sorted({run['hardware'] for run in runs}))}.\n"
    if any(run["has_unlimited_uplinks"] for run in runs):
        yield "Where each node has a machine of its own, racks' uplinks are not limited.\n"
    phases = Counter(name for name, _ in {key[:2] for key in rows})
    labelled = [(label(row[0], phases[row[0]["name"]] > 1), row) for row in rows.values()]
    yield from table("Until serving", "serving", [it for it in labelled if it[1][0]["has_engine"]])
    yield from table(
        "Until the model is whole", "slowest", [it for it in labelled if not it[1][0]["has_engine"]]
    )
    notes = [f"- {name}: {note}." for name, row in labelled for note in misses(row)]
    if absent := [f"`{name}`" for name in expected if name not in phases]:
        notes.append(f"- Not measured on this commit: {', '.join(absent)}.")
    yield "### Misses\n"
    yield "\n".join(notes or ["None."]) + "\n"


def label(run, with_phase):
    return f"`{run['name']}`" + (f", {run['phase']}" if with_phase else "")


def table(title, figure, rows):
    if not rows:
        return
    prefix = "serving_" if figure == "serving" else ""
    lines = ["| scenario | what | slowest | median | p99 | limit | floor | copies | verdicts | |"]
    lines.append("| --- | --- | --- |" + " --: |" * 6 + " --- |")
    for name, runs in rows:
        first, times = runs[0], [run["figures"].get(figure) for run in runs]
        cells = [number(time) for time in times]
        if len(times) > 1 and all(times):
            cells[times.index(max(times))] = f"**{number(max(times))}**"
        yardstick = YARDSTICKS.get(first["name"].partition(":")[2])
        what = f"The same with {yardstick}" if yardstick else first["about"]
        what += f"; {first['machines']} machines" * (first["machines"] > 1)
        if status := worst(runs, "status"):
            what += f"; `status` took {number(status)}"
        limit = first["limits"].get(figure)
        if "over_floor" in first["limits"]:
            limit = first["limits"]["over_floor"] * first["figures"].get("floor", 0)
        others = [worst(runs, f"{prefix}median"), worst(runs, f"{prefix}p99"), limit, worst(runs, "floor")]
        counts = [worst(runs, "storage_copies"), worst(runs, "verdicts")]
        counts = [
            "" if count is None else f"{count:.{digits}f}"
            for count, digits in zip(counts, (2, 0), strict=True)
        ]
        outcome = "**missed**" if any(run["missed"] for run in runs) else ""
        outcome = "**failed**" if any(run["problems"] for run in runs) else outcome
        cells = [name, what, ", ".join(it or "none" for it in cells), *map(number, others), *counts, outcome]
        lines.append(f"| {' | '.join(cells)} |")
    yield f"### {title}\n"
    yield "\n".join(lines) + "\n"


def misses(runs):
    for key, count in Counter(key for run in runs for key in run["missed"]).items():
        value = worst(runs, key)
        reached = "was not measured" if value is None else f"reached {value:.4g}"
        limit = runs[0]["limits"][key]
        yield f"`{key}` {reached} against a limit of {limit:g}, and missed in {count} of {len(runs)} runs"
    for run in runs:
        yield from (f"seed {run['seed']} failed: {problem}" for problem in run["problems"])
        if run["busy_before"] > BUSY:
            yield f"seed {run['seed']} began on processors that were {run['busy_before']:.0%} busy"


def worst(runs, key):
    return max((run["figures"][key] for run in runs if key in run["figures"]), default=None)


def number(seconds):
    return "" if seconds is None else f"{seconds:.1f}" if seconds >= 10 else f"{seconds:.2f}"
