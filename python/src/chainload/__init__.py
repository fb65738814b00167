"""Lease a verified, in-memory model from the local Chainload agent."""

from ._client import DEFAULT_SOCKET, list_tensors, open, resolve
from ._errors import (
    BadManifest,
    BadRequest,
    BadSource,
    Denied,
    Error,
    NoRoom,
    NoSuchFile,
    NotLoaded,
    ProtocolError,
    Spoilt,
    TimedOut,
    TooLarge,
    UnknownVersion,
    WeightsLost,
)
from ._model import Model
from ._progress import Progress
from ._publishing import prefetch, publish, tag
from ._tensors import TensorPlace
from ._version import Version, inherited

__version__ = "0.5.0"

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
    "NotLoaded",
    "Progress",
    "ProtocolError",
    "Spoilt",
    "TensorPlace",
    "TimedOut",
    "TooLarge",
    "UnknownVersion",
    "Version",
    "WeightsLost",
    "__version__",
    "inherited",
    "list_tensors",
    "open",
    "prefetch",
    "publish",
    "resolve",
    "tag",
]
