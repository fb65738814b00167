"""The stretches of a run. Each asks things of the cluster, and leaves the judging to `judge.py`."""
