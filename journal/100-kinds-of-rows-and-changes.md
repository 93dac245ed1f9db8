# Kinds of rows and of changes

## The problem

Seven kinds of row shared one struct, and a review found their flags on 191 lines of 62 files. Each place tested the flags in an order of its own,
and a new kind fell silently into the last case. An unreleased attempt at repos touched 57 files. Motions' tags were in six files,
that attempt's collided with three of them, and `Network.Reads` accepted any change that its switch did not name.

## Rows

| option | verdict |
| --- | --- |
| A Go type for each kind, behind an interface | No, by reasoning. A batch is a flat array of rows with no allocation for each, and `protocol.Obligation` is public. |
| A `Kind` field in `protocol.Obligation` | No. Programs set its flags today, and the two could disagree. It has the method `RowKind`. |
| **A `Kind` in `intake.Row`, set by the decoder, in place of `Cancel`** | Chosen. It takes the same byte. |

A row whose flags contradict each other still needs a digest and a refusal, so `RowKindOf` ranks the flags as the labels always did.
`Side` keeps its flags for the encodings, and test/layout refuses code in the state machines, the servers and the audit that reads `Withdraw` or `Modify`.

The linter `exhaustive` was tried on `protocol`. It flagged four switches on other types, such as `Reason`, which rightly name only some values.
Asking for it by a comment at each switch would be one more thing to forget. So test/layout, which loads the types anyway, checks the one type.

One rule had hidden in the flags. A proviso sets `Modify`, so it counted as a row without terms, and an unknown security in it was taken for cash. Checks refused it earlier, so no answer changes.

## Changes

`changeKinds` has each tag with its reader and its first version. A tag that is used twice does not compile, and a test finds a type that is not listed.
`Reads` refuses whatever is not in the table. `UnknownChange` is its one stated exception, since a client must follow the amendments of a later release.
The first draft returned nil for a framed change that did not parse, where a typed zero had been returned. `FuzzHandover`'s seeds found the panic.

## Cost

`BenchmarkStages` in `internal/core/intake`, five alternate runs on two cores of a busy host. These are medians and ranges, in nanoseconds a row. No difference shows above the noise.

| stage | before | after |
| --- | --- | --- |
| parse, signed rows | 156 (144 to 162) | 150 (141 to 164) |
| check, signed rows | 1,409 (1,339 to 1,455) | 1,394 (1,336 to 1,546) |
| the shard, signed rows | 289 (265 to 296) | 279 (260 to 323) |
| parse, a venue's rows | 144 (138 to 182) | 151 (143 to 161) |
| check, a venue's rows | 191 (175 to 228) | 197 (187 to 208) |

One run each of `BenchmarkMatchedTrades` took 8.7 µs for a match before and 7.2 after, which says only that it is not much slower.
