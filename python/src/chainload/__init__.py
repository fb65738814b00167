"""Lease a verified, in-memory model from the local Chainload agent."""

from ._client import DEFAULT_SOCKET, open
from ._errors import (
    BadManifest,
    BadRequest,
    BadSource,
    Denied,
    Error,
    NoRoom,
    ProtocolError,
    TimedOut,
    TooLarge,
    UnknownVersion,
)
from ._model import Model
from ._progress import Progress

__all__ = [
    "DEFAULT_SOCKET",
    "BadManifest",
    "BadRequest",
    "BadSource",
    "Denied",
    "Error",
    "Model",
    "NoRoom",
    "Progress",
    "ProtocolError",
    "TimedOut",
    "TooLarge",
    "UnknownVersion",
    "open",
]
