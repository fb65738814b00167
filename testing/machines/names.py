"""The agent's words that this rig counts on. A test checks that the agent still uses them."""

METRIC_PREFIX = "chainload_"
VERDICTS, BYPASSES = "verdicts", "bypasses"
# The label of a verdict that only lifts an earlier one.
ALL_CLEAR = "healthy"
FOLLOWING = "following a planner"
FOLLOWING_FIELDS = r'.* scope="?(\w+)"? planner=(\S+)'


def total(counters, name):
    """Over all labels but the all-clear."""
    ours = {key: count for key, count in counters.items() if key.startswith(f"{name}_total")}
    return sum(count for key, count in ours.items() if f'"{ALL_CLEAR}"' not in key)
