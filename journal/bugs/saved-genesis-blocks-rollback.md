# saved-genesis-blocks-rollback: after a move, `roster --save` wrote a genesis that 49ec826 refuses

## How it showed

The review of 0856bba found it. On a network at version 1, members and nodes of 49ec826 stopped with `unknown field "moves"`.

## Cause

Moves were saved at every version, and 49ec826 refuses unknown fields.

## Fix

While the network runs version 1, the file gets no moves, and a second one beside it does. Workers of a moved node need that one, since nothing else tells them where their council process is. A file that has moves keeps them.

## Cost

At version 1, an operator who moves a node with workers copies another file than before. The command says so.

## Tests

`TestAtVersionOneMovesAreSavedApart`.
