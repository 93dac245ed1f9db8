package audit_test

import (
	"bytes"
	"errors"
	"testing"

	"korvane.example/korvane/internal/core/machine"
	"korvane.example/korvane/internal/lab/sim/story"
	"korvane.example/korvane/internal/storage/auditlog"
	"korvane.example/korvane/internal/tools/audit"
	"korvane.example/korvane/protocol"
)

func TestAHistoryOfALaterReleaseGetsNoVerdict(t *testing.T) {
	for name, write := range map[string]func(*story.World) export{
		"a later protocol version": func(w *story.World) export {
			w.Block(protocol.Council, w.SwitchEntry(w.Motion(protocol.SetVersion{Version: protocol.Version + 1})))
			cut := w.ClockVote(protocol.Cut, 1)
			for name, log := range w.AuditLogs { // This program's state machines cannot take the cut.
				if name.Group == protocol.Council {
					e, err := machine.ParseEntry(cut)
					must(t, err)
					log.Record(99, 0, []machine.Entry{e}, nil)
				}
			}
			return exportOf(t, w)
		},
		"a later format": func(w *story.World) export {
			e := exportOf(t, w)
			for name := range w.AuditLogs {
				e.put(name, bytes.Replace(file(t, w, name), []byte("1\n"), []byte("12\n"), 1))
			}
			return e
		},
	} {
		e, reports := write(story.New(t)), t.TempDir()
		whole, err := audit.New(e.network, e.dir)
		must(t, err)
		if report, err := whole.Run(t.Context()); !errors.Is(err, protocol.ErrUnknownVersion) {
			t.Errorf("the audit of %s ends with %v, and reports %v", name, err, report)
		}
		network, dir := e.host(auditlog.Shard(0))
		part, err := audit.NewOfShards(network, dir, []int{0})
		must(t, err)
		if report, err := part.RunShards(t.Context(), reports, auditor); !errors.Is(err, protocol.ErrUnknownVersion) {
			t.Errorf("the audit of a shard of %s ends with %v, and reports %v", name, err, report)
		}
	}
}
