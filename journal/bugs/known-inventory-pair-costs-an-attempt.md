# known-inventory-pair-costs-an-attempt: two members cost an attempt 22 s, where the table said 2

## How it showed

In a probe for known-2, two members with 8 million obligations due made one attempt take up to 22 s.

## Cause

The table scaled the cost of a plain failing obligation, and the default limits let two members build a hostile book 40 times as large as any that we had measured.

## Fix

The default limits of [known-2](known-2.md) let two members have 170,000 obligations due. The table gives that number, and refers to the measured cost of hostile books of 200,000.

## Tests

`TestTwoMembersCannotHaveALargerBookThanTheHostileOnesThatAreMeasured` fails with the former defaults, which allow 8,000,000. The probe was not kept, and was not run again. Four members at their limits now cost a whole cycle 0.3 s, in `TestFourMembersCannotMakeTheCouncilOutgrowItsHost`.

## Cost

That of known-2.

## The attempt to break it

A second reader looked, by reading, for a way in which two members could have more due: by trading in both directions, with dated trades that fail, with holds, or in an outage.
Each counts against both members' limits or is not tried. Only the one trade that each shard always allows comes on top.
