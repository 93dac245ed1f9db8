package main

import "fmt"

func claimKinds(root string) (string, error) {
	pkg, err := load(root, "protocol")
	if err != nil {
		return "", err
	}
	text := "# Kinds of claim\n\nThe council signs a [claim](claims.md) unless its row says otherwise. A field that the row does not name is zero, except the count and the root of a claim that lists items.\n" +
		"A claim of another kind, or with another stream, is malformed.\n\n| kind | meaning |\n| --- | --- |\n"
	for c := range constants(pkg) {
		if c.Type() == pkg.Types.Scope().Lookup("Kind").Type() {
			text += fmt.Sprintf("| %s | %s |\n", c.Val(), cell(c.spec.Doc.Text()))
		}
	}
	return text, nil
}
