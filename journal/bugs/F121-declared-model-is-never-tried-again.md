# F121. A declared model is never tried again after 65
Status: fixed

**Found by** a separate test of 0.4.0, by a model.

**How it showed.** A replica had the manifest before the weights. No node staged it once they came.

**Cause.** Only faults that pass by themselves were retried.

**Fix.** A declaration is retried after a bad or missing source too, at the same growing pauses.

**Test.** `a_declared_model_is_tried_again_once_the_store_is_whole_and_stays_evicted_once_it_is`.

**Cost.** A version that stays corrupt is tried every half hour.
