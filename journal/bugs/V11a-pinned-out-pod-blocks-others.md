# V11a. A pod that a pin keeps out blocks other pods
Status: open, with no test yet

**Found by** a separate test of the fixes of parts and volumes, by a model.

**How it showed.** Another pod had no volume 20 s after its room was freed. It came with the fix of V11.

**Cause.** `must_give_way` yields to any pod that has some room and is blocked, whether or not that helps. That fix stays, since the deadlock before it needed no pin.

**Tried.** Nothing yet.

**Test.** None.
