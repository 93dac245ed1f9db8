# signer-serves-any-process: any process of the signer's user can have the token sign

Open. Listed in the review of 0856bba. No cure has been tried.

The socket admits only the signer's own user, so the gateway and everything else that signs must run as that user, and the signer cannot tell them apart.

The cure is to run the signer as its own user, and have it admit named users by their sockets' credentials.

`TestACallerThatKnowsOnlyTheSocketGetsNoSignature` is expected to fail.
