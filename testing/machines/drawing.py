"""A picture of one phase: each server's wait, and beneath it what storage sent meanwhile."""

import math
from collections.abc import Iterator, Mapping, Sequence
from html import escape
from typing import Any

WIDTH, MARGIN, SERVERS, STORAGE = 800, 50, 360, 70
COLOURS = ["#0072b2", "#e69f00", "#009e73", "#cc79a7", "#56b4e9", "#d55e00"]
STRUCK = "#bbbbbb"


def svg(title: str, phase: Mapping[str, Any], loads: Sequence[Mapping[str, Any]]) -> str:
    """A bar for each load that ended, the quickest on top. One that a fault struck is grey."""
    bars = sorted((it.get("serving", it["wait"]), it["node"], it["model"], it["struck"]) for it in loads)
    marks = {"floor": phase["floors"][0]} if phase.get("floors") else {}
    if limit := phase["limits"].get("serving", phase["limits"].get("slowest")):
        marks["limit"] = limit
    served = dict(phase.get("served", []))
    seconds = max([1, *(bar[0] for bar in bars), *marks.values(), *(second + 1 for second in served)])
    models = sorted({bar[2] for bar in bars})
    colours = {model: COLOURS[at % len(COLOURS)] for at, model in enumerate(models)}
    scale, top, bottom = (WIDTH - 2 * MARGIN) / seconds, MARGIN + 10, MARGIN + 40 + SERVERS + STORAGE

    def parts() -> Iterator[str]:
        yield text(MARGIN, 20, title)
        for at, model in enumerate(models[: len(COLOURS)]):
            yield text(MARGIN + at * 110, 40, model, colours[model])
        for at, (wait, node, model, is_struck) in enumerate(bars):
            height, colour = SERVERS / len(bars), STRUCK if is_struck else colours[model]
            yield box(
                MARGIN, top + at * height, wait * scale, height, colour, f"{node}, {model}: {wait:.1f} s"
            )
        most = max([1, *served.values()])
        yield text(MARGIN, bottom - STORAGE - 6, f"storage, up to {most / 1e6:.3g} MB/s")
        for second, count in served.items():
            height, tip = STORAGE * count / most, f"{count / 1e6:.3g} MB"
            yield box(MARGIN + second * scale, bottom - height, scale, height, "#777777", tip)
        for at, (name, moment) in enumerate(marks.items()):
            yield box(MARGIN + moment * scale, top, 1, bottom - top, "black", name)
            yield text(MARGIN + moment * scale - 70, top + 12 + 14 * at, f"{name} {moment:.1f} s")
        for second in range(0, int(seconds) + 1, 5 * math.ceil(seconds / 60)):
            yield text(MARGIN + second * scale, bottom + 16, f"{second} s")

    size = f'width="{WIDTH}" height="{bottom + 30}"'
    start = f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="12">'
    return "\n".join([start, f'<rect {size} fill="white"/>', *parts(), "</svg>\n"])


def text(x: float, y: float, words: str, colour: str = "black") -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" fill="{colour}">{escape(words)}</text>'


def box(x: float, y: float, width: float, height: float, colour: str, tip: str) -> str:
    place = f'x="{x:.2f}" y="{y:.2f}" width="{width:.2f}" height="{height:.2f}"'
    return f'<rect {place} fill="{colour}" shape-rendering="crispEdges"><title>{escape(tip)}</title></rect>'
