# unsealed-word-loses-its-place: the repeat of a word that got `NOT_SEALED` undoes a later one

## How it showed

On a starved host, `TestAGatewayKeepsToTheFirmsIntent` failed for two trades. For one, a release got `NOT_SEALED`, three holds and a release followed, of which a hold was last, and a repeat of the first release then freed the trade. For the other, a repeated hold undid a later release.
Each was repeated at the host that first had it. The folder's log had each only from its repeat.

## Cause

`NOT_SEALED` tells a firm that its instruction has its place. Since [the journal](../136-the-gateways-journal.md), that was untrue in three ways. The test met the first, and reading found the others.

1. A decision waits in a queue for the seal before it. If its call's time ended there, or its task was displaced, or the gateway stopped, it was dropped, and the answer was still `NOT_SEALED`. Before the journal, that was a 503.
2. A word from an outage that yields to another host's left the outbox, and only a refusal remained. If the host was displaced again before that was sealed, the refusal went too. The repeat was then new, and a release ended the other host's hold.
3. A release, a mark or a cancellation from an outage was dropped if it named a client's instruction that only another host knew. Only a hold was given its target's account.

## Fix

1. A call gets `NOT_SEALED` only once its change is on the disk, and 503 before that. To keep the decision in the queue would not have been enough, since the gateway may be killed just after its answer.
2. The refusal is a note, which is made again after a loss.
3. Every change gets its target's account.

`place_test.go` has a test for each, which failed first. The model's test is unchanged.
