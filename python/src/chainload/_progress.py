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
    """Over the last five seconds."""
    waiting_for: str | None = None

    @property
    def seconds_left(self) -> float | None:
        """At the present rate, if it is moving."""
        return (self.total_bytes - self.held_bytes) / self.bytes_per_second if self.bytes_per_second else None

    def __str__(self) -> str:
        parts = [self.stage]
        if self.total_bytes:
            parts.append(f"{self.held_bytes:,} of {self.total_bytes:,} bytes")
        if self.seconds_left is not None:
            parts.append(f"{self.seconds_left:.0f} s left")
        if self.waiting_for:
            parts.append(f"waiting for {self.waiting_for}")
        return ", ".join(parts)
