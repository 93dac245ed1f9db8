# refused-while-own-copy-saves: `Submit` said `NO_MANDATE` while a later copy of its own was saved

Found by the review of 761de822. It arose by itself after a pause of all nodes.

- **Cause.** The call ended at the third equal refusal. Copies that it had sent later, to other authorities, had met the new mandate.
- **Fix.** A refusal that can end counts only if it was asked for no earlier than every copy that has no answer. Otherwise it is asked for again, up to seven times.
- **Cost.** A refused row takes up to three more calls while an authority is silent.
- **Test.** `TestNoRefusalIsBelievedThatALaterCopyMayHaveOutrun`.
