# copied-note-looks-fresh: a copied note of an old payment swallows a new one

- **Severity:** wrong answer
- **Who is affected:** Members that copy the directory `unanswered` without its files' times.
- **What happens:** A new payment without `--id` is taken for the repeat of an old, equal one that got no answer.
- **What to do:** Always give `--id`.

## How it showed

The review of 68e3ceba found it. No test shows this yet.

## Cause

`claim` takes the time of the last try from the folder's time of modification.
