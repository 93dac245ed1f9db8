# ops-retired-key-at-workers: the runbook left a retired key on every worker's host

## How it showed

A reader replaced three authorities that had workers, and followed the runbook. It said to destroy the retired key and its backup, but each old worker's folder has the same `node.key`. Five such keys can forge a history for a reader who has only the original genesis.
For a stolen key it said only to stop the node. Nor did it say that the new node needs workers of its own.

An old worker exits with 78 only once its council process has told it of the handover. One whose council process was killed first was still running minutes later. It signed nothing, and its `/readyz` said so.

## Cause

The procedure did not mention workers.

## Fix

It says to stop the old workers, to destroy their copies of the key, and to give the new node workers. The code is unchanged.

## Tests

`TestTheRunbookGivesUpAKeyAtTheWorkersToo` fails with the former runbook. It only checks that both steps speak of workers, and `deploy.txtar` shows that they hold the key.
`korvane may-destroy key` was seen to answer for a worker's `node.toml` too.

## Cost

None.

## The attempt to break it

By reading only. A worker's folder is the one place to which `korvane join` copies a node's key, and the step names it.
