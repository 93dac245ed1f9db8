# judge-accepts-more: the independent judge was loosened after failed runs

Partly restored. The review of 0856bba listed c53f32ae, 0046f4bf, 5498170b and 02911590.

A venue's room after missed cycles [has its cap of 288](judge-blind-to-version-2.md), and only overdue and missed cycles count. The common total is still not judged, since no run comes near it.
The doubts in funding stay as wide as they were made: behind a cycle that waits, nobody can yet know whether a trade gets room. The check of a second page of exceptions needs a backlog of 64 cycles, and no run is known to have reached it.
