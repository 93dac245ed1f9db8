package main

import (
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

// An operator that is also a member may run all of these on one host.
func TestTheSampleMetricsAddressIsNoCommandsDefault(t *testing.T) {
	sample, err := os.ReadFile("../../deploy/prometheus.yml")
	if err != nil {
		t.Fatal(err)
	}
	for _, cmd := range []*cobra.Command{gatewayCommand(), consoleCommand()} {
		if address := cmd.Flags().Lookup("listen").DefValue; strings.Contains(string(sample), address) {
			t.Errorf("korvane %s listens on %s, where the sample has a node's metrics", cmd.Name(), address)
		}
	}
}
