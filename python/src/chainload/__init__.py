"""Lease a verified, in-memory model from the local Chainload agent."""

from ._client import DEFAULT_SOCKET, open, resolve
from ._errors import (
    BadManifest,
    BadRequest,
    BadSource,
    Denied,
    Error,
    NoRoom,
    NoSuchFile,
    ProtocolError,
    Spoilt,
    TimedOut,
    TooLarge,
    UnknownVersion,
    WeightsLost,
)
from ._model import Model
from ._progress import Progress
from ._version import Version, inherited

__version__ = "0.2.0"

__all__ = [
    "DEFAULT_SOCKET",
    "BadManifest",
    "BadRequest",
    "BadSource",
    "Denied",
    "Error",
    "Model",
    "NoRoom",
    "NoSuchFile",
    "Progress",
    "ProtocolError",
    "Spoilt",
    "TimedOut",
    "TooLarge",
    "UnknownVersion",
    "Version",
    "WeightsLost",
    "__version__",
    "inherited",
    "open",
    "resolve",
]
