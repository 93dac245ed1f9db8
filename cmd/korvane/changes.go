package main

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"korvane.example/korvane/internal/tools/deploy"
	"korvane.example/korvane/protocol"
)

// A changeForm is how one kind of change is written on the command line.
type changeForm struct {
	// usage is a verb, and then a word for each argument.
	usage, help string
	parse       func(args []string) (protocol.Change, error)
}

var changeForms = []changeForm{
	{usage: "admit MEMBER KEY", help: "admit a member, with its public key", parse: func(args []string) (protocol.Change, error) {
		key, err := parseKey(args[1], deploy.Description{Member: args[0]})
		return protocol.Admit{Member: args[0], Key: key}, err
	}},
	{usage: "suspend MEMBER", help: "refuse its new business, and reject its unsettled obligations", parse: func(args []string) (protocol.Change, error) {
		return protocol.Suspend{Member: args[0]}, nil
	}},
	{usage: "reinstate MEMBER", help: "end a suspension", parse: func(args []string) (protocol.Change, error) {
		return protocol.Reinstate{Member: args[0]}, nil
	}},
	{usage: "default MEMBER", help: "reject the closes of a suspended member's repos, for good", parse: func(args []string) (protocol.Change, error) {
		return protocol.DeclareDefault{Member: args[0]}, nil
	}},
	{usage: "replace-key MEMBER KEY", help: "give a member a new key", parse: func(args []string) (protocol.Change, error) {
		key, err := parseKey(args[1], deploy.Description{Member: args[0]})
		return protocol.ReplaceKey{Member: args[0], Key: key}, err
	}},
	{usage: "owner ACCOUNT FIRM", help: "make a member a firm's account; to move one, put replace-key first", parse: func(args []string) (protocol.Change, error) {
		return protocol.SetOwner{Account: args[0], Owner: args[1]}, requireWord(args[1])
	}},
	{usage: "no-owner ACCOUNT", help: "make an account a member in its own right; put replace-key first", parse: func(args []string) (protocol.Change, error) {
		return protocol.SetOwner{Account: args[0]}, nil
	}},
	{usage: "admit-venue VENUE KEY LIMIT", help: "admit a trading venue, which may save LIMIT obligations in a cycle", parse: func(args []string) (protocol.Change, error) {
		key, badKey := parseKey(args[1], deploy.Description{Venue: args[0]})
		limit, badLimit := strconv.ParseInt(args[2], 10, 64)
		return protocol.AdmitVenue{Venue: args[0], Key: key, Limit: limit}, errors.Join(badKey, badLimit)
	}},
	{usage: "suspend-venue VENUE", help: "refuse its new trades, and reject its unsettled obligations", parse: func(args []string) (protocol.Change, error) {
		return protocol.SuspendVenue{Venue: args[0]}, nil
	}},
	{usage: "reinstate-venue VENUE", help: "end a venue's suspension", parse: func(args []string) (protocol.Change, error) {
		return protocol.ReinstateVenue{Venue: args[0]}, nil
	}},
	{usage: "replace-venue-key VENUE KEY", help: "give a venue a new key", parse: func(args []string) (protocol.Change, error) {
		key, err := parseKey(args[1], deploy.Description{Venue: args[0]})
		return protocol.ReplaceVenueKey{Venue: args[0], Key: key}, err
	}},
	{usage: "venue-limit VENUE LIMIT", help: "change how many obligations a venue can save in a cycle", parse: func(args []string) (protocol.Change, error) {
		limit, err := strconv.ParseInt(args[1], 10, 64)
		return protocol.SetVenueLimit{Venue: args[0], Limit: limit}, err
	}},
	{usage: "list ISIN FACE-VALUE", help: "list a security; a unit's face value is in minor units, and for good", parse: func(args []string) (protocol.Change, error) {
		faceValue, err := parseFaceValue(args[1])
		return protocol.List{ISIN: args[0], FaceValue: faceValue}, err
	}},
	{usage: "delist ISIN", help: "refuse new business in it, and reject what is unsettled", parse: func(args []string) (protocol.Change, error) {
		return protocol.Delist{ISIN: args[0]}, nil
	}},
	{usage: "cycle DURATION", help: "change the length of a cycle", parse: func(args []string) (protocol.Change, error) {
		ms, err := parseMilliseconds(args[0])
		return protocol.SetCycle{MS: ms}, err
	}},
	{usage: "exclusion RULE", help: "in a shortfall, leave out by obligation or by member", parse: func(args []string) (protocol.Change, error) {
		return protocol.SetExclusion{Rule: args[0]}, nil
	}},
	{usage: "effort LEVEL", help: "in a shortfall, search for value quickly or deeply: quick or deep", parse: func(args []string) (protocol.Change, error) {
		return protocol.SetEffort{Effort: args[0]}, nil
	}},
	{usage: "carry CYCLES", help: "change how many more cycles try what was excluded", parse: func(args []string) (protocol.Change, error) {
		cycles, err := strconv.Atoi(args[0])
		return protocol.SetCarry{Cycles: cycles}, err
	}},
	{usage: "deadline DURATION", help: "change how long the council waits for receipts", parse: func(args []string) (protocol.Change, error) {
		ms, err := parseMilliseconds(args[0])
		return protocol.SetDeadline{MS: ms}, err
	}},
	{usage: "obligation-limit COUNT", help: "change how many new obligations a member can have in a cycle", parse: func(args []string) (protocol.Change, error) {
		count, err := strconv.ParseInt(args[0], 10, 64)
		return protocol.SetObligationLimit{Obligations: count}, err
	}},
	{usage: "fail-days DAYS", help: "change for how many open days after its settlement date an obligation is tried", parse: func(args []string) (protocol.Change, error) {
		days, err := strconv.Atoi(args[0])
		return protocol.SetFailDays{Days: days}, err
	}},
	{usage: "weekend DAYS", help: "close these days of each week, such as sat,sun, or none", parse: parseWeekend},
	{usage: "holiday DATE", help: "close a day; saved trades keep their dates", parse: parseHoliday(true)},
	{usage: "no-holiday DATE", help: "take a holiday back", parse: parseHoliday(false)},
	{usage: "dated-limit COUNT", help: "change how many obligations with dates a member can have open", parse: func(args []string) (protocol.Change, error) {
		count, err := strconv.ParseInt(args[0], 10, 64)
		return protocol.SetDatedLimit{Obligations: count}, err
	}},
	{usage: "obligation-total COUNT", help: "change how many new obligations all members can have in a cycle", parse: parseTotal(protocol.ObligationTotal)},
	{usage: "dated-total COUNT", help: "change how many obligations with dates all members can have open", parse: parseTotal(protocol.DatedTotal)},
	{usage: "side-total COUNT", help: "change how many unmatched sides all members can have", parse: parseTotal(protocol.SideTotal)},
	{usage: "book-total COUNT", help: "change how many obligations a cycle tries before an excess takes turns", parse: parseTotal(protocol.BookTotal)},
	{usage: "weight MEMBER WEIGHT", help: "change a member's part of what stays open; all begin with 1", parse: func(args []string) (protocol.Change, error) {
		weight, err := strconv.ParseInt(args[1], 10, 64)
		return protocol.SetWeight{Member: args[0], Weight: weight}, err
	}},
	{usage: "release-all MEMBER", help: "give a member back all that it has reserved for others", parse: func(args []string) (protocol.Change, error) {
		return protocol.ReleaseReservations{Member: args[0]}, nil
	}},
	{usage: "release-for MEMBER BENEFICIARY", help: "give it back all that it has reserved for one beneficiary", parse: func(args []string) (protocol.Change, error) {
		return protocol.ReleaseReservations{Member: args[0], Beneficiary: args[1]}, requireWord(args[1])
	}},
	{usage: "release-one MEMBER ID", help: "give it back one reservation", parse: func(args []string) (protocol.Change, error) {
		return protocol.ReleaseReservations{Member: args[0], ID: args[1]}, requireWord(args[1])
	}},
	{usage: "release-holds MEMBER", help: "end all its holds of trades, as after a theft of its key", parse: func(args []string) (protocol.Change, error) {
		return protocol.ReleaseHolds{Member: args[0]}, nil
	}},
	{usage: "halt", help: "stop settling; intake goes on", parse: func([]string) (protocol.Change, error) { return protocol.Halt{}, nil }},
	{usage: "resume", help: "settle again, the waiting cycles first", parse: func([]string) (protocol.Change, error) { return protocol.Resume{}, nil }},
	{usage: "repair-schedule", help: "after wrong clocks have cut cycles early, go by this computer's time; must stand alone", parse: func([]string) (protocol.Change, error) {
		return protocol.RepairSchedule{Cycle: 2, CutoffMS: 1}, nil // The command fills these in, once it has asked the authorities.
	}},
	{usage: "version NUMBER", help: "switch to the next protocol version, once every node is ready; must stand alone", parse: func(args []string) (protocol.Change, error) {
		version, err := strconv.Atoi(args[0])
		if err == nil && version > protocol.Version {
			err = fmt.Errorf("this program knows only up to protocol version %d", protocol.Version)
		}
		return protocol.SetVersion{Version: version}, err
	}},
	{usage: "replace-operator AUTHORITY KEY", help: "give an authority's vote to another key", parse: func(args []string) (protocol.Change, error) {
		authority, badAuthority := parseAuthority(args[0])
		key, badKey := parseKey(args[1], deploy.Description{Operator: protocol.Council.Node(authority).String()})
		return protocol.ReplaceOperator{Authority: uint8(authority), Key: key}, errors.Join(badAuthority, badKey)
	}},
	{usage: "recover FILE", help: "give a ledger that is lost to new nodes, by the plan in FILE", parse: parseRecovery},
	{usage: "revoke-issuer LEDGER", help: "stop the key of the issuer on titlenet or reserve, until it is replaced", parse: parseLedger(func(g protocol.Group) protocol.Change {
		return protocol.RevokeIssuerKey{Ledger: g}
	})},
	{usage: "shut-out LEDGER", help: "stop hearing a ledger that is lost, before its recovery is planned", parse: parseLedger(func(g protocol.Group) protocol.Change {
		return protocol.ShutOut{Ledger: g}
	})},
	{usage: "let-in LEDGER", help: "undo shut-out", parse: parseLedger(func(g protocol.Group) protocol.Change {
		return protocol.ShutOut{Ledger: g, Lift: true}
	})},
	{usage: "replace-issuer FILE", help: "give a ledger's issuer the key that the public.json FILE describes", parse: parseIssuerKey(false)},
	{usage: "recovery-key FILE", help: "name or change the recovery key of a ledger's issuer", parse: parseIssuerKey(true)},
	{usage: "replace-node FILE", help: "give a node's seat to the one that the public.json FILE describes", parse: func(args []string) (protocol.Change, error) {
		d, err := deploy.Read(args[0])
		if err != nil {
			return nil, err
		}
		change, err := d.Replacement()
		if err == nil && change.Node.Group().IsLedger() && len(d.Consent) == 0 {
			err = fmt.Errorf("%s lacks the consent of the ledger's issuer, who adds it with korvane consent", args[0])
		}
		return change, err
	}},
}

