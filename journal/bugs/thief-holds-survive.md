# thief-holds-survive: a new key does not end the holds that a stolen one made

Open. Listed in the review of 0856bba. No cure has been tried.

The member must release them, at most 65,536 in a cycle, while held trades use up their tries.

A plain change of key must keep holds, or a rotation would settle what its owner had held. So the cure is a change of its own, which the runbook's motion for a theft would add.

`TestANewKeyEndsAThiefsHolds` is expected to fail.
