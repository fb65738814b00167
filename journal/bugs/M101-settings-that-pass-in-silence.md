# M101. Three bad settings pass in silence, or fail with no cause
Status: fixed

**Found by** a separate test of 0.4.0.

| setting | what happened | fix |
| --- | --- | --- |
| `gibibytes: 700Gi` in the chart | It was rendered as 0, which turns the tier off. | The chart has a schema for its sizes. |
| `helm upgrade --reuse-values` from 0.3.0 | It stopped at a nil pointer. The check that names the right flag knew only 0.2.0's values. | It knows 0.3.0's too. |
| `rdma` and `max-send-rate` in the config file | Both were taken, and the cap was not kept. The file's keys are defaults, in which the parser sees no conflict. | The agent checks that itself. No other flag of the agent's relies on the parser for a conflict. |

**Test.** `test_a_size_that_is_no_whole_number_of_gibibytes_is_refused`, `test_the_values_of_an_older_chart_are_refused_with_the_remedy`, and a new case of `rdma_is_refused_on_a_network_that_is_not_trusted_…`.

**Cost.** A size such as 1.5, which was rounded down, is refused.
