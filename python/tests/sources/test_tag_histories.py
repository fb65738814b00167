"""No other history undoes a confirmed tag, and a refused one changes nothing."""

import json
import random
import time
from urllib.parse import unquote

import pytest
from bucket import Bucket
from checks import DENIED, assert_fails
from conftest import known_bug
from server import Server
from test_tags import FOLDERS, publish_all, resolve, tag, writes_tag

HEAD = ".chainload/tags/m@prod"


class Rig:
    """A bucket with three versions, and a gateway to it whose answers a test can replace."""

    def __init__(self, cluster, bucket):
        self.cluster, self.bucket, self.refs = cluster, bucket, publish_all(cluster, bucket)

    def tag(self, *versions):
        for version in versions:
            tag(self.cluster, self.refs[version], self.bucket.store)

    def run_through(self, intercept, *argv):
        def answer(exchange):
            key = unquote(exchange.path).removeprefix("/bucket/")
            return intercept(exchange.method, key) or self.bucket.answer(exchange)

        with Server(answer) as gateway:
            return self.cluster.command(
                *argv, "--store", self.bucket.store.replace(self.bucket.url, gateway.url)
            )

    def tag_through(self, intercept, version):
        return self.run_through(intercept, "tag", self.refs[version], "prod")

    def tag_by_view(self, view, version):
        """The writer sees the tag's files as `view` has them, until it writes them itself."""
        written = set()

        def stale(method, key):
            written.update([key] if method == "PUT" else [])
            if key.startswith(HEAD) and key not in written:
                return (200, self.bucket.headers(key), view[key]) if key in view else (403, {}, b"")

        assert_fails(self.tag_through(stale, version), 0)

    def write_by_hand(self, version):
        self.bucket.objects[HEAD] = self.refs[version][-64:].encode()

    def tag_as_55530738(self, *versions: int) -> None:
        """That build writes the same head, but a bare move and mark, and digits as its turn."""
        for version in versions:
            if (by_hand := self.bucket.objects.get(HEAD)) and by_hand == by_hand.strip():
                del self.bucket.objects[HEAD]
            before = self.files()
            self.tag(version)
            self.bucket.objects |= {
                key: it.strip() + b"\n" for key, it in self.files().items() if key not in {*before, HEAD}
            }
            self.bucket.objects[f"{HEAD}@turn"] = b"%d" % random.getrandbits(128)

    def files(self):
        return {key: it for key, it in self.bucket.objects.items() if key.startswith(HEAD)}

    def start_afresh(self):
        return {key: self.bucket.objects.pop(key) for key in self.files()}

    def version(self):
        return self.refs.index(resolve(self.cluster, f"{self.bucket.url}/bucket"))

    def history(self):
        listed = self.cluster.command("tag-history", "m:prod", "--json", "--store", self.bucket.store)
        return [(self.refs.index(it["model"]), it["unix_seconds"]) for it in json.loads(listed.stdout)]


@pytest.fixture
def rig(cluster):
    with Bucket(dict(FOLDERS)) as bucket:
        yield Rig(cluster, bucket)


def deny_nth_write(nth):
    writes = []

    def deny(method, key):
        if method == "PUT" and key.startswith(HEAD):
            writes.append(key)
            return len(writes) == nth + 1 and (403, {}, b"")

    return deny


@pytest.mark.parametrize("seed", range(12))
def test_a_tag_is_always_what_was_last_confirmed(rig, seed):
    draw = random.Random(seed)
    rig.tag(*draw.choices(range(3), k=8))
    other_store, views = rig.start_afresh(), [{}]
    rig.tag(confirmed := 0)
    for _ in range(10):
        views.append(rig.files())
        version, act = (confirmed + draw.randint(1, 2)) % 3, draw.randrange(5)
        if act == 0:
            rig.bucket.objects = other_store | rig.bucket.objects
        elif act == 1:
            assert_fails(rig.tag_through(deny_nth_write(draw.randrange(5)), version), DENIED)
        elif act == 2:
            rig.write_by_hand(confirmed := version)
        elif act == 3:
            rig.tag_by_view(draw.choice(views), confirmed := version)
        else:
            rig.bucket.log.clear()
            rig.tag(confirmed := version)
            rig.bucket.answer(draw.choice(list(filter(writes_tag, rig.bucket.log))))
        assert rig.version() == confirmed == rig.history()[0][0], act


def test_filling_a_store_from_an_older_one_moves_no_tag(rig):
    rig.tag(0, 1, 0, 1)
    old = rig.start_afresh()
    rig.tag(2)
    rig.bucket.objects = old | rig.bucket.objects
    assert rig.version() == 2
    rig.tag(0)
    assert [version for version, _ in rig.history()] == [0, 2]


def moves_of_55530738(rig, *versions):
    moves = {f"{HEAD}@{at + 1}": rig.refs[it][-64:].encode() for at, it in enumerate(versions)}
    return moves | {f"{key}.taken": b"\n" for key in moves}


def test_filling_a_store_that_began_as_a_copy_moves_no_tag(rig):
    rig.bucket.objects |= moves_of_55530738(rig, 0)
    rig.tag(2)
    rig.bucket.objects = moves_of_55530738(rig, 0, 1, 0) | rig.bucket.objects
    assert rig.version() == 2, "the tag went back"


