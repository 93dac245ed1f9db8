//go:build long

package upgrade

import (
	"fmt"
	"strings"
	"testing"

	"korvane.example/korvane/client"
	"korvane.example/korvane/protocol"
	"korvane.example/korvane/test/harness"
)

// Ada's back office runs a release that knows no repos. Bob's side cannot disturb it. Once she has signed one herself, it is told to upgrade.
func TestClientsOfVersionThreeNeverTakeARepoForASale(t *testing.T) {
	t.Parallel()
	old, local := openOffice(t, buildRelease(t, releases[3]))
	old.setUpGateway()
	old.startGateway()
	o := *old
	o.program = harness.Korvane(t)
	says := func(o *office, line, want string) {
		t.Helper()
		if out, _ := o.command(line).CombinedOutput(); !strings.Contains(string(out), want) || strings.Contains(string(out), "settled") {
			t.Errorf("%s: %s", line, out)
		}
	}
	name := func(id string) string {
		return fmt.Sprintf("--buyer Ada --seller Bob --trade-id %s --trade-date %s", id, o.today.Format("20060102"))
	}
	sale := fmt.Sprintf("--isin %s --quantity 7 --cash 100", bond)
	repo := fmt.Sprintf("%s --close-cash 101 --close-date %s", sale, o.today.AddDate(0, 0, 7).Format("20060102"))
	says(&o, fmt.Sprint("sign --member Ada ", name("R1"), " ", repo), "KIND_NOT_IN_FORCE")

	sdk := client.New(local.Network())
	defer sdk.Close()
	must(t, local.Enact(o.ctx, sdk, protocol.SetVersion{Version: 4}))
	await(o.ctx, t, "the switch to take effect", func() (bool, error) {
		return o.command(fmt.Sprint("match --member Bob --reference ALLEGED ", name("R2"), " ", repo)).Run() == nil, nil
	})
	o.ask("match --member Bob --reference PLAIN %s %s", name("S1"), sale)
	if alleged := old.ask("allegements --member Ada"); !strings.Contains(alleged, "PLAIN") || strings.Contains(alleged, "ALLEGED") {
		t.Errorf("the allegements are %s", alleged)
	}
	says(old, fmt.Sprint("match --member Ada --reference BID ", name("R2"), " ", sale), "unmatched: the other side differs in shape")
	old.ask("outcomes --member Ada")

	half := o.ask("sign --member Bob %s %s", name("R1"), repo)
	o.write("half.json", half)
	says(old, "countersign --member Ada half.json", "close_ms")
	o.write("repo.json", o.pipe(half, "countersign --member Ada"))
	o.ask("submit --member Bob repo.json")
	await(o.ctx, t, "the repo to open", func() (bool, error) {
		return strings.Contains(o.ask("obligation --member Ada %s", name("R1")), "a repo, open"), nil
	})
	old.wantCash("Bob", 100)

	says(old, "obligation --member Ada "+name("R1"), "IS_A_REPO")
	says(old, "outcomes --member Ada", "IS_A_REPO")
	says(old, fmt.Sprint("match --member Ada --reference LATE ", name("R1"), " ", sale), "CONFLICT in shape")
	old.instruct("purchase", old.purchase(7, "1.00", `, "tradeId": "R1"`), "CONFLICT")
}
