//go:build long

package office

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"korvane.example/korvane/internal/tools/audit"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

// Each folder stands for a host, and has only what that host exported.
func TestAnExportAndItsAuditAreDividedAmongHosts(t *testing.T) {
	m := open(t, 2)
	auditor := m.OperatorKeyPath(0)
	var obligations []protocol.Obligation
	for i := range 20 {
		o, _ := m.trade(fmt.Sprint(i), []string{scarce, plentiful}[i%2], 1)
		obligations = append(obligations, o)
	}
	m.await(m.submit(m.ada, obligations...))
	korvane := func(args ...string) (string, error) {
		out, err := exec.CommandContext(m.ctx, harness.Korvane(t), append(args, "--genesis", m.GenesisPath())...).CombinedOutput()
		return string(out), err
	}
	says := func(words string, args ...string) {
		t.Helper()
		if out, err := korvane(args...); err != nil || !strings.Contains(out, words) {
			t.Fatalf("korvane %v should say %q: %v\n%s", args, words, err, out)
		}
	}
	files := func(dir string) (names []string) {
		entries, err := os.ReadDir(dir)
		m.must(err)
		for _, entry := range entries {
			names = append(names, entry.Name())
		}
		return names
	}

	first, reports := t.TempDir(), t.TempDir()
	says("council.tape", "export", "--history", first, "--shards", "none")
	m.want("the first host's files", files(first), "[council.tape reserve.tape titlenet.tape]")
	for _, shard := range []string{"0", "1"} {
		if out, err := korvane("audit", "--history", first, "--reports", reports, "--key", auditor); err == nil || !strings.Contains(out, "shard-"+shard+".tape: the file is missing") {
			t.Fatalf("without shard %s the audit says: %v\n%s", shard, err, out)
		}
		host := t.TempDir()
		says(filepath.Join(host, "shard-"+shard+".tape"), "export", "--history", host, "--shards", shard)
		m.want("a shard's host's files", files(host), "[shard-"+shard+".tape]")
		says("Shard "+shard+" is sound in itself", "audit", "--history", host, "--shards", shard, "--reports", reports, "--key", auditor)
	}
	says("20 saved: 10 settled, 0 rejected, 10 still open", "audit", "--history", first, "--reports", reports, "--key", auditor)

	read := func(path string) []byte {
		data, err := os.ReadFile(path)
		m.must(err)
		return data
	}
	report := filepath.Join(reports, "shard-0.report")
	damaged := read(report)
	damaged[len(damaged)/2] ^= 1
	for words, data := range map[string][]byte{"damaged": damaged, "it is of shard 1": read(filepath.Join(reports, "shard-1.report"))} {
		m.must(os.WriteFile(report, data, 0o600))
		if out, err := korvane("audit", "--history", first, "--reports", reports, "--key", auditor); err == nil || !strings.Contains(out, words) {
			t.Errorf("with a false report the audit should say %q: %v\n%s", words, err, out)
		}
	}
}

// Every set of the export's five files is damaged in turn, so the two audits must also agree on which finding is the first.
func TestADividedAuditNamesTheSameFirstFinding(t *testing.T) {
	m := open(t, 0)
	auditor := m.OperatorKeyPath(0)
	var obligations []protocol.Obligation
	for i := range 20 {
		o, _ := m.trade(fmt.Sprint(i), []string{scarce, plentiful}[i%2], 1)
		obligations = append(obligations, o)
	}
	m.await(m.submit(m.ada, obligations...))
	korvane := func(args ...string) (code int, finding *audit.Finding) {
		cmd := exec.CommandContext(m.ctx, harness.Korvane(t), append(args, "--json", "--genesis", m.GenesisPath())...)
		out, err := cmd.Output()
		var report struct{ Finding *audit.Finding }
		if json.Unmarshal(out, &report) != nil {
			t.Fatalf("korvane %v ends with %v, and prints: %s", args, err, out)
		}
		return cmd.ProcessState.ExitCode(), report.Finding
	}
	export := t.TempDir()
	code, _ := korvane("export", "--history", export)
	m.want("the export's exit code", code, "0")

	files := []string{"shard-0.tape", "shard-1.tape", "council.tape", "reserve.tape", "titlenet.tape"}
	for damaged := range 1 << len(files) {
		whole, first, reports := t.TempDir(), t.TempDir(), t.TempDir()
		for i, file := range files {
			data, err := os.ReadFile(filepath.Join(export, file))
			m.must(err)
			data[len(data)/2] ^= byte(damaged >> i & 1)
			host := first
			if i < m.Network().Shards {
				host = t.TempDir()
			}
			m.must(errors.Join(os.WriteFile(filepath.Join(whole, file), data, 0o600), os.WriteFile(filepath.Join(host, file), data, 0o600)))
			if host != first {
				code, _ := korvane("audit", "--history", host, "--shards", fmt.Sprint(i), "--reports", reports, "--key", auditor)
				m.want("the exit code of the audit of "+file, code, fmt.Sprint(3*(damaged>>i&1)))
			}
		}
		code, finding := korvane("audit", "--history", whole)
		m.want("the exit code of the undivided audit, and whether it found nothing", []any{code, finding == nil}, fmt.Sprint([]any{3 * min(damaged, 1), damaged == 0}))
		dividedCode, dividedFinding := korvane("audit", "--history", first, "--reports", reports, "--key", auditor)
		m.want(fmt.Sprintf("the divided audit, with the files %05b damaged", damaged), []any{dividedCode, dividedFinding}, fmt.Sprint([]any{code, finding}))
	}
}
