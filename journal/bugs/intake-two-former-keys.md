# intake-two-former-keys: two replaced keys still read their owners' later trades

## How it showed

A second reader of [intake-3](intake-3.md) replaced the keys of both parties, and had them trade with their new ones. A row that both former keys had signed got `CONFLICT`, with each term that differs, or the acknowledgement if the guess was right. G3 says that a replaced key learns nothing.

## Cause

The fix of intake-3 covered rows with one signer. A row with two needs a party's present key only until that is replaced too.

## Fix

A row gets `KEY_REPLACED`, or `FORGOTTEN` if its date is, when both its keys had been replaced before its trade was saved. A cancellation also does when both had been before the trade was cancelled. That is the answer which the row got before that trade or cancellation existed, so no retry loses its answer, and G2 is no narrower. The simulator's model has the rule.

## Tests

`TestTwoReplacedKeysLearnNothingOfTheirOwnersLaterTrades` got `Reason:CONFLICT ... Differs:cash, settlement_date`, and two acknowledgements. It also guards the retries of trades that were saved while either key was good.

## Cost

Parties who have both changed their keys, and have signed a refused trade again, get its acknowledgement or its conflict only with the new signatures.

## The attempt to break it

By reading only. A second reader looked for a refusal that comes before `KEY_REPLACED` only when no trade is saved, and for a difference by way of a cancellation, a forgotten date, a venue's trade, or the screening of rows before they are stored. The replaced key is the first thing that a refusal looks at, and screening uses the same judgement. Nothing was found.
