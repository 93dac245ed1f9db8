# peers-liar-behind-cancelled-reply: on a thin line, a liar held a fetch for longer than is promised

## How it showed

It was left by the fix of [peers-seeming-thin-line](peers-seeming-thin-line.md). In the minute after a long reply over a line of 1 Mbit/s, a liar that sent nothing held the fetch of a batch for 16.8 s, and one that dripped for 48 s.
An honest peer's first chunk would have come in 0.25 s. docs/PROMISES.md allows three times that, and then under a second.

## Cause

On a thin line every timeout was what the line needs for 2 MiB, because a reply may wait behind cancelled ones. That held whether or not any had been cancelled, and it slowed the pace that was expected of each chunk too.

## Fix

While all the peers that have been asked may be Byzantine, no timeout is longer. A reply is judged against the line's pace, as it is against the median peer's.
It may wait besides only if another has just been overtaken, and only until the line has had the time to carry 2 MiB since then.

In that time the meter could not tell a reply that waits from one that is withheld, so a liar that was asked just then still held the fetch for up to 16 s at 1 Mbit/s.
The transport now tells each download of all the bytes that arrive from other nodes (pace/traffic.go). A reply is excused only for as long as those have really kept the line busy.
A second liar can do that, but it then fills the line, and would delay an honest reply too.

## Tests

- `TestAThinLineExcusesALiarOnlyForTheChunksThatItSends` printed `the liar held the fetch for 16.76s`.
- `TestALiarCannotHideBehindACancelledReply` printed `the liar held the fetch for 16.` seconds, and was expected to fail.
- In the models with buffers, twelve runs at each of seven rates from 0.2 to 100 Mbit/s took at most 1.96 times what the line needs, against 1.89 before.
- On real processes, `TestAWipedNodeIsRebuiltOverAVeryThinLink` took 210 and 216 s in two runs, and received 39 and 40 MB. Earlier runs took 188 and 208 s.

## Cost

On a thin line, an honest reply that is held up by anything but an overtaken one is asked for again, of up to three authorities or two ledger replicas. No format changed.

## Cures that failed

Allowing no wait behind cancelled replies closes the bug, and passes those models, in which all replies share the line evenly. With uneven shares it took 2.8 times what the line needs at 0.5 Mbit/s, against 1.2. A node would then fall behind on a link that is faster than its log grows, which is worse than this delay.

A second attempt took that wait out again. It fails `TestALineThatWasThinIsTriedWithNoMorePeersThanIncludeAnHonestOne`, with `3 peers were asked for a reply that waits behind others, and not 1`.
That test and the one of this bug bring the meter to the same state, an overtaken reply and then silence, and demand opposite things. So no rule passes both unless it sees the bytes of cancelled replies.
By reading, even those would not close the bug for authorities. One of two liars can let itself be overtaken and go on sending, while the other is asked and withholds.

A third look, by reading alone, found no cure either. While the meter cannot tell the two cases apart, any wait that is short enough for the promise also has the honest reply that waits asked for again.

A fourth attempt allowed a wait only for what the cancelled replies can have left unsent, which is 128 KiB for each (`maxUnsent`). That passes this bug's test, which has one such reply, and the models of thin lines.
But it fails the same test as the second attempt, with the same words. By arithmetic it is no cure either: each further cancelled reply adds a second at 1 Mbit/s, and two already make the hold longer than is promised. It was undone.
