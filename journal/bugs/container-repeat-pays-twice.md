# container-repeat-pays-twice: a repeated payment is made again in a new container

- **Severity:** wrong answer
- **Who is affected:** Members that run payment commands without `--id`, where neither the genesis's directory nor the home directory outlives the run.
- **What happens:** Repeating a command that got no answer pays twice.
- **What to do:** Always give `--id`.

## How it showed

The review of 68e3ceba found it. No test shows this yet.

## Cause

`order.save` takes any folder that it can write for a lasting one.
