# no-day-archived: a queued trade without dates holds back archiving

Not cured. Listed in the review of 0856bba.

`TestReadingOldCyclesFromASlowArchiveHoldsUpNoAcknowledgement` failed in its set-up under version 3 too. A venue's trade without dates was queued behind dated ones from cycle 145 to about 430, and its date is kept until a day after it ends. Promise 7 requires that.

The set-up now cancels such trades first. A second reader noted that this changes the workload, and not what is asserted.
