# other-login-pays-twice: a second login repeated an unanswered payment, and paid twice

**Found by.** The attempt to break the members' fixes.

**How it showed.** Two users shared one folder with the genesis.

**Cause.** Notes were for their owner alone, and a folder that could not be read was passed over in silence.

**Fix.** If a group may write the genesis's folder, it may take over the notes there. A command that cannot look at them says so. Logins who share no such folder are like two computers.

**Cost.** None.

**Tests.** `TestANoteIsOpenToTheGroupThatSharesItsFolder`.
