"""The refusal of a checkpoint that does not fill its model."""

from .._errors import Error

MOST_NAMES_SHOWN = 5


class WeightsMissing(Error):
    """Some of the model does not come from the checkpoint, so it must not answer."""


def refuse_unfilled(names: list[str]) -> None:
    if names:
        raise WeightsMissing(f"the checkpoint leaves all or part of {some_of(names)} without values")


def some_of(names: list[str]) -> str:
    more = len(names) - MOST_NAMES_SHOWN
    return ", ".join(names[:MOST_NAMES_SHOWN]) + (f" and {more} more" if more > 0 else "")
