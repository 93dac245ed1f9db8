# edge-sign-without-an-answer: in an outage, a good signature was called false

## How it showed

In the attempt to break [edge-newcomer-without-an-answer](edge-newcomer-without-an-answer.md). With three authorities down, a member ran `korvane countersign` on a trade that its counterparty had signed with a new key.
The command said `BAD_SIGNATURE`, and exited with 3. A trade with a member who had come by a motion got `UNKNOWN_MEMBER` and 3, from `sign` too. Both files had been countersigned a minute before. That broke C1 and G5.

## Cause

If the amendments could not be fetched, those commands gave the verdict of the genesis as a certain one. They also ignored the amendments that the remaining authorities had proved.

## Fix

They judge by all that has been proved. If a row still fails for a reason that an amendment can end, and five authorities have not answered, they say so, sign nothing, and exit with 4. A file that also has a certain refusal still gets 3.

## Tests

Two commands in `offline.txtar`. Before the fix the first exited with 3. `governance.txtar` has the certain refusal, from a running network.
On real processes, both files were then countersigned with three authorities down. With all seven down, the one with the new key got 4.

## Cost

On a computer that is kept offline, a misspelt name or a false signature gets 4, where it got 3. The message still names the row and the reason.

## The attempt to break it

Nothing was found. By test, with no network at all, 20,000 rows were signed in 0.3 s and countersigned in 0.5 s. With one more row for an unknown member, nothing was signed, and the command exited with 4 as quickly.
With all nodes silent, members of the genesis still signed without waiting. A newcomer's trade got 4 with all nodes down, and was countersigned with three authorities down.

By reading, a liar can hold back the latest amendments, so a signature by a key that has since been replaced can be countersigned in an outage. The same has always held for the genesis's keys, and the authorities refuse such a row.
The terms that are signed depend on no amendment.
