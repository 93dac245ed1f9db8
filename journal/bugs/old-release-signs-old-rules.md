# old-release-signs-old-rules: 49ec826 carried on after a switch

## How it showed

It was listed in the review of 0856bba. That release replays the switch as a forgery. See [the design](../56-switching-versions.md#what-remains).

## Cause

Its peers knew nothing of its release, and linked with it.

## Fix

After a switch they end and refuse its links, and log why. That covers a newcomer too. It is known by its certificate, whose subject does not name its key. A version in the handshake lost, by reasoning: 0856bba would send none either, and must still link under version 2.
Peers that run 0856bba still link with it.

## Tests

`TestTheFirstReleaseGetsNoLinksAfterASwitch`. It now watches until 3 s after the refusal is logged, and not for three minutes.
