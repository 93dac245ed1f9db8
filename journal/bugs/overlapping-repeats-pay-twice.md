# overlapping-repeats-pay-twice: a second repeat of an unanswered payment was a new order

Found by the tenth hunt. A `transfer` had no answer, and was repeated twice at once. Both repeats were paid, under different ids.

- **Cause.** A command passed over any note that was locked. That is right beside a first run, since two equal orders may run at once. Beside a repeat it is a guess.
- **Fix.** The first run keeps a second lock. A command that finds no free note, and one that a repeat has, sends nothing and exits with 8. That holds for every made-up value, except a trade date that is today's anyway.
- **Cost.** A script that runs equal orders side by side gets 8 while one of them is a repeat.
- **Test.** `TestALineIsNoNewOrderWhileItsRepeatRuns`. `TestCommandsThatRunAtTheSameTimeShareNoID` no longer expects a third id beside two repeats.
