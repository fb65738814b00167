# F213. A state disk that is mounted late makes a declared pin permanent
Status: fixed

**Found by** a separate test of the fixes to 0.4.0. When the tag moved, the old version stayed pinned, and the new one waited for room for good.

**Cause.** The list that was begun before the mount gave all its pins to the true one as an operator's.

**Fix.** It gives declared pins as declared.

**Test.** `pins::list::a_list_that_gives_way_leaves_declared_pins_declared_and_an_operators_as_they_are`.

**Cost.** None.
