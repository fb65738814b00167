# D509. A lower declared pin kept out a higher model that fitted closely
Status: fixed

**Found by** a separate test of the fixes, by a model. 0.4.0 has it too.

**How it showed.** RAM had 100 MB. The file had two models of 46 MB and 200 files, and then a pinned adapter of 10 MB. The second model waited for ever.

**Cause.** The plan of pins allows each file 68 KiB for bookkeeping. With that the second seemed not to fit beside the first, so the adapter seemed to be in nobody's way.

**Fix.** The sums are made with that allowance, and again with what admission really reserves. A pin gives way if either says so.

The first fix made the second sums with bare bytes. A separate test showed that a pin then gave way, for good, to a model whose bytes fitted but not its pages.

**Test.** `a_pin_gives_way_to_a_higher_one_that_fits_though_the_most_bookkeeping_would_not` and `a_pin_does_not_give_way_to_a_model_whose_bytes_fit_but_not_its_pages`.

**Cost.** While a pin is declared, each plan adds up the sizes of the declared models' files.
