# One order for each command, and one set of rules for rows

The review of 0856bba showed members' commands moving the wrong money in plain use. The faults had three causes. Nothing here was measured: each choice was made by what it lets go wrong.

## Made-up values

| option | why, or why not |
| --- | --- |
| Demand `--id` | It breaks every script that follows the guide. |
| Derive the id from the terms and the day | Two equal payments on one day become one, and a repeat after midnight is still a second. |
| One note for each command line | Two equal commands at once would share an id, and one payment would be lost. |
| **A locked note for each order** | Chosen. A repeat takes the oldest note that no running command has. The kernel frees a killed command's lock. Beside a running repeat the line [is ambiguous](bugs/overlapping-repeats-pay-twice.md). |

Notes lie beside the genesis, and not beside the key, which may be replaced between a try and its repeat. If that folder cannot be written they go to the user's state folder, and both are always searched.

A mandate that was overtaken has its final result, though it may have been in force. Its note ends, so its exit code must not be the 5 that asks for the same again.

A handle of the SDK has no disk. It remembers the same in memory, and a program that must outlive it stores the number or the version itself.

## Rows

Each command had its own list of checks, and three fixes each missed a sibling. A command now names a `purpose`, and `vet` alone applies it. One test gives every command every column, and fails for a command or a column that it does not list.

A last line without an end is what many programs write, and also what a cut leaves. To refuse all would refuse ordinary files. So it is refused if the caller gave totals, and so asked for certainty, or if there is a sign of a cut. Where there is no sign to look for, the command warns.
The first version still passed a cut cell in a file whose lines end with a separator. The property test found that at its third seed.

## Refusals that can end

| option | why, or why not |
| --- | --- |
| Record each refusal as final | Whoever holds a row could kill it by sending it a day early, and a suspended member could fill disks. |
| Give every row a default expiry | It changes signed terms, so a retry signed later would conflict. A venue signs afresh each time anyway. |
| **Let the cancellation through** | Chosen. It needs both parties, counts against their limits, and every reader knows its answer already. |

The index of identities is archived by day, so a trade with a future date would drop out of it before that date came. Its cancellation is kept with the trades that have distant last days instead. It takes no place among dated trades, or two members could lengthen the list of those for a year ahead.
