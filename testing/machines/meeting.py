"""How machines keep in step. Each asks storage for a file, which storage writes once its log shows them all.

The files hold data: when a phase starts, the models' versions and checksums, and the cluster's secret.
What a machine does is decided by its own command line alone.
"""

import contextlib
import json
import sys

from services import get, wait_for

POLL = 0.5
# The others outwait storage by this many seconds, since it may have begun to wait later.
SLACK = 360


class Meetings:
    def __init__(self, layout, storage, run_name):
        self.layout, self.storage, self.run_name = layout, storage, run_name

    def attend(self, name, patience, news=dict):
        """Returns what `news` gave on the storage machine. Storage goes on without those that are late."""
        path = f"/meet/{self.run_name}.{name}"
        if not self.storage:
            url = self.layout.storage_url + path
            return json.loads(wait_for(lambda: get(url)[1], f"storage writes {path}", patience + SLACK, POLL))
        try:
            wait_for(lambda: not self.absent(path), "all have come", patience, POLL)
        except TimeoutError:
            print(f"{name}: going on without {sorted(self.absent(path))}", file=sys.stderr)
        draft = self.storage.root / "draft"
        draft.write_text(json.dumps(told := news()))
        draft.rename(self.storage.root / path[1:])
        return told

    def see_off(self, name):
        """Keeps storage up until everyone has heard of the last meeting."""
        with contextlib.suppress(TimeoutError):
            wait_for(
                lambda: not self.absent(f"/meet/{self.run_name}.{name}", "200"), "all have left", 30, POLL
            )

    def absent(self, path, status=None):
        requests = self.storage.requests("meetings")
        came = {it[0] for it in requests if it[1] == path and status in (None, it[2])}
        return set(self.layout.machines[1:]) - came
