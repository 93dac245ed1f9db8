# ci-days-lost-in-a-kill: a test killed the authorities before they had saved the days that it skipped

This is a bug in a test. The nodes did what they promise.

## How it showed

In CI on 942b312, `TestHoldsOutliveRestartsRebuildsAndRetention` printed `gave up waiting for the archive folder to be fetched`. No authority had archived any day.
Seven days had been skipped, but the running date of the six authorities that were not rebuilt had advanced by five.

## Cause

An authority forgets dates by its running time, which it looks at five times a second and saves once a minute has passed. A crash loses what was not saved, and dates are then kept for that much longer.
`skipTo` lets days pass in an instant, and returned as soon as their cycles had settled. The next `skipTo` killed the nodes within a tenth of a second, and so lost two days.
By reading, five days are still enough if the test begins before noon UTC, because its network then begins a day earlier.

## Fix

`skipTo` waits until the authorities have saved the days that passed. No limit, workload or assertion changed.

## Tests

In a build that looks at the running time only every 3 s, the former test stuck in the same state as in CI, and the new one passed. The four tests that use `skipTo` then passed twice each on the real program.

## Cost

Each skip takes up to a fifth of a second longer.

## The attempt to break it

A second reader confirmed the cause from the files of the failed run. By reading, the test is as strict as before, and no caller can hang in the new waits.
`TestManyDaysWithEveryFeature` can lose a skip in the same way, but needs only one forgotten trade in fourteen days, and was left as it is.
That was then tried, in a build that looks at the running time only every 10 s. The hour decides which of three stories the test tells. Each passed, with 417 answers of "forgotten" or more where it needs one.
