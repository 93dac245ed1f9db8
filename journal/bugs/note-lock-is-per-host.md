# note-lock-is-per-host: two hosts on one shared folder take two payments for one

- **Severity:** wrong answer
- **Who is affected:** Members that run payment commands without `--id` on two hosts that share a directory.
- **What happens:** Two equal payments that overlap are taken for one.
- **What to do:** Always give `--id`.

## How it showed

The review of 68e3ceba found it. No test shows this yet.

## Cause

`claim` takes a note that it can lock for abandoned, and a lock on a folder never leaves its host.
