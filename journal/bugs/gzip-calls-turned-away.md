# gzip-calls-turned-away: an idle gateway refused compressed calls as too large

The review of 68e3ceba found it.

- **Cause.** Each compressed byte counted 1,032 times until the answer was written, so eleven small calls filled the room.
- **Fix.** A request takes the room of its plain text, once that is known, and only four are unpacked at once. Giving back the excess after decoding would still have refused a compressed hold when the room is full.
- **Test.** `TestACompressedRequestTakesTheRoomOfItsPlainText`.
