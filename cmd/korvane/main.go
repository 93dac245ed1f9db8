// Korvane is the one program of the clearing service: its nodes, the commands
// of members and issuers, and the tools that exercise and check a cluster.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"
)

func addGroup(root *cobra.Command, title string, group ...*cobra.Command) {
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
		Use:   "korvane",
		Short: "Clear trades, and settle them on two ledgers at once or not at all",
		Long: `Korvane clears trades, and settles them on two ledgers at once or not at all.
Start with 'korvane demo', and then 'korvane up' and docs/members/GUIDE.md.
Every command has --json, and --help with an example.`,
		Version:       version(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	addGroup(root, "Try it on this host:", demoCommand(), upCommand())
	addGroup(root, "Connect a firm's own systems:", gatewayCommand())
	addGroup(root, "Trade, as a member:", signCommand(), countersignCommand(), submitCommand(), cancelCommand(), fundingCommand(), calendarCommand(),
		mandateCommand(), mandatesCommand())
	addGroup(root, "Trade by sending only your own side:", matchCommand(), sideCommand(), unmatchedCommand(), allegementsCommand(),
		withdrawCommand(), requestCancelCommand())
	addGroup(root, "Say when a saved trade may settle:", holdCommand(), releaseHoldCommand(), urgentCommand())
	addGroup(root, "See what happened, as a member:", obligationCommand(), outcomesCommand(), positionsCommand(), accountsCommand(),
		statementCommand(), cycleCommand(), proveCommand(), renewCommand(), confirmCommand(), verifyCommand())
	addGroup(root, "Move and pledge holdings:", mintCommand(), burnCommand(), transferCommand(),
		reserveCommand(), drawCommand(), releaseCommand(), reservationCommand(), reservationsCommand())
	addGroup(root, "Pay coupons and redeem bonds:", holdersCommand(), couponCommand(), redeemCommand(), acceptRedemptionCommand())
	addGroup(root, "Set up a real network:", keygenCommand(), genesisCommand(), joinCommand(), nodeCommand())
	addGroup(root, "Watch and audit it:", statusCommand(), consoleCommand(), evidenceCommand(), exportCommand(), auditCommand())
	addGroup(root, "Change it:", append(governanceCommands(), consentCommand(), recoverCommand(), mayStopCommand(), mayDestroyCommand(), backupCommand())...)
	addGroup(root, "Measure it:", generateCommand(), replayCommand(), checkCommand(), initCommand())
	root.AddCommand(exitCodesTopic(), filesTopic(), repeatsTopic())
	root.SetUsageTemplate(root.UsageTemplate() + "{{if .Runnable}}\n'korvane help exit-codes' says what each exit code means.\n{{end}}")
	makeFlagsStrict(root)
	return root
}

// release is set by the linker when a release is built.
var release string

// version names the release, or else the commit from which the program was built, if Go has recorded that.
func version() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok {
		return info.Main.Version
	}
	return "unknown"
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
	switch chose := errors.As(err, &chosen); {
	case chose && ctx.Err() != nil && (chosen.ExitCode() == exitNoAnswer || chosen.ExitCode() == exitMaybeSaved):
		return exitInterrupted
	case chose:
		return chosen.ExitCode()
	case !started:
		fmt.Fprintf(os.Stderr, "Run '%s --help' to see how it is used.\n", cmd.CommandPath())
		return exitUsage
	case ctx.Err() != nil:
		return exitInterrupted
	}
	return exitFailed
}
