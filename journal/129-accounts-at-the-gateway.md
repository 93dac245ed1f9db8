# 129. Accounts at the gateway

One gateway must run all of a firm's accounts, and its daily sums and approvals must hold for them together.

| option | verdict |
| --- | --- |
| A folder for each account, behind one port | Reasoned. Sums across folders need a commit across them, and each folder has its own seal. |
| One gateway that picks a key at each signature | Reasoned. A firm that sells to its own client gives both sides of one trade, and the rules for references, holds and owners all assume one party. |
| **One folder, and a view of it for each account** | Built. The view has its own key, and sees only its own instructions and tries. The account is a field of the instruction, so the store is unchanged. |

References are the firm's, and not each account's. Otherwise a retry that lost its `account` would be a second instruction, on the firm's own assets. It now gets `REFERENCE_REUSED`.

Three cases needed care:

- **An account can become unknown.** The gateway took a name that is unknown for one that was never good, and so for a refusal. After a move or a missing key that would refuse what may be saved, so such an instruction stays `unknown`.
- **A cancellation can overtake its target,** and then cannot know the account. The later instruction is refused, since it would otherwise go out uncancelled.
- **After a recovery each account makes its own pass** over the folder. One pass for all would have marked as checked an account whose key was missing just then.

## Two account numbers for one pool

The directory does not say which of a member's ids are safekeeping accounts. To refuse a second id when it is listed would break every firm that lists a cash account too.
To remember the first that a message uses would let the client's sale through if it came first. So a message is refused if its own safekeeping account has a rival that is no BIC, LEI or IBAN, until the firm marks the right one.

## What it costs

One gateway and 15 nodes shared four cores of a busy host. Each cell has the median and the worst time of a call of new sides, in milliseconds, from 15, 9 and 5 calls that took turns.

| sides in a call | the firm's own | one account's | spread over 17 |
| --- | --- | --- | --- |
| 1 | 50, 85 | 42, 74 | 56, 86 |
| 100 | 70, 85 | 73, 176 | 162, 182 |
| 1,000 | 108, 120 | 129, 182 | 215, 277 |

A call for 17 accounts is 17 calls to the authorities, since each needs its own auth token. That is the likely cause of its 100 ms more, and was not profiled.
