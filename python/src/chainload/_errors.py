from ._progress import Progress


class Error(Exception):
    """The model could not be had. The message says why, and what to do."""


class BadRequest(Error, ValueError):
    """The reference is not `NAME@DIGEST`, or the agent speaks another protocol version."""


class UnknownVersion(Error, LookupError):
    """Nobody has published this version."""


class NoSuchFile(Error, LookupError):
    """The version has no file or tensor of that name."""


class NotLoaded(Error, LookupError):
    """These bytes are not in the part that was opened."""


class BadManifest(Error):
    """The version's manifest is damaged or unsafe."""


class BadSource(Error):
    """A file in storage changed, shrank or went after it was published."""


class Spoilt(Error):
    """A file changed, rotted or went while it was leased, so what was read from it may be wrong."""


class TooLarge(Error):
    """The version can never fit this node's tiers."""


class NoRoom(Error):
    """The version does not fit now, and the caller would not wait."""


class Denied(Error):
    """This user may not load from this agent, or the user who answers on the socket is not trusted."""


class ProtocolError(Error):
    """What answers on the socket makes no sense."""


class TimedOut(Error, TimeoutError):
    """The model was not ready in time."""

    last: Progress
    """How far the load got."""


class WeightsLost(BaseException):
    """A file was opened by its path while it was arriving, and then its load failed.

    It is no `Exception`, since engines catch those and carry on without the file.
    """


REFUSALS: dict[str, type[Error]] = {
    "bad_request": BadRequest,
    "unknown_version": UnknownVersion,
    "no_such_file": NoSuchFile,
    "bad_manifest": BadManifest,
    "bad_source": BadSource,
    "too_large": TooLarge,
    "no_room": NoRoom,
    "denied": Denied,
}
