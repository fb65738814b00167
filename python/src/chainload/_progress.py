from dataclasses import dataclass


@dataclass(frozen=True)
class Progress:
    """How far a load has come."""

    stage: str
    """`connecting`, `manifest`, `queued`, `restoring` or `fetching`."""
    held_bytes: int = 0
    total_bytes: int = 0
    """Zero until the manifest is known."""
    bytes_per_second: int = 0
    waiting_for: str | None = None

    def __str__(self) -> str:
        if self.waiting_for:
            return f"{self.stage}, waiting for {self.waiting_for}"
        return f"{self.stage}, {self.held_bytes:,} of {self.total_bytes:,} bytes"
