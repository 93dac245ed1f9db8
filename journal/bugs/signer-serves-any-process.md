# signer-serves-any-process: any process of the signer's user can have the token sign

**This is no bug that a signer can cure.** The review of 0856bba listed it, since such a process needs none of the gateway's approvals.

## Evidence

The socket admits only the signer's user, which is also the gateway's. The suggested cure was to run the signer as another user, and to authenticate the gateway. But a process of the gateway's user
has the same credentials on a socket, and can read any secret that the gateway can. It need not even go round the gateway, since it can write the gateway's folder:

    korvane gateway caller thief --may read,instruct
    korvane gateway sums --cash unlimited --face unlimited

So that user is the boundary under either design. No other user can reach the socket or the folder.

## Tests

`TestOnlyTheSignersOwnUserCanReachItsSocket` guards that boundary. It replaces `TestACallerThatKnowsOnlyTheSocketGetsNoSignature`, which wanted a secret that the same user could have read.
