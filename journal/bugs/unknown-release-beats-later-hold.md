# unknown-release-beats-later-hold: a release that met an outage overtook a later hold

Found by the review of 0856bba. The release was saved, the hold `OVERTAKEN`, and the trade settled.

- **Cause.** Only a provisional change was compared with later ones.
- **Fix.** Every try is. Each row is noted before it is signed, so a later word can tell the folder's own versions from another desk's, and goes on past them.
- **Cost.** One more sync for each call with changes.
- **Test.** `TestAGatewayKeepsToTheFirmsIntent`.
