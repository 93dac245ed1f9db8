package iso20022

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
)

// Fingerprint is the same for all the ways of writing one document: with other white space, prefixes, comments or encoding, or with
// another header. It is nil for what is no sound XML.
func (reader Reader) Fingerprint(message []byte) []byte {
	top, err := parse(message, reader.Charset)
	if err != nil {
		return nil
	}
	_, document := unwrap(top)
	hash := sha256.New()
	cmp.Or(document, top).describe(hash)
	return hash.Sum(nil)
}

// describe writes all that a reading can see of an element.
func (n *node) describe(w io.Writer) {
	var attributes []string
	for _, a := range n.Attr {
		if a.Name.Space == "" && a.Name.Local != "xmlns" {
			attributes = append(attributes, a.Name.Local+"="+a.Value)
		}
	}
	slices.Sort(attributes)
	// One long namespace could be that of thousands of elements.
	fmt.Fprintf(w, "<%.100q %q %q %q", n.Name.Space, n.Name.Local, attributes, n.trimmed())
	for _, child := range n.children {
		child.describe(w)
	}
	fmt.Fprint(w, ">")
}
