# upgraded-network-cannot-be-recovered: no group of a network that began with version 1 could be recovered

## How it showed

The ninth hunt switched such a network, and `export --disk` and `recover sign` died of a nil pointer.

## Cause

A node tells its links of that switch. The stand-in for the links of an offline node had no such method.

## Fix

It has one.

## Tests

`TestANetworkThatBeganWithVersionOneIsRestored`.
