# sdk-free-object: a process that held the SDK died of "found pointer to free object"

- **Severity:** outage
- **Who is affected:** Any Korvane process, and any program that uses the SDK.
- **What happens:** A fault in Go can end the process with `found pointer to free object`, if the collector runs while a panic unwinds its stack. Both crashes so far were in a test that had already failed. Nothing is lost.
- **What to do:** Start the process again, and repeat the calls that had no answer.

## Record

**This bug is open. One crash is traced to Go's runtime, and the other probably had the same cause.**

## How it showed

In the first case of [ops-7](ops-7.md), built with Go 1.26.8 for linux/amd64, a refresh passed its deadline. The test closed its client and began to stop its cluster, while abandoned calls
were still [copying maps](protocol-slow-listings.md) and keeping the garbage collector busy. About 100 ms later the runtime ended the process with "marked free object in span".

The span held objects of 24 bytes with pointers in them. The report does not say which object it was, because this version of Go prints every slot as unmarked (golang/go#80799).

It came again in the first run of CI that kept core dumps, at b7fde309, as "found bad pointer in Go heap". A starved test in test/faults had just called `t.Fatal`, and was stopping its cluster.

## Cause

The object that the collector was scanning was a dead `tls.Conn`. Apart from the collector's own notes, only two words in the dump pointed to it, both on the failed test's stack, and each was followed by 11 and 18.
They were the slice `Genesis.Members`, whose memory had been freed and used again. One was in the argument `g` of `tellQuietlyWith`, which is passed on the stack, has its address taken, and is dead once the cluster is made.

While `runtime.Goexit` or a panic runs a frame's deferred calls, the runtime keeps that frame's bounds in `_panic.sp` and `_panic.fp`, which are pointers. The second is also the address of the frame's first argument on the stack,
and the dump had it in `Goexit`'s frame. So the collector takes the dead argument for live again, and follows pointers to what an earlier collection has freed.

A program of 40 lines, with none of our code, shows it:

| how the function ends, ten runs each | Go 1.26.8 | Go 1.27.3 |
| --- | --- | --- |
| it returns | sound | sound |
| `runtime.Goexit` | "found pointer to free object", every time | the same |
| a panic that is recovered | the same | the same |

With the argument kept alive, five runs of five were sound. The first crash left no dump, but fits: its test had failed in the same helper, and was stopping its cluster while the collector was busy.
So the SDK probably had no part in it. By reasoning, and not by test, only the collector follows those pointers, so the fault can end a process but not change an answer. One search of Go's tracker found no report, and none has been filed.

## What was tried before the dump

All of these missed it. It needs one collection after the argument's last use, another during the unwinding, and the freed memory to be still free by then. The first were on the code as it was at the first crash:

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

Only Go can cure it. The helper keeps its argument alive, so that a failed test tells of its own failure. A node unwinds and goes on in a few places, such as a read of an archived day that is away.
The compiler's listing of `korvane` (`-gcflags=-S`) was searched for functions that have a deferred call, and a stack object at the place of their first argument. Of 1,057 of ours with such a call, 14 have both.
Five are in a node: `Network.LearnMove`, `Network.learn`, `Transport.Link`, `Router.Link` and the blob cache's `add`. By reading, none calls anything that raises a panic which a node outlives: a read of records, of an index, or netting's search.
The linked program of 761de822 was then searched whole, by its tables of stack objects. Of 2,009 functions with a deferred call, 21 have both, and seven of those are in libraries:
three of gogoproto's caches of types, two of gRPC's client, CometBFT's `SetPeerMaj23` and LevelDB's `cRange.ack`. None of them calls our code, and none is in the standard library, through which an aborted response unwinds.
So a node should not meet the fault. No test repeats the search.

## Tests

`TestUnwindingRevivesNoDeadArgument` is that program, and shows the crash at once. It replaces `TestGivingUpARefreshLeavesTheHeapSound`, which repeated the first crash's load and never showed it.
