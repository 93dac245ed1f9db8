// Korvane is the one program of the clearing service: its nodes, the commands
// of members and issuers, and the tools that exercise and check a cluster.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// Exit codes. An error with an ExitCode method chooses its own.
const (
	exitFailed      = 1
	exitUsage       = 2
	exitInterrupted = 130
)

// reported is an error that the command has already told of, in its own form.
type reported struct{ error }

func (r reported) Unwrap() error { return r.error }

func commands() []*cobra.Command {
	return []*cobra.Command{
		demoCommand(),
		replayCommand(),
		upCommand(),
		initCommand(),
		nodeCommand(),
		generateCommand(),
		checkCommand(),
	}
}

func addGroup(root *cobra.Command, title string, group []*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, cmd := range group {
		cmd.GroupID = title
		root.AddCommand(cmd)
	}
}

func main() {
	cobra.EnableCommandSorting = false
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal asks for a clean stop. A second one ends the process.
	context.AfterFunc(ctx, stop)
	os.Exit(run(ctx, os.Args[1:]))
}

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "korvane",
		Short:         "Clear trades, and settle them on two ledgers at once or not at all",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	addGroup(root, "Run and test a network:", commands())
	addGroup(root, "Set one up and audit it, as one of its parties:", operatorCommands())
	addGroup(root, "Watch it:", []*cobra.Command{statusCommand(), consoleCommand(), evidenceCommand()})
	addGroup(root, "Change it, as an authority's operator:", governanceCommands())
	addGroup(root, "Use it, as a member or an issuer:", memberCommands())
	return root
}

func run(ctx context.Context, args []string) int {
	// Cobra checks a command's flags and arguments before it starts it, so an
	// earlier error is one of usage.
	root, started := rootCommand(), false
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		err := errors.Join(cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups())
		started = err == nil
		return err
	}
	root.SetArgs(args)

	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	if _, told := errors.AsType[reported](err); !told {
		fmt.Fprintf(os.Stderr, "%s: %v\n", cmd.CommandPath(), err)
	}
	var chosen interface{ ExitCode() int }
	switch {
	case errors.As(err, &chosen):
		return chosen.ExitCode()
	case !started:
		fmt.Fprintf(os.Stderr, "Run '%s --help' to see how it is used.\n", cmd.CommandPath())
		return exitUsage
	case ctx.Err() != nil:
		return exitInterrupted
	}
	return exitFailed
}