def test_a_new_tags_moves_begin_where_55530738_looks_for_them(rig: Rig) -> None:
    rig.tag(0)
    assert f"{HEAD}@1" in rig.files()


def test_an_earlier_head_undoes_no_move_of_either_release(rig: Rig) -> None:
    rig.tag(0)
    early_head = rig.bucket.objects[HEAD]
    rig.write_by_hand(2)
    for move, version in (rig.tag_as_55530738, 1), (rig.tag, 2):
        move(version)
        rig.bucket.objects[HEAD] = early_head
        assert rig.version() == version
    assert [version for version, _ in rig.history()] == [2, 1, 0]


def test_filling_a_store_with_moves_that_55530738_made_of_a_new_tag_moves_no_tag(rig: Rig) -> None:
    rig.tag(0)
    rig.tag_as_55530738(0, 1)
    rig.tag(1)
    old = rig.start_afresh()
    rig.tag(2)
    rig.bucket.objects = old | rig.bucket.objects
    for write in range(4):
        assert rig.version() == 2, "the tag went back"
        assert_fails(rig.tag_through(deny_nth_write(write), 0), DENIED)
    assert rig.version() == 2
    rig.tag(0)
    assert [version for version, _ in rig.history()] == [0, 2]


def test_nor_does_it_if_55530738_made_the_last_of_them(rig: Rig) -> None:
    rig.tag(0)
    rig.tag_as_55530738(1)
    old = rig.start_afresh()
    rig.tag(2)
    rig.bucket.objects = old | rig.bucket.objects
    assert rig.version() == 2, "the tag went back"


def test_an_earlier_copy_of_all_of_a_tags_files_undoes_no_move(rig: Rig) -> None:
    rig.tag(0)
    backup = rig.files()
    rig.tag_as_55530738(1)
    later = rig.files()
    rig.tag(2)
    rig.bucket.objects |= backup
    assert rig.version() == 2
    rig.start_afresh()
    # A fill from `later` leaves the same in a store that is `backup`, and there the tag must stay at 0.
    rig.bucket.objects |= later | backup
    with known_bug("B4e", "went back"):
        assert rig.version() == 1, "the tag went back"


def test_filling_a_store_with_moves_that_name_no_forerunner_moves_no_tag(rig):
    old = moves_of_55530738(rig, 0, 1)
    rig.tag(2)
    rig.bucket.objects = old | rig.bucket.objects
    assert rig.version() == 2, "the tag went back"


@pytest.mark.parametrize("seen", [0, 1], ids=["another login", "a stale mount"])
def test_a_writer_that_misses_later_moves_still_moves_the_tag(rig, seen):
    rig.tag(*[0][:seen])
    view = rig.files()
    rig.tag(1, 0, 1)
    rig.tag_by_view(view, 2)
    assert rig.version() == 2


@pytest.mark.parametrize("by_hand", [False, True])
def test_a_guarded_head_holds_the_tag_at_every_moment(rig, by_hand):
    (rig.write_by_hand if by_hand else rig.tag)(0)
    seen = set()

    def guard(method, key):
        seen.add(rig.version())
        return (method, key) == ("PUT", HEAD) and (403, {}, b"")

    assert_fails(rig.tag_through(guard, 1), DENIED)
    assert_fails(rig.run_through(guard, "untag", "m:prod"), DENIED)
    assert seen == {rig.version()} == {0}


def roll_back_by_hand_before(rig, request):
    """Once a move has shown, and just before its writer makes that request for the head."""
    rig.tag(0)

    def roll_back(method, key):
        if key == HEAD and method in request and rig.version() == 1:
            rig.write_by_hand(0)

    assert_fails(rig.tag_through(roll_back, 1), 0)
    assert rig.version() == 0, "the rollback was undone"


def test_a_paused_tag_leaves_a_later_rollback_by_hand(rig):
    roll_back_by_hand_before(rig, ["GET", "PUT"])


def test_where_writes_take_a_condition_none_undoes_a_rollback_by_hand(rig):
    rig.bucket.has_conditions = True
    roll_back_by_hand_before(rig, ["PUT"])
    for write in list(filter(writes_tag, rig.bucket.log)):
        rig.bucket.answer(write)
    assert rig.version() == 0


def test_the_last_write_of_a_tag_leaves_a_later_rollback_by_hand(rig):
    with known_bug("B7a", "was undone"):
        roll_back_by_hand_before(rig, ["PUT"])


def test_the_history_has_each_change_once_with_its_own_time(rig):
    """This bucket dates every object in 1970."""
    began = int(time.time())
    rig.tag(0, 1, 1)
    rig.write_by_hand(2)
    rig.tag(0, 0)
    history = rig.history()
    assert [version for version, _ in history] == [0, 2, 1, 0]
    assert all(began <= since <= time.time() for version, since in history if version != 2)


def test_a_login_that_may_neither_read_nor_write_the_head_leaves_the_tag(rig):
    rig.tag(0)
    assert_fails(rig.tag_through(lambda method, key: key == HEAD and (403, {}, b""), 1), DENIED)
    assert rig.version() == 0


def test_a_tag_that_cannot_be_moved_back_says_that_its_outcome_is_unknown(rig: Rig) -> None:
    rig.tag(0)
    failed = rig.tag_through(lambda method, _: method == "PUT" and rig.version() == 1 and (403, {}, b""), 1)
    assert_fails(failed, 74, "may have moved")
    assert rig.version() == 1
