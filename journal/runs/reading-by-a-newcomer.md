# A newcomer reads the README and ARCHITECTURE

Somebody who had never seen the project read only those two files, at ddf2a02. Before opening any code they explained how a shortfall and a lost
disk are handled, and said where they expected the code to be. They then found the code for both at the first try, and it did what they had said.
One function, `catchUp`, took a second search.

They had one thing wrong: they took three attempts for an absolute limit, though a missed deadline starts the count again. They also listed
thirteen unclear or untrue sentences, among them that a node can only be stopped by being killed, and that "fitted" was never defined. We
rewrote twelve, and kept the word "wings".
