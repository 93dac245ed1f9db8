# replay-of-what-left-no-trace: a restored gateway took some old instructions for new ones

Found by the attempt to break [replayed-cancel-hits-correction](replayed-cancel-hits-correction.md)'s fix. It covers the ninth hunt's replayed-word-hits-correction, replay-refuses-saved-trade and replayed-duplicate-lifts-veto.

## How it showed

The firm sends its day again after a restore.

- A cancellation or a release by trade id, which had found nothing, acted on the trade that followed it. So did a second one for a whole trade, and a release from over 16 versions ago.
- A sese.023 that had been rejected was taken, if the directory had been mended.
- A whole trade that had been refused, for an unknown name or as a duplicate, was sent, and could lift a veto. So was one that had been cancelled under a former key.
- A trade that was signed under one reference, and saved under another, went to the first.
- A refused payment took the reference under which its correction had been paid, so that the correction was called refused.

## Cause

The first try left nothing outside the folder. The restored folder and the network were then just as if the instruction were new.

## Fix

The gateway [leaves a note](../95-marks-that-outlast.md#notes) on the network for each of those facts, and a folder that lacks one heeds it. Refusals are recalled before an instruction is recorded, so their references stay free.
`GetVetoes` also looks under former keys. No replicated rule has changed, but notes need version 3.

## Cost

- One more read in a call that has a hold, a release, a sese.023, a name that the genesis lacks, a second whole trade with one id, or any whole trade once the firm's key has been replaced. So does a look at a trade that the firm has signed and its counterparty has sent. Other sides and trades cost up to two more lookups in the folder.
- Each note counts among the firm's 65,536 provisos in a cycle. There is one for each such refusal, each release that a hold follows, each unsaved hold that a release follows, and two for a trade that takes over from another.
- Such a refusal is `unknown` until the council has noted it. So is [whatever else has a note](note-lost-with-its-folder.md).

## Tests

`TestReplays`, and `TestANoteIsLeftAfterAnOutageAndAgainAfterARecovery`.
