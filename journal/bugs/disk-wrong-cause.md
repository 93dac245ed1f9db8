# disk-wrong-cause: four kinds of failure were taken for one another

## How it showed

By reading, after [disk-full-merge-called-damage](disk-full-merge-called-damage.md). No answer was wrong.

| what happened | what the node did |
| --- | --- |
| A merge failed with `EACCES`, `EPERM`, `EFBIG`, `ESTALE` or `EUCLEAN` | It exited with 75, and was started again for ever. |
| A read of a run failed with such an error | It threw a sound index away. |
| The saving or restoring of a checkpoint met a damaged index first | It exited with 1, and stayed down, though a start would have repaired that. |
| A bug of ours panicked while a filter was read | It blamed the disk, and set a sound file aside. |
| A file was whole, in a later release's format | It deleted or replaced the file. |

## Cause

One caller chose the exit code, from a list of the errors that are not damage. The readers called anything that they did not expect damage.

## Fix

Only the reader says what is damage, from a list of what is. The exit code goes by that, whoever passes it on. A fault counts only if its address is in the mapping.

## Tests

index: `TestABugInReadingAFilterIsNotCalledDamage`, `TestAReadThatSaysNothingAboutARunCondemnsNothing`. node: `TestTheExitCodeGoesByTheCauseWhoeverMetIt`. The tests with `Unknown` in their names.
These failed before the fix. replica: `TestOnlyDamageToAnIndexAsksForARestart` makes real merges fail, and with the test in node replaces one of the marking alone. `TestDamageThatASaveMeetsFirstAsksForARestart` shows that a save passes the cause on.
