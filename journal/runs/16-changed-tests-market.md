# Tests that changed with the market's queues

| test | change | why it is as strict |
| --- | --- | --- |
| `TestAFullQueueRejectsNothingThatWasAcknowledged` | It is no longer expected to fail. | Its body is the same. |
| `TestAVenueCannotQueueWithoutBound` | The queue is exactly 33, and not 34. | The bound is lower: the trade that settles now holds one of the 34 places. |
| Every story | `Run` orders the count of the queues, as the authorities do. | It asserts nothing less. |

A second reader found all three as strict.
