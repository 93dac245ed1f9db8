package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"korvane.example/korvane/internal/tools/tradefile"
	"korvane.example/korvane/protocol"
)

func TestAnIDThatMayBeSavedUntidiedIsNotTidiedOffline(t *testing.T) {
	tidy := func(version int) (warning string, _ error) {
		f, err := tradefile.Parse("t.csv", []byte("trade_date,trade_id,buyer,seller,isin,quantity,cash\n20270104,T1 ,a,b,X,1,1\n"), tradefile.Options{})
		if err != nil {
			t.Fatal(err)
		}
		var said strings.Builder
		c := caller{cmd: &cobra.Command{}, network: &protocol.Network{Genesis: protocol.Genesis{Version: version}}}
		c.cmd.SetErr(&said)
		err = c.tidyUnchecked(f, []*tradefile.Row{&f.Rows[0]})
		return said.String(), err
	}
	if _, err := tidy(1); err == nil {
		t.Error("it is tidied, though an earlier release signed it as it is")
	}
	if warning, err := tidy(3); err == nil && !strings.Contains(warning, `"T1 " is read as "T1"`) {
		t.Errorf("it is tidied, and the command says %q", warning)
	}
}
