"""Keeps code that is given `model.path` from going on without a late file, or waiting for it for ever.

`chainload run` does this for its command. A process that calls `chainload.open` has no such parent.
"""
