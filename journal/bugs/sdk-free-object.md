# sdk-free-object: a process that held the SDK died of "found pointer to free object"

**This bug is open. It was seen once, and its cause is unknown.**

## How it showed

In the first case of [ops-7](ops-7.md), built with Go 1.26.8 for linux/amd64, a refresh passed its deadline. The test closed its client and began to stop its cluster, while abandoned calls
were still [copying maps](protocol-slow-listings.md) and keeping the garbage collector busy. About 100 ms later the runtime ended the process with "marked free object in span".

The span held objects of 24 bytes with pointers in them. The report does not say which object it was, because this version of Go prints every slot as unmarked (golang/go#80799).

## Cause

Unknown. It may lie in our code, a library, Go or the host. These were tried, all on the code as it was at the crash:

- **Looking for unsafe code.** The SDK's only `unsafe` of ours is in generated protobuf code, and our one `mmap` is in the nodes' index. Of the libraries that the SDK and the cluster's launcher link,
  protobuf, apd, x/sys and x/crypto use `unsafe`, and curve25519-voi and x/sys have assembly. Those were listed, and not read.
- **The race detector,** which also checks pointers. The first case passed under it, with no report. That run did not reach the deadline.
- **The amendments alone.** Twenty goroutines applied 53,817 of them in ten minutes, through 151,215 collections, with no crash.
- **The same ending.** Three runs gave up seven refreshes each and then failed as the first had: with the defaults, with `GOGC=25` and `clobberfree=1`, and with `gccheckmark=1`.
  Two more failed so while collections were forced without pause. None crashed. Their runtime was patched to name the object.
- **Known faults of the compiler.** Go 1.26.12 mends several, and two concern slices that are kept on the stack (golang/go#79909 and #81612). The test and `korvane` were built with both versions, and their machine code compared.
  About twenty of our functions differ. In the test's program, they differ in where a slice is moved to the heap, and none was seen to have the pattern that is compiled wrongly. The runtime's collector is the same in both, but for a check of the processor's features.
- **Go's issue tracker.** The reports of this message that were found are for other processors, systems or versions.

These were tried later, on the code as it is now:

- **The libraries' assembly and `unsafe`** (by reading). curve25519-voi's assembly leaves the frame pointer alone. Its two routines that align the stack stay inside their frames, and its vector routines clear the upper halves as they end.
  The one place where the collector relies on a zero vector register clears it first. apd is linked only for a table of currencies, and our code does no arithmetic with it. Nothing uses cgo.
- **The collector's vector code under signals.** The host has AVX-512, with which this version of Go scans small objects, so a register that a signal had spoilt could cost a mark.
  Twelve goroutines copied maps of 24-byte objects and checked signatures, while their threads were sent 8.5 million signals. In 19,979 collections, a quarter of them with `gccheckmark=1` and `clobberfree=1`, nothing went wrong.
- **The SDK's outbox,** with 7,200 submissions of which over half were abandoned, under `-race`, `-d=checkptr=2` and `clobberfree=1`. There was no report.
- **The same ending under the race detector,** which its earlier run had not reached. This bug's test ran seven times with `-race`, `-d=checkptr=2` in every package and `clobberfree=1`, three of them with `gccheckmark=1`. There was no report.
- **What else the test's program links** (by listing). The libraries of the nodes' consensus bring more assembly and `unsafe`, but that test starts the log only in other processes. Five more searches of issue trackers found no report that fits.

## Fix

None. The load under which it happened is gone, but that is not known to be a cure.

CI now keeps core dumps, so that a second crash can be examined, and `.ci/release` makes releases with Go 1.27.3, which is newer than the mended compiler. Neither is known to be a cure.

## Tests

`TestGivingUpARefreshLeavesTheHeapSound` repeats the circumstances, and reports the crash if it comes. It has never come there.
To learn more from another crash, build with `GOEXPERIMENT=nogreenteagc`, or with the patch in golang/go#80799, so that the runtime prints the object.

## Cost

None.
