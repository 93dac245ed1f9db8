package audit

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/storage/daily"
	"korvane.example/korvane/protocol"
)

// An earlierEnd is where one audit log of an earlier export ended. Its signed head vouches for all before it,
// so the rest of that file is never read.
type earlierEnd struct {
	dir   string
	claim protocol.Claim
}

// readEarlierEnd returns nil if the folder has no such audit log.
func readEarlierEnd(net *protocol.Network, dir string, files daily.Log) (*earlierEnd, error) {
	if len(files.Parts) == 0 {
		return nil, nil
	}
	// If the histories have forked, so may their handovers, and the earlier ones must not judge the later.
	header, err := files.Last(net.WithoutHandovers())
	if err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(dir, files.Name.File()), err)
	}
	return &earlierEnd{dir: dir, claim: header.SignedHead.Claim}, nil
}

// A NotExtendedError says that an audit log does not begin with the whole of an earlier export's.
type NotExtendedError struct {
	// Dir has the earlier export, whose audit log has so many records.
	Dir          string
	AuditRecords uint64
	// Shorter says that the later one has fewer. Otherwise it has others.
	Shorter bool
}

func (e *NotExtendedError) Error() string {
	how := "begins with others"
	if e.Shorter {
		how = "has fewer"
	}
	return fmt.Sprintf("it does not extend the export in %s: a quorum signed for %d audit records there, and this %s. "+
		"If that export is the earlier one, the network has lost history", e.Dir, e.AuditRecords, how)
}

// check is given each head of the later audit log in turn, and the signed head at which that ends. A nil earlierEnd finds nothing.
func (e *earlierEnd) check(net *protocol.Network, head auditlog.Head, end protocol.Claim) error {
	if e == nil {
		return nil
	}
	shorter := end.Number < e.claim.Number
	if shorter || e.claim.Number > 0 && head.AuditRecords == e.claim.Number && head.SignedHead(net, end.Speaker()) != e.claim {
		return &NotExtendedError{Dir: e.dir, AuditRecords: e.claim.Number, Shorter: shorter}
	}
	return nil
}

// Extends has the audit check also that each audit log which it reads begins with the whole of the one in an earlier export.
// That may be only some parts, but it must have one of those. Call it after the methods that say what to read.
func (a *Audit) Extends(dir string) error {
	folder, err := daily.List(dir)
	if err != nil {
		return err
	}
	a.extension = &Extension{Of: dir}
	for _, r := range a.replayedLogs {
		earlier, err := readEarlierEnd(a.genesis, dir, folder.Log(r.name))
		if err != nil {
			return err
		}
		if earlier == nil || len(r.files.Parts) == 0 && a.hasReport(r) || earlier.claim.Number < r.after() {
			a.extension.NotCompared = append(a.extension.NotCompared, r.name.File())
			continue
		}
		r.earlier = append(r.earlier, earlier)
		a.extension.Compared = append(a.extension.Compared, r.name.File())
	}
	if len(a.extension.Compared) == 0 {
		return fmt.Errorf("%s has none of the audit logs that are to be audited, so there is nothing to compare", dir)
	}
	return nil
}

func (a *Audit) hasReport(r *replayedLog) bool {
	return slices.ContainsFunc(a.shards, func(s *shardPart) bool { return s.replayedLog == r && s.reportPath != "" })
}

// An Extension says which audit logs were found to extend those of an earlier export.
type Extension struct {
	Of       string   `json:"of"`
	Compared []string `json:"compared"`
	// NotCompared lists those that the earlier export lacks or ends before the audit begins, and those that were audited on another host.
	NotCompared []string `json:"not_compared,omitempty"`
}

// String gives a sentence and a line break, or nothing for nil.
func (e *Extension) String() string {
	switch {
	case e == nil:
		return ""
	case len(e.NotCompared) > 0:
		return fmt.Sprintf("It extends the export in %s, but these were not there to compare: %s.\n", e.Of, strings.Join(e.NotCompared, ", "))
	}
	return fmt.Sprintf("It extends the export in %s.\n", e.Of)
}

// earlierEnds reads the ends of whatever audit logs a folder has.
func earlierEnds(net *protocol.Network, dir string) (map[auditlog.Name]*earlierEnd, error) {
	folder, err := daily.List(dir)
	if err != nil {
		return nil, err
	}
	ends := map[auditlog.Name]*earlierEnd{}
	for _, name := range allNames(net) {
		end, err := readEarlierEnd(net, dir, folder.Log(name))
		if err != nil {
			return nil, fmt.Errorf("%w. Only a history that the new one extends is replaced, so name another folder", err)
		}
		ends[name] = end
	}
	return ends, nil
}

func allNames(net *protocol.Network) (names []auditlog.Name) {
	for _, g := range protocol.Groups {
		names = append(names, auditlog.Names(net, g)...)
	}
	return names
}

// requireExtension fails unless the whole export in one folder extends whatever is in another.
func requireExtension(ctx context.Context, net *protocol.Network, dir, earlier string) error {
	ends, err := earlierEnds(net, earlier)
	if err != nil {
		return err
	}
	for _, name := range allNames(net) {
		if err := ends[name].findIn(ctx, net, filepath.Join(dir, name.File()), name); err != nil {
			return fmt.Errorf("the network's %s: %w. Nothing was replaced: keep that export, and save this one in another folder", name.File(), err)
		}
	}
	return nil
}

// findIn reads an audit log as far as the earlier one went.
func (e *earlierEnd) findIn(ctx context.Context, net *protocol.Network, path string, name auditlog.Name) error {
	if e == nil {
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	blocks, err := auditlog.NewReader(file, net, name)
	for err == nil && blocks.AuditRecords() < e.claim.Number {
		err = cmp.Or(ctx.Err(), skim(net, blocks, e))
	}
	return err
}

// skim is [auditlog.Reader.Skim] with the check of some earlier ends. It gives io.EOF at the end.
func skim(net *protocol.Network, blocks *auditlog.Reader, earlier ...*earlierEnd) error {
	check := func(head auditlog.Head, _ []byte) (err error) {
		for _, e := range earlier {
			err = cmp.Or(err, e.check(net, head, blocks.SignedHead.Claim))
		}
		return err
	}
	if err := check(blocks.Head(), nil); err != nil {
		return err
	}
	return blocks.Skim(check)
}
