# handover-stops-group: a log cannot pass a handover without a quorum of the old keys

**This bug is open.** The review of 0856bba found it in the documents and the journal.

With the old holder gone and one more replica down, a ledger stops, though the newcomer would make three. If both keys are lost, only recovery is left.

No fix was built. By reasoning, the newcomer must not vote at the old holder's heights: the old holder may have helped to decide a block there, and a quorum with the newcomer need share only one node with that one, who may lie.
Retiring the key later would not help, since an old holder that is gone casts no vote either way. [A moved node](moved-node-handover-sticks.md) no longer leads into this state.

`TestANewcomerStandsInForAnOldHolderThatIsGone` is expected to fail.

## As PROMISES.md listed it, under "Not promised"

- **That a log passes a handover without a quorum of the *old* keys.** If the old holder is gone, enough of the other nodes must be up.
