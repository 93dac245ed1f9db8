# 110. The ground of version 4

## Pinning netting

Audits of versions 1 and 3, and every replay of an old log, repeat netting's search, and netting is about to be rebuilt for speed. The frozen histories have only five contested books.
`TestNettingChoosesAsEachReleaseDid` plays 19 markets under each version, and compares a digest of every exclusion, leg and count of steps. Each digest came from the release's own code.
The markets run 94% of netting's statements. `auctionInLanes`, `giveUp`, `weed` and the peeler's `run` are not reached, so a change there needs a new market first.

We did not use internal/lab/books: it draws with floating point, and is due to change.

## No search in version 4's audit

| option | verdict |
| --- | --- |
| Repeat the search for an excused choice, as version 3 does | Every later release would carry this one's search, byte for byte. |
| Record a trace that proves each member's steps | The trace is as tied to the search as the search itself. |
| **List the excuse in the report** | Chosen. All other rules are still checked, and a false excuse needs five authorities, who are beyond the fault budget. |

The cost is that [audit-takes-netting-excuses](bugs/audit-takes-netting-excuses.md) holds again for version 4, and the audit's page says so. The sweep's trial fit also called netting, and is now recorded.
A node's own replay and a recovery still run the search of the version that they replay.

## Refusing outdated releases

49ec826 is known by its certificate. 0856bba and 68e3ceba have the same greeting, certificate and hello.

| option | verdict |
| --- | --- |
| Mark this release in its handshake, and link to an unmarked peer only at version 3 | A node on an empty folder knows only its genesis, which may be of version 1. It would refuse the very peers that could tell it of the switch. |
| Ask the peer's public API for its version | Nodes need not reach one another's API ports. |
| **Put a call that 0856bba refuses in known words** | Chosen. The link lasts one round trip, and that process gets no other. Only networks founded before version 3 make the call. |

**What is left.** That call is answered only within a group, and we found no other that tells the two releases apart from outside. So a whole group of 0856bba is not refused by the other two.
None of the deleted code served that case, and the group holds up the switch to version 3. A worker is refused by the version that it states.

## Dependencies

Connect 2.2.1 replaces a handler's error with its own after a bad envelope, so a message with the flag of compression lost its `MALFORMED`. test/hostile caught it, and the admission filter now refuses that itself.
Trial packages are built with Go 1.27.3, which lacks six of the twenty fixes. `.ci/check-go` keeps such a build from being published. We did not build with 1.26.12, or run `govulncheck` again.

## Failed runs of the new tests

- The outdated network's test noted its answers before a cycle had passed, waited for a log line that a worker of 49ec826 never caused, and wanted 0856bba to stay up after hearing of version 3. The second gave the product a log line.
- The queue's test waited for a dated trade's status to name a later cycle, which it does only when its reason changes.
