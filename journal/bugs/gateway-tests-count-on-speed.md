# gateway-tests-count-on-speed: some tests of the gateway held only on a host that answers at once

**Found by.** Reading the long tests for orders of events that make them false. None had failed by chance.

**Cause.** The tests were wrong.

- `TestARevocationFromAnOutageSparesALaterMandateWithTheSameLimits` gave its mandate some milliseconds after the revocation. An authority's age of a mandate is counted from before it was asked, so a read that took longer than that gap proved nothing. With a pause of 0.9 s in the gateway's read, the test failed.
- `TestARevocationFromAnOutageSparesALaterMandateAfterARestart` gave the authorities one second to read the mandates and to hear a ledger's time. It restarted all seven once five had saved the age, and did not wait for all of them to be back.
- A settlement date was computed anew for each side, so the two would differ across midnight.
- `TestClerks` wanted every mandate saved. One that a new folder takes in an outage is `OVERTAKEN` if an earlier round has revoked one, as the manual says.

**Fix.** The gap is 10 s. The tests wait for each authority's reading and its file. The date is fixed once. In a later round the clerk instructs mandates until the council has answered for one.

**Cost.** About 20 s in the long suites.

**Test.** The first passes with the pause. It fails if authorities tell no age, and the second fails if they ignore the file.
