// Package upgrade holds today's code to what earlier releases wrote and ran.
//
// Each folder of testdata but writers has the fixtures of one release, which the script freeze made from that commit:
//
//   - histories.tar.zst has exports, each with its genesis, the audit's report, and the hashes of checkpoints, or of its last state. One has proofs.
//   - folders.tar.zst has a whole network that was killed between a lock and its verdict, and what the release answered once it was restarted.
//   - recovered.tar.zst has an export across the recovery of a ledger and of the council, and gateway.tar.zst a gateway's folder. Version 1 has neither.
//
// testdata/netting.txt has digests of what each release's netting chose.
//
// A failure here means that stored data no longer opens as it did. Put the change behind a branch in protocol/branches.go, and leave the fixtures alone.
package upgrade
