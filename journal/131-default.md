# 131. Default, and giving up a close

[Repos](121-repos.md) had neither. A suspension paused a close until its last day, so a creditor could wait up to 400 days for a proof that its repo had ended. Two parties who had settled up elsewhere could not stop the close either.

## Default

| option | verdict |
| --- | --- |
| A suspension rejects closes | A suspension is also the answer to a stolen key. It would turn each of the victim's loans into a sale. |
| A motion that names repos by filters | The first try, 0579c5ac, had six. Operators would choose among a defaulter's creditors. |
| A lasting state of the member | It needs a way back, and a rule for later repos. |
| **One more kind of bar** | Built. A default is an event with a first cycle, as a suspension is for what is already saved. |

So it needed no stored state, and drafts, retries of an attempt and halts treat it as they do a suspension. A firm's suspension is expanded to its accounts, and its default is not.

One thing did change. A commit that rejected an open assumed that its close was still in its lot, and took it out. A default in the same motion as the suspension takes it out first, and the close would have had two outcomes.
The close's rejection now waits to see whether the next ruling is its own. `TestARepoThatADefaultFindsUnopenedNeverOpens` has that case.

An open motion of default could outlive a reinstatement, and one more approval would then enact it at the member's next suspension. So a reinstatement voids it.

## Giving up a close

| option | verdict |
| --- | --- |
| A plain cancellation reaches the close | One that was signed to stop the open, and came late, would give the loan away. |
| A new kind of row | It needs a flag in four encodings, and a case in every switch on kinds. |
| **A request to cancel with the reference `close`** | Built. Requests sign that field and had to leave it empty, so no older signature fits. |

The shard cannot know whether the open has settled. If it cancelled only the close, the open could settle afterwards with nothing to undo it. So it cancels both.

A first request makes no event. The counterparty's gateway would show it as a request to cancel, and its answer to that would be the plain kind. That is left for when members ask for it.

## Runs

24 random histories with defaults, such requests and changes of the calendar passed their oracle and the audit. They had few closes that outlived their opens: 8 were given up and 1 defaulted, of 94.
Eight simulated seeds passed with the operators made to suspend, default, halt and declare holidays. The independent check sends no request to give up a close.

`TestShortRun` stalled once afterwards, on four cores of a host with a load of 160. It settled a cycle of 1 s every 3 s and never caught up. It had not yet enacted a default or a calendar, and had no wrong answer. Whether the host was the only cause is not known.
