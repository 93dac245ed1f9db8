# lifted-veto-drops-hold: `hold` did not say why it could not hold a trade ahead

Found by the attempt to break the fixes to 761de822. A desk held a signed trade ahead. The gateway cancelled it, and instructed it again without a hold.

- **Cause.** `hold` takes only the first version of a proviso, and hid `STALE_VERSION`. It did exit with 3.
- **Fix.** It says that the trade will not arrive on hold. The new instruction is the firm's last word, and stands. To try later versions would lift a veto, so that a trade which was called cancelled could be saved.
- **Cost.** Such a trade can be held only once it is saved, or withheld at the gateway. More needs a way to read a proviso.
- **Test.** None.
