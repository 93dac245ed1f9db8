# load-2: a node with a round trip of over 1 s to its peers was never rebuilt

## How it showed

A wiped authority followed the log, applied nothing, never became ready, and did not say why.

## Cause

Each try gave the peers one second to offer their checkpoints, and then cancelled the calls.

## Fix

The calls outlive the try, one to each peer, for up to 20 s, and a late answer counts in the next try. A try still waits only 1 s, so a silent peer costs no more than before.
A state machine that has waited 30 s for a checkpoint or for a blob now says so in the log.

## Tests

`TestOffersAreHeardHoweverDistantThePeers` printed `no offer was heard over a round trip of 1.1s`.
`TestAWipedNodeIsRebuiltOverALinkWithALongRoundTrip` (test/faults) is the first case, without its control at 800 ms. Both now pass.

## Cost

None. The links themselves still failed at a round trip of about 2 s, which is [peers-distant-links](peers-distant-links.md).

## The attempt to break it

By reading only. A second reader tried a peer that repeats one offer (it counts once), one that never answers (it has one call open, and costs the first try 1 s),
and an offer that is withdrawn while it is remembered (the download fails, and the next try asks again). Nothing was found.

Another reader looked for the same mistake elsewhere, and showed it by test in the enquiries about handovers: [peers-distant-notices](peers-distant-notices.md).

The fix also kept only a peer's first three offers. A Byzantine peer that put an invented one in front was then never asked for the newest checkpoint, so `TestANodeRebuildsAmongByzantineNodes` failed: it wipes its nodes until every liar has been asked.
All offers of a reply now count again, and its 1 KiB bounds them. `TestAPeerThatAlsoOffersAnInventedCheckpointStillHoldsTheTrueOnes` failed before that, and the fault test is unchanged.

A further reader attacked that by reading. A reply holds at most 30 offers, a peer counts once for each, and an invented one still needs more peers than can be Byzantine. Nothing was found.
