package main

import "github.com/spf13/cobra"

// filesTopic is the help that all commands which read trades have in common.
func filesTopic() *cobra.Command {
	return &cobra.Command{
		Use:   "files",
		Short: "How files of trades are read",
		Long: `Save a file of trades as your spreadsheet does: with commas, semicolons or tabs, in UTF-8 or
UTF-16, and with the columns in any order. "Settlement Date" is read as settlement_date. A title,
empty rows and stray spaces do no harm. 'korvane help sign' lists the columns.

These are refused:
  - A column that the command cannot honour, unless --ignore-columns gives its name or number.
  - A currency that is not the network's.
  - Two rows with the same date, parties and id.
  - A second header, or a title that gives a term, such as "Currency USD".
  - Anything ambiguous, such as 1/2/2027, 1.000, 990,000, 2.03E+15 or a ditto mark.
  - A zero amount, unless the column kind says that the trade is free or a payment.
  - An amount with more than digits, such as 9950.5. The other rows may be in major units too,
    so submit and match then send nothing of an unsigned file.
  - An unsigned file whose prices are mostly near 1% of face value, unless you give --low-prices.

A file that was cut short can look whole. A program should therefore end its last line, and give
its own totals as --expect-rows and --expect-cash.

As in statements, '-4711 stands for the id -4711. An id keeps its apostrophe or its stray spaces
if it was signed or saved with them. Offline, sign leaves them in the file, and submit checks them.`,
	}
}

// repeatsTopic says what happens when a command that writes is run again.
func repeatsTopic() *cobra.Command {
	return &cobra.Command{
		Use:   "repeats",
		Short: "What happens when a command is run again",
		Long: `If a command had no answer, run it again. That never acts twice.

A transfer, mint, burn or reserve without --id takes its id from its terms, and the network answers
each id only once. If the same line was run before, on any computer:

  the earlier run                      the repeat
  made the payment                     says when that was, and exits with 9
  never reached the network            makes the payment
  was finally refused or taken back    tries again, under a new id
  is still running                     gets the same result; only one of the two exits with 0

A payment with your own --id is never taken for one without. With --id and --take-back, the same line
ends a payment that has not arrived, or that waits for a cycle's lock. To correct a payment after
a provisional refusal, give the --id that the command has named.

Other commands choose a value if you give none: today's --trade-date, a mandate's --number, the
versions that a hold --replaces, or the --id of a draw or a release. The command saves that value
before it sends anything, and a repeat uses it again until a final result has been printed. After
that, the same line is a new instruction.

The values are in the folder unanswered, beside the genesis or else under ~/.local/state/korvane.
On another computer, or in a new container, add the flags that the first run has named.

A repeat sends nothing, and exits with 8, if it could mean either the old instruction or a new one.
That happens while another repeat is running, or if the first run had another day's date and is over
15 minutes old. A program should always give the date itself.

Suppose that a revocation had no answer, and this computer has since given the venue a new mandate.
Once the revocation is over 15 minutes old, the same line revokes the new mandate.`,
	}
}
