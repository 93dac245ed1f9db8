# console-login-crowded-out: a crowd could keep a user from logging in

Fixed for every browser that has logged in before. Listed in the review of 0856bba.

## Cause

All addresses together have one try a second. Only the address of a user's last login was spared, and that was forgotten at a restart. Behind a proxy the crowd had that address too.

## Fix

A login leaves a second cookie, a MAC under the password's hash. When the usual tries are spent, a browser with it has five a minute of that user's own. It holds from any address and across restarts, and ends with the password. The gateway's page has the same.

## What no fix can do

A first login from a new browser at a new address cannot be told from a guess. So any bound on a crowd's guesses bounds that too.

## Test

`TestACrowdCannotShutOutAKnownBrowserAfterARestart` failed before the fix.
