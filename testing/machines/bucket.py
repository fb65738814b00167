"""The wait for a bucket's first byte, as lines for nginx."""

import shutil
from dataclasses import dataclass
from pathlib import Path

# A range of times is played as so many equally likely ones.
STEPS = 20
# Before it answers a request, nginx asks this place for leave, and is kept waiting.
LOCATIONS = """
    location / { auth_request /delay; log_not_found off; }
    location = /delay { internal; echo_sleep $delay; echo; }"""


@dataclass(frozen=True)
class Bucket:
    """Each range is the least and the most seconds. Times are never scaled."""

    first_byte: tuple[float, float]
    tail: tuple[float, float]
    tail_share: float

    def lottery(self) -> str:
        """Draws `$delay` for each request."""
        shares = ((self.tail, self.tail_share), (self.first_byte, 1 - self.tail_share))
        *lots, (_, last) = [
            (f"{share / STEPS:.2%}", f"{least + (most - least) * (step + 0.5) / STEPS:.3f};")
            for (least, most), share in shares
            for step in range(STEPS if share else 0)
        ]
        return f"split_clients $request_id $delay {{ {' '.join(map(' '.join, lots))} * {last} }}"


def module() -> Path:
    """It comes with Debian's nginx-light."""
    return (
        Path(shutil.which("nginx") or "").resolve().parents[1] / "lib/nginx/modules/ngx_http_echo_module.so"
    )
