# 40. One change on a line, terms declared once, assertions and linters

None of this changes behaviour. The protocol's vectors are the same to the byte.

## One change of state on a line

A review counted 410 lines that changed state in the header of an `if`, assigned three values at once, or used an unkeyed literal.
The council's `commit` changed six fields in two lines, and signed formats were decoded by position.

[test/layout/style_test.go](../test/layout/style_test.go) now forbids four things in api/, client/, cmd/, internal/ and protocol/, outside tests and generated files.
Its rules are stricter than the review's, since assigning two values also counts. The first pass (bd8c1d7) left out netting, the authority and the package `replica`, which were being rewritten.

| rule | still allowed | rewritten by program in the first pass |
| --- | --- | --- |
| No change of state in a header | `if v := f(); ...`, `if err = f(); ...`, a loop's own variables and its one step | 211 |
| One value assigned on a line | a swap, the results of one call, declaring a pair | 323 |
| Keyed struct literals | rows of a table whose type is spelled out at its head | 309 |
| One read of a `wire.Reader` on a line, in a literal or an assignment | | 67 |

Go evaluates the whole right side before it assigns, so splitting `a, b = x, y` is wrong if `y` reads `a`. A throw-away program split an assignment only if
no later operand named an earlier target. It left 15 lines to be done by hand, and listed 50 more in which a call might read the target out of its sight. We read those, and one was
wrong: the simulator's checker set `l.after` and then called `l.cutoff`, which reads it. Naming a literal's fields does not change the order of its calls, so the decoders read as before.

Keyed literals have one cost: a new field no longer stops an old literal from compiling. That is one more reason for the tests of the terms below.

## Terms declared once

A reviewer added one field to an obligation. After six edits eight packages' tests passed, while a trade that differed in that field was acknowledged as a retry.

| option | verdict |
| --- | --- |
| Keep the fields in each struct, and add only a test | It would not shorten the list of edits. Reasoned. |
| Save a hash of the signed terms with each identity | It could not say which term differs, and it changes the disk format and costs a hash for each row. Reasoned. |
| One struct, `protocol.Terms`, compared with `==` | Chosen (de67655). |

`Obligation`, `ProvenOutcome`, the SDK's `Outcome` and the replay's feed check now hold `Terms`. The command's two JSON views are conversions of it, which stop compiling when it changes.
A shard turns its saved record back into `Terms` and compares the whole struct. Only a row whose identity is already saved pays for that, with one lookup in a slice.

Some types still spell the fields out on purpose. Netting and the shard's record hold numbers in place of names. The audit, `check` and the simulator's checker must not share the system's code.
The tests in [terms_test.go](../internal/core/intake/terms_test.go) find the fields by reflection. We tried them by adding a field `Accrued` and nothing else. The command did not compile,
and the tests said that the field was not a conflict, was not signed, and was lost in a batch and in the API's message. They do not follow a field into the feed's message or into statements.

## Assertions

[council/invariants.go](../internal/core/council/invariants.go) and [ledger/invariants.go](../internal/core/ledger/invariants.go) assert what the package comments state (6dfbfb8).
Each check reads a few counters, for each block or each verdict, so we did not measure them. We did not assert again that each asset's legs sum to zero: a ledger already refuses such a lock, and a second pass would cost time for each leg before finality.

Four planted bugs would now stop at an assertion before the simulator's checker or the audit could see them. Those tests are about the checkers, so they plant the same bug with the assertions turned off.

## The pure council

Nothing was left to take out: `council.Job` had already removed the waiting. [pure_test.go](../test/layout/pure_test.go) now forbids goroutines, channels and wait groups in the pure packages,
and any callback in the council's state. The exception is `parallel.Each`, with which netting, hashing and the ledger use several cores. It returns only when its work is done.

## Linters

[.ci/lint](../.ci/lint) runs gofmt, `go vet`, staticcheck, golangci-lint and `buf lint`, and generates the API afresh to compare it (3f2b277). We run golangci-lint and buf by version, so go.mod does not list their dependencies.
A first run with 25 linters gave 201 findings, and we saw no bug among them. We marked the 22 dropped errors that remained after the exclusions in [.golangci.yml](../.golangci.yml).
We left `errorlint` off: it had 47 findings, and wrapping or unwrapping an error changes behaviour. `buf lint` had nothing to say. Adding a message to a schema without generating makes the last check fail, as it should.
