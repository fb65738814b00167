# V11a. A pod that a pin keeps out blocks other pods
Status: fixed

**Found by** a separate test of the fixes of parts and volumes, by a model.

**How it showed.** Another pod had no volume 20 s after its room was freed. It came with the fix of V11.

**Cause.** `must_give_way` yields to any pod that has some room and is blocked, whether or not that helps. That fix stays, since the deadlock before it needed no pin.

**Fix.** Others give way only in rounds of 10 s. One begins whenever another volume is blocked, and then after 32 s, 64 s and so on, up to every 512 s.
Between rounds the agent's own queue decides, in which a load that waits for a pin stands aside.
Giving way just once was dropped on paper: after an `unpin`, two pods could deadlock again.

**Test.** `a_pod_that_a_pin_keeps_out_does_not_keep_another_from_room_that_comes_free`.

**Cost.** A pod can lose a round's time. A deadlock that an `unpin` brings about lasts until the next round.