// requireWord refuses an empty argument, which would widen a release to all of a member's reservations, or leave an account without an owner.
func requireWord(arg string) error {
	if arg == "" {
		return errors.New("the last argument is empty")
	}
	return nil
}

func changesHelp() string {
	var help strings.Builder
	for _, form := range changeForms {
		fmt.Fprintf(&help, "\n  %-31s %s", form.usage, form.help)
	}
	return help.String()
}

// parseChanges reads changes that follow each other with nothing between them.
func parseChanges(args []string) (changes []protocol.Change, _ error) {
	for len(args) > 0 {
		i := slices.IndexFunc(changeForms, func(f changeForm) bool { return strings.Fields(f.usage)[0] == args[0] })
		if i < 0 {
			return nil, fmt.Errorf("%q is no change: see --help", args[0])
		}
		form := changeForms[i]
		words := len(strings.Fields(form.usage))
		if len(args) < words {
			return nil, fmt.Errorf("write %s", form.usage)
		}
		change, err := form.parse(args[1:words])
		if err != nil {
			return nil, fmt.Errorf("%s: %w", form.usage, err)
		}
		changes = append(changes, change)
		args = args[words:]
	}
	return changes, nil
}

// parseKey reads a key in hexadecimal, or from the description that its owner has published.
func parseKey(text string, owner deploy.Description) (key protocol.Key, _ error) {
	if key.UnmarshalText([]byte(text)) == nil {
		return key, nil
	}
	d, err := deploy.Read(text)
	if err != nil {
		return key, fmt.Errorf("give 64 hexadecimal digits, or a public description: %w", err)
	}
	if d.Member != owner.Member || d.Venue != owner.Venue || d.Operator != owner.Operator {
		return key, fmt.Errorf("%s was made for %q, and not for %q in this role: check the file, or give its key in hexadecimal", text, d.Name(), owner.Name())
	}
	return d.Key, nil
}

