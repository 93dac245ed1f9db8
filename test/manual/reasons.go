package main

import (
	"fmt"
	"go/constant"
	"slices"
	"strings"

	"korvane.example/korvane/protocol"
)

func reasons(root string) (string, error) {
	pkg, err := load(root, "protocol")
	if err != nil {
		return "", err
	}
	var rows []string
	for c := range constants(pkg) {
		if c.Type() != pkg.Types.Scope().Lookup("Reason").Type() || c.Name() == "OK" {
			continue
		}
		reason := protocol.Reason(constant.StringVal(c.Val()))
		if reason.Advice() == "" {
			return "", fmt.Errorf("%s has no advice", reason)
		}
		rows = append(rows, fmt.Sprintf("| `%s` | %s |\n", reason, cell(reason.Advice())))
	}
	slices.Sort(rows)
	return `# Reasons

Every refusal or rejection by a node has one of these codes. Codes are never renamed or reused, but a later release may add some.
[The specification](../../spec/reasons.md) says which are no refusals, and [the gateway](../members/GATEWAY.md) has a few codes of its own.

| reason | meaning, and what to do |
| --- | --- |
` + strings.Join(rows, ""), nil
}
