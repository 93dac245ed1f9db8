package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"korvane.example/korvane/client"
)

// Each exit code has one meaning, in all commands. A node's own two are in internal/server/node.
const (
	exitFailed      = 1
	exitUsage       = 2
	exitNo          = 3
	exitNoAnswer    = 4
	exitMaybeSaved  = 5
	exitForgotten   = 6
	exitWarning     = 7
	exitSayWhich    = 8
	exitAlreadyMade = 9
	exitInterrupted = 130
)

func exitCodesTopic() *cobra.Command {
	return &cobra.Command{
		Use:   "exit-codes",
		Short: "What each exit code means",
		Long: `Each exit code means the same in every command.

    0  Done.
    1  It failed on this host: a file, a key, a setting, a disk.
    2  Wrong usage. A crash ends with 2 as well, and prints a stack.
    3  The answer is no. It was refused, or some rows were and the others stand; a proof, a
       history or a promise does not hold; a node has equivocated; cycles are not settling, or intake
       is overloaded; or a key or a disk may not be destroyed yet.
    4  No answer, and nothing was saved.
    5  Something may have been saved. Send the same again: that never acts twice. On another computer,
       add the values that the command has named, unless it is a payment. Once anything has been sent,
       every failure ends so, such as output that cannot be written, or the refusal of a whole call with BAD_PASS.
    6  A trade date is forgotten, which is no refusal. Look the trade up in korvane outcomes.
    7  Cycles are settling, but korvane status has a warning.
    8  Nothing was sent, since the line may mean an earlier order or a new one. The earlier one may have been
       carried out. Add the values that the command names, such as --trade-date, to learn its result.
    9  A payment without --id has been made before, and was not made again. After a 5, that means that it is paid.
       To make another, give an --id.
   75  A node has found damage that a restart repairs. Start it again.
   78  A node's seat has gone to other keys. Leave it down.
  130  Interrupted. As with 5, what had been sent may have been saved.`,
	}
}

// An exitError is an error that chooses its exit code.
type exitError struct {
	error
	code int
}

func (e exitError) ExitCode() int { return e.code }

var errForgotten = exitError{error: errors.New("a trade has a forgotten date, and may have settled long ago"), code: exitForgotten}

// reported is an error that the command has already told of, in its own form.
type reported struct{ error }

func (r reported) Unwrap() error { return r.error }

// withExitCode gives a refusal, or the lack of an answer, its exit code.
func withExitCode(err error) error {
	if _, ok := errors.AsType[*client.RefusedError](err); ok {
		return exitError{error: err, code: exitNo}
	}
	if e, ok := errors.AsType[*client.UnansweredError](err); ok {
		if errors.Is(e, client.ErrUnreachable) {
			err = fmt.Errorf("%w\nCheck that the network is running, and that --genesis has its addresses", err)
		}
		if e.MaybeSaved {
			return exitError{error: err, code: exitMaybeSaved}
		}
		return exitError{error: err, code: exitNoAnswer}
	}
	return err
}

// beforeWriting says, of a read that got no answer, that the write which needed it was not tried.
func beforeWriting(err error) error {
	if _, ok := errors.AsType[*client.UnansweredError](err); ok {
		return fmt.Errorf("%w; nothing was sent, so nothing was saved", err)
	}
	return err
}
