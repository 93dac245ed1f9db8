package main

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"korvane.example/korvane/internal/base/textfile"
	"korvane.example/korvane/internal/lab/replay"
	"korvane.example/korvane/internal/replica/config"
	"korvane.example/korvane/internal/server/node"
	"korvane.example/korvane/internal/tools/console"
	"korvane.example/korvane/internal/tools/site"
	"korvane.example/korvane/protocol"
)

const (
	defaultUsers = "console.users"
	// anyLocalPort is where a console listens that somebody else's command has started.
	anyLocalPort = "127.0.0.1:0"
)

func consoleCommand() *cobra.Command {
	var (
		f           watchFlags
		o           console.Options
		users       string
		certificate certificateFlags
		asJSON      bool
	)
	cmd := &cobra.Command{
		Use:   "console",
		Short: "Serve the operator's web console",
		Long: `Console serves a live page of the three groups' health, each cycle's timeline, shortfalls,
locks, reservations and motions, with a search for any obligation, until interrupted.

It needs a user, and the watch key of your own authority. It can run on any host
that reaches the nodes' APIs. Off loopback it needs a TLS certificate.`,
		Example: `  korvane console user ada && korvane console
  korvane console --genesis genesis.json --key watch.key --listen :8443 --tls-cert cert.pem --tls-key key.pem`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			o.Network, o.Keys, err = f.read()
			if err != nil {
				return err
			}
			o.Users = site.UsersFile(users)
			_, err = site.ReadUsers(users)
			if errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("there is no %s: add a user first, with korvane console user NAME", users)
			} else if err != nil {
				return err
			}
			o.Certificate, err = certificate.read()
			if err != nil {
				return err
			}
			o.Log = node.Process{JSON: asJSON}.NewLog()
			c, err := console.Start(o)
			if err != nil {
				return err
			}
			defer c.Close()
			if err := tell(cmd.OutOrStdout(), asJSON, map[string]string{"url": c.URL}, "The console is at "+c.URL+"\n"); err != nil {
				return err
			}
			<-cmd.Context().Done()
			return nil
		},
	}
	f.define(cmd)
	awaitFounding(cmd, &f.genesis)
	flags := cmd.Flags()
	flags.StringVar(&users, "users", defaultUsers, "`file` of names and hashed passwords")
	flags.StringVar(&o.Listen, "listen", "127.0.0.1:7080", "`host:port` to serve on")
	certificate.define(cmd)
	flags.BoolVar(&asJSON, "json", false, "print the address and the log as JSON")
	cmd.AddCommand(consoleUserCommand(), consoleKeyCommand())
	return cmd
}

func consoleUserCommand() *cobra.Command {
	var users string
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "user NAME",
		Short: "Add a user of the console, or change one's password",
		Long: `User asks for a password of 12 to 72 bytes, or reads a line of standard input, and saves
its bcrypt hash. To remove a user, delete that line of the file. Either change holds
at once, and ends that user's sessions.`,
		Example: "  korvane console user ada",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			password, err := readPassword(cmd)
			if err != nil {
				return err
			}
			if err := site.SetUser(users, args[0], password); err != nil {
				return err
			}
			return tell(cmd.OutOrStdout(), asJSON, map[string]string{"user": args[0], "file": users}, fmt.Sprintf("Saved %s in %s\n", args[0], users))
		},
	}
	cmd.Flags().StringVar(&users, "users", defaultUsers, "`file` of names and hashed passwords")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print what was saved as JSON")
	return cmd
}

func readPassword(cmd *cobra.Command) (string, error) {
	stdin := int(os.Stdin.Fd())
	if !term.IsTerminal(stdin) {
		line, _ := bufio.NewReader(os.Stdin).ReadString('\n') // What is too short is refused anyway.
		return strings.TrimRight(string(textfile.Decode([]byte(line))), "\n"), nil
	}
	// In raw mode Ctrl-C ends the reading, and the terminal is put back as it was.
	before, err := term.MakeRaw(stdin)
	if err != nil {
		return "", err
	}
	defer term.Restore(stdin, before) //nolint:errcheck // Nothing more can be done for the terminal.
	terminal := term.NewTerminal(struct {
		io.Reader
		io.Writer
	}{Reader: os.Stdin, Writer: cmd.ErrOrStderr()}, "")
	password, err := terminal.ReadPassword("Password: ")
	if err != nil {
		return "", errors.New("no password was given")
	}
	if again, _ := terminal.ReadPassword("Again: "); again != password {
		return "", errors.New("the two passwords differ")
	}
	return password, nil
}

func consoleKeyCommand() *cobra.Command {
	var configFile, out string
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "key --config FILE",
		Short: "Write an authority's watch key, for the console and for status",
		Long: `Key derives a key from an authority's own. Its holder can read all members' business at
that one authority, and can sign nothing, so the node's keys need never leave its
host. The watch key changes only when those are replaced.`,
		Example: "  korvane console key --config /etc/korvane/node.toml --out watch.key",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := config.Load(configFile)
			if err != nil {
				return err
			}
			if c.ID.Group() != protocol.Council {
				return fmt.Errorf("%s is no authority, and so has no watch key", c.ID)
			}
			if err := c.Keys.Watch(c.ID).Write(out); err != nil {
				return err
			}
			return tell(cmd.OutOrStdout(), asJSON, map[string]string{"node": c.ID.String(), "file": out}, fmt.Sprintf("Wrote the watch key of %s to %s\n", c.ID, out))
		},
	}
	cmd.Flags().StringVar(&configFile, "config", "node.toml", "the authority's configuration `file`")
	cmd.Flags().StringVar(&out, "out", "watch.key", "`file` to write")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print what was written as JSON")
	return cmd
}

// keepConsoleOpen has a replay run with a console, and a page open on it. End closes both.
func keepConsoleOpen(cmd *cobra.Command, o *replay.Options) (end func()) {
	ctx, cancel := context.WithCancel(cmd.Context())
	var viewing sync.WaitGroup
	o.During = func(_ context.Context, stage *replay.Stage) error {
		genesis, password := o.Cluster, rand.Text()
		if stage.Local != nil {
			genesis = stage.Local.GenesisPath()
		}
		users := site.Users{}
		if err := users.Set("replay", password); err != nil {
			return err
		}
		c, err := console.Start(console.Options{Network: stage.Network, Keys: config.WatchKeysBeside(genesis), Users: users, Listen: anyLocalPort})
		if err != nil {
			return err
		}
		cmd.PrintErrf("The console is at %s, for the user replay with the password %s\n", c.URL, password)
		viewing.Go(func() {
			defer c.Close()
			cmd.PrintErrf("The console showed %d cycles.\n", c.KeepOpen(ctx, "replay", password))
		})
		return nil
	}
	return func() {
		cancel()
		viewing.Wait()
	}
}
