# gateway-wrong-folder: new sums were reported as set in a misspelt folder

Found by reading 0856bba. The real gateway kept its old sums.

- **Cause.** Every command made the folder.
- **Fix.** Only a new caller does. So a token that is replaced in the wrong folder still leaves the old one good.
- **Cost.** A folder's first command must add a caller.
- **Test.** `TestGateways/AnOlderFolderAndOtherKinds`.
