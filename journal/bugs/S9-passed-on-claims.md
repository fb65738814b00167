# S9. Claims that a planner passed on hung its domain's load
Status: fixed

**How it showed.** Four made-up versions used up a domain planner's allowance at the fleet's planner, which then hung up on it for
every real version. It called again 150,000 times in a minute.
**Found by** the first reviews, of fe1f93d.
**Cause.** A planner that had answered always got a fresh chance, at once.
**Fix.** One that answers and hangs up eight times in quick succession, with no command in between, is passed over for 20 s, and
its summons are refused. A planner that is only late or silent is treated as before.
**Test.** `crates/chain/tests/rude_planner.rs::a_planner_that_always_hangs_up_is_soon_passed_over`, which fails without the fix.
The first reproduction speaks protocol 4; it says "fixed" once its greeting is that of 6.
**Cost.** While such an attack lasts, that domain follows the next planner or itself, and so may read a copy of its own.
**Review.** The first reproduction says "fixed", with a new control that its messages decode.
Long lists for 255 made-up versions, passed on by a real planner, did not delay its domain's load.
