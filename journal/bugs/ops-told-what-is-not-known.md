# ops-told-what-is-not-known: `status` and the console stated as fact what they could not know

## How it showed

A review of 49ec826 found eight cases. In each, a missing or old answer was shown as the ordinary, reassuring one.

| it said | when | now |
| --- | --- | --- |
| `1 committed, 1 final` | a ledger went down before it applied the commit | "at least 0 final", and which ledger is unheard |
| "Nobody was short" | a dated trade went on failing, and so made no new exception | the account is listed, with the cycle of its amount |
| "Nothing is locked for a cycle" | the watch key's authority was down | "Not known", and when it last was |
| a green "Settling" | the console's process hung | "not known" after 6 s |
| the latest cycle | a link named one older than the 288 that the page has | that cycle is fetched |
| 50 rows, as if they were all | there were more | the list says that it is a part |
| nothing | a logout failed | it says that the user may still be logged in |
| "carried", or "no obligation is saved" | the trade had settled since; an id was pasted with a space | the search repeats until the trade ends, has a time, and tries without the spaces |

Looking for the same kind found three more. One replica that signs was believed about its ledger's finality, though it may be the liar. `status` and the console took "nothing is locked" from an
authority that answered but was cut off, behind or catching up. "No motion is open" was as old as the locks.

## Fix

A ledger that is unheard has surely applied every commit but the last, because it locked for that one. So `final` gives that bound, where it left the ledger out.
The report says whether the watch key's authority counts as a signer, and everything that rests on its word alone depends on that one flag.

Two cures were weighed for the old amount. Recording each failing dated trade's amount in every cycle would make it current, but writes as many records in each cycle as there are failing trades, which is what trails were built to avoid.
So the amount names its cycle, and funding gives the present one.

## Tests

`TestNoCycleIsFinalWithoutTheWordOfEachLedger`, `TestStatusCallsNoCycleFinalThatALedgerWentDownBeforeApplying`, `TestAnAuthorityThatLagsIsNotBelievedThatNothingIsLocked`,
`TestAnAccountIsListedForAsLongAsItIsShort`, and in a browser `TestTheConsoleSaysWhatItDoesNotKnow`.
Two tests that call the page's panels directly were given the new form of their input, and assert the same.

## Cost

Listing a cycle's shortfalls reads the trail of each page with open dated obligations, outside the council's loop. The console asks once for each cycle.

## The attempt to break it

By reading, and by following each place that shows an amount lacked. The list took an account's newest amount, so a new trade that lacked 2 hid a dated one that lacked 7,
under the heading "Short by up to". It now gives the largest that is known, with its cycle. The two changed browser tests are as strict.
