# A trade that took turns could settle after its last day

An obligation that had no turn in the last cycle of its last day stayed in its lot, and was tried once more. A deposit on the next day then settled a trade that its parties had signed as over, and might have booked again. The audit passed over it. No release had this.

That cycle now rejects it as `LAST_DAY_OVER`, and the audit requires that. What is on its last day has one turn ahead of the others, so it has been tried on that day. See [entry 67](../67-waiting-on-disk.md).

`TestNothingSettlesAfterItsLastDay` and `TestWhatIsOnItsLastDayHasItsTurnFirst` failed before the fix.
