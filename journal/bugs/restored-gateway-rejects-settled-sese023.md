# restored-gateway-rejects-settled-sese023: a restored gateway rejected a message whose side had settled

Found by the ninth hunt. The copy lacked a later `gateway party`, and the answer asked for a new TxId.

- **Cause.** The refusal went by the folder alone.
- **Fix.** Before it rejects a message whose TxId it does not know, the gateway asks the network for that side, with every member as counterparty if need be. If there is one, it answers 409 with a pending status, and notes no refusal.
- **Cost.** One read, of up to a row for each member, for each rejected message.
- **Test.** `TestAReplayedReleaseEndsNoLaterHold`.
