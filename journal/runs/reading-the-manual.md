# Reading the manual

This is a model's reading, as a newcomer from securities operations, at commit 2cb1f531. I answered from 17 pages, and only then checked the specification and code.

**Score: 5 right, 5 incomplete, 0 wrong.**

| question | my answer | pages used, after the README | sure | mark |
| --- | --- | --- | --- | --- |
| 1. Finality | Irrevocable at the cut-off, though a shortfall can stop it. Final once both ledgers apply the certificate. | 1: RULEBOOK | yes | right |
| 2. `unknown` | Resend under the same reference. For `FOLDER_LOCKED`, restore first. | 1: GATEWAY | yes | right |
| 3. Short | Some trades are carried for three cycles or open days, then rejected. `funding` gives `short` and `worst`. | 3: OVERVIEW, GUIDE, RULEBOOK | yes | right |
| 4. Repo | Sign `--close-date` and `--close-cash`. A declared default rejects the close; each keeps what it holds. | 4: GUIDE, ISO20022, DEFAULT, RULEBOOK | no | incomplete (C) |
| 5. Client | A client account with its own key, approved by five operators. | 1: ACCOUNTS | yes | right |
| 6. Lost host | Start on the backup, and resend. New references, an empty folder or repeats after an unlock can pay twice. | 2: GATEWAY, COMMANDS | partly | incomplete (B) |
| 7. ISO | sese.020 from both parties; sese.030 with head.001, after matching. | 2: ISO20022, GATEWAY | partly | incomplete (D, E) |
| 8. Secrecy | Authorities and auditors see everything; issuers their ledger; counterparties and venues their trades. | 2: SECURITY, RULEBOOK | yes | incomplete (F) |
| 9. Coupon | TitleNet's issuer lists holders; the agent runs `coupon`. Repeating it pays only the unpaid. | 2: BONDS, COMMANDS | yes | right |
| 10. Three disks | Recover the council. Recent trades may be lost, and members resend. Duration unclear. | 4: RUNBOOK, RECOVERY, CAPACITY, RULEBOOK | no | incomplete (A) |

Marks 1 and 3 rest on a light check. I ran neither a default, a coupon nor a recovery.

## What I ran

The demo (85 s with compiling), "A first trade" (20 s) and the gateway's first steps (10 s) all worked. The last needed `korvane` on my `PATH`. A payment repeated at a gateway restored from an earlier backup was made once.

## Corrections

**A. RECOVERY.md**

- "If the nodes can be started as they were, do that instead." This is silent on empty disks. I emptied three stopped authorities' folders and restarted: the network settled again within 25 s, with both my trades, and `status` gave no warning. Add: "Three emptied authorities may catch up and look healthy, but are beyond the fault budget. Keep them down, and recover."
- "The latest acknowledged trades and motions, which must be sent again." Add, if the designers confirm my inference from rule 6: "Each acknowledged trade is on five disks, so exporting all four survivors should lose none."
- "Capacity has the computing time" leads to processor seconds deep in a long page. Write: "One rehearsal recovered a council with 1.44 million trades in 27 s. A full day has not been timed."

**B. GATEWAY.md:** "To restore, put the backup in an empty folder and start the gateway." The backup cannot start alone. Write: "The backup has no member's or account's key, genesis or TLS files, so keep those separately. Start the gateway with them, and the backup as `--dir`."

**C. GUIDE.md, 15:** "For an intraday repo, give a time as `--close-at`." An overnight repo closes at midnight, which the flag's help says and the guide does not. Write: "`--close-date` closes at 00:00 UTC on that day. For any other time, overnight or intraday, give `--close-at`."

**D. ISO20022.md:** "A sese.030 needs a head.001, whose `BizMsgIdr` tells a new hold from a repeat." My hold was refused over `Fr`, then `To`. Add: "`Fr` is your name or a BIC that you have listed. Give `KORVANE` as `To/OrgId/Id/OrgId/Othr/Id`. Name the trade in `ReqDtls/Ref/AcctOwnrTxId`." Show one whole message.

**E. ISO20022.md:** "After HTTP 503, send the same message again." Holding an unmatched side also gets 503. Add: "An unmatched side gets 503 with `NOT_SAVED`, and is not held. Repeat after the match, or cancel it and send another with `HldInd`."

**F. SECURITY.md:** "its own business, and whether a counterparty was short". Add "and the counterparty's reference", and a row: "a paying agent | every holder's position and pledges in that bond, from the issuer's list".

**G. GATEWAY.md**

- "In an empty folder, start a network to practise on." Begin: "Build `korvane` as the README says, and put it on your `PATH`."
- "Follow it by `Find` or `ReadFeed`." Add: "A repo's state is `shaped`; read its `parts`."

**H. ACCOUNTS.md:** "Any command then acts for the account…" Add: "Fund it by `korvane transfer`, or a free delivery."

**I. BONDS.md:** "TitleNet's issuer lists the holders". I took "issuer" for the borrower. Add: "That is the ledger's operator. The bond's borrower pays through its agent."

## What was done

All nine corrections went into the pages, with two exceptions in A. The recovery's page says to export every survivor, and does not promise that nothing is then lost. The measured time stays in the capacity page alone.
