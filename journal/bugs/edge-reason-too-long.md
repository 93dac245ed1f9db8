# edge-reason-too-long: a sese.024 with the longest names was not valid

## How it showed

Random outcomes were written and held against the schemas. A few had an `AddtlRsnInf` of up to 246 characters, where 210 are allowed, against B4.
That takes a knock-on shortfall, a member with a long name, and a security with a long name that is no ISIN, which only a genesis that was made by hand can list.

## Cause

The reason names both the member and the security, and its length was never checked.

## Fix

If the reason is too long, it gives both by the ids that they have elsewhere in the message. Every reason that was valid is as it was.

## Tests

statement: `TestAReasonWithTheLongestNamesIsValid` failed on `maxLength`.

## Cost

None.

## The attempt to break it

Nothing was found. The test fails without the fix. In a test that was not kept, the reason had at most 210 characters for every length of the two names, with and without an amount or a knock-on. An unmatched side's reason had 115 with every term named.
By reading, the other free texts fit: an entry's note has two names where 500 characters are allowed, and a name alone goes only where 70 or 140 are. Ids of 35 characters are checked or are digests.
