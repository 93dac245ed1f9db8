# honest-members-named-spenders: honest members are named as having spent netting's budget

The review of 0856bba found it.

## How it showed

In one contested cycle of 30 million, 61 were named ([entry 69](../69-priced-netting.md)), which excuses unfair exclusions.

## Cause

Above 6.3 million obligations, an account has only a few steps for each debit.

## Fix

**There is none yet.** Commit 0579c5ac gave it 128 at any size, and no honest member was then named. A hostile book may take minutes with that, and was never run, so it is not taken over.

## Tests

None: it shows only in books of tens of millions.
