# patience-wrong-index: with one node down, a distant node was not waited for

The review of 68e3ceba found it.

- **Cause.** CometBFT sorts validators by address. `lackingPrevotes` gave that index to `Net.Alive`, and compared it with the node's own number. A block took 19 to 34 s in place of 3 to 7.4 s.
- **Fix.** It maps the index through the period's `nodes`. Every other use of a validator's index in the package was read, and maps it or needs no node.
- **Test.** `TestPatienceDoesNotDependOnWhichNodeIsDown` failed for four seats of seven.
