# edge-newcomer-without-an-answer: an outage was reported to a new member as its own mistake

## How it showed

A venue that a motion had admitted ran `korvane submit` with a short `--timeout`. The command said that the venue "is not a member", and exited with 1, which means a fault on that computer. A member of the genesis got 4, for no answer.
The same went for every command of any member or venue whose name or key came by a motion, whenever the authorities did not answer. A program that tries again on 4 and 5 would have given up. That broke C1.

## Cause

Such a caller is not in the genesis, so the command first fetches the amendments. If that failed, it returned the complaint of the first look, which has no exit code of its own.

## Fix

It exits with 4 if a motion could have listed the caller's key. It still exits with 1 if no amendment could help: the key cannot be read, the genesis gives it to another member or venue, or the caller is an issuer.

## Tests

Five commands in `offline.txtar`. Before the fix the first exited with 1. The commands that expected 1 are unchanged.

## Cost

While the authorities do not answer, a wrong key that nobody has gets 4. It gets 1 once they do.

## The attempt to break it

On real processes, a new member's read got 4 with three authorities out and with all seven down. While they answered, a replaced key of a new member or venue got 1.
**`sign` and `countersign` had the same mistake,** for the counterparty's name or key: see [edge-sign-without-an-answer](edge-sign-without-an-answer.md).
`mint`, `positions`, `cancel`, `mandate`, `prove` and `roster` each gave a true answer, 4 or 5. By reading, every other command that fetches the amendments passes the failure on.
A newcomer's command needs five authorities even if it only asks a ledger. It says so, and no promise is broken.
