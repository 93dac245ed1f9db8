# old-release-signs-old-rules: 49ec826 carries on after a switch

Open. Listed in the review of 0856bba. No cure has been tried.

That release replays the switch as a forgery. Its peers know nothing of its release, and link with it. A newcomer is not checked for its release either. See [the design](../56-switching-versions.md#what-remains).

The cure is for a link's handshake to name the latest version that each end knows.

`TestTheFirstReleaseGetsNoLinksAfterASwitch` is expected to fail.
