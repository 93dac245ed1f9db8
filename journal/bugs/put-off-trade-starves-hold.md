# put-off-trade-starves-hold: a trade that waited for a limit kept its call's hold from being sent

Found by the seventh hunt. The hold was `unknown` until the cut-off, and then too late.

- **Cause.** A call sent its rows to the end before anything else.
- **Fix.** A change waits only if its own target must first be sent or ended. The rest go side by side.
- **Cost.** None.
- **Test.** `TestATradeThatIsPutOffStarvesNoHold`.