func parseFaceValue(text string) (uint64, error) {
	value, err := strconv.ParseUint(text, 10, 63)
	if err != nil || value == 0 {
		return 0, fmt.Errorf("write a face value as a whole number of the currency's minor units, such as cents, not %q", text)
	}
	return value, nil
}

func parseMilliseconds(text string) (int64, error) {
	d, err := time.ParseDuration(text)
	if err != nil || d%time.Millisecond != 0 {
		return 0, fmt.Errorf(`write whole milliseconds, as in "90s" or "1500ms", not %q`, text)
	}
	return d.Milliseconds(), nil
}

// parseAuthority reads "3" or "authority/3".
func parseAuthority(text string) (int, error) {
	id, err := protocol.ParseNodeID("authority/" + strings.TrimPrefix(text, "authority/"))
	if err != nil {
		return 0, fmt.Errorf("%q is no authority: they are numbered from 0 to 6", text)
	}
	return id.Index(), nil
}

func parseTotal(total protocol.Total) func(args []string) (protocol.Change, error) {
	return func(args []string) (protocol.Change, error) {
		count, err := strconv.ParseInt(args[0], 10, 64)
		return protocol.SetTotal{Total: total, Count: count}, err
	}
}

func parseIssuerKey(forRecovery bool) func(args []string) (protocol.Change, error) {
	return func(args []string) (protocol.Change, error) {
		d, err := deploy.Read(args[0])
		if err != nil {
			return nil, err
		}
		change, err := d.IssuerKey()
		switch {
		case err != nil:
		case change.ForRecovery != forRecovery:
			err = fmt.Errorf("%s describes the issuer's other kind of key", args[0])
		case len(d.Consent) == 0:
			err = fmt.Errorf("%s lacks the issuer's consent, which korvane consent adds", args[0])
		}
		return change, err
	}
}

func parseLedger(change func(protocol.Group) protocol.Change) func([]string) (protocol.Change, error) {
	return func(args []string) (protocol.Change, error) {
		for _, ledger := range protocol.Ledgers {
			if ledger.String() == args[0] {
				return change(ledger), nil
			}
		}
		return nil, fmt.Errorf("%q is no ledger: write titlenet or reserve", args[0])
	}
}
