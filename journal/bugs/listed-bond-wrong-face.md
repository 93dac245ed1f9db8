# listed-bond-wrong-face: a file's end was judged by the wrong face value

**Found by.** The review of 0856bba.

**How it showed.** For a bond that a motion had listed, a whole file was called cut short, and a cut one was signed.

**Cause.** The check used the genesis alone, which gives the default face value for a security that it does not know.

**Fix.** The amendments are fetched for such a security. If they cannot be, the command fails.

**Cost.** One read, for a file without an end to its last line.

**Tests.** `TestTheEndOfAFileIsJudgedByTheFaceValueThatAMotionHasListed`.
