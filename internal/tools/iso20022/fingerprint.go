package iso20022

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// fingerprint hashes all that a reading can see of an element. Gateways' folders have these, so they must never change.
func fingerprint(n *node) []byte {
	hash := sha256.Sum256(n.describe(make([]byte, 0, 8<<10)))
	return hash[:]
}

func (n *node) describe(b []byte) []byte {
	var attributes []string
	for _, a := range n.Attr {
		if a.Name.Space == "" && a.Name.Local != "xmlns" {
			attributes = append(attributes, a.Name.Local+"="+a.Value)
		}
	}
	slices.Sort(attributes)
	space := n.Name.Space
	if len(space) > 100 { // One long namespace could be that of thousands of elements.
		space = fmt.Sprintf("%.100s", space)
	}
	b = append(appendQuoted(append(appendQuoted(append(b, '<'), space), ' '), n.Name.Local), " ["...)
	for i, attribute := range attributes {
		if i > 0 {
			b = append(b, ' ')
		}
		b = appendQuoted(b, attribute)
	}
	b = appendQuoted(append(b, "] "...), n.trimmed())
	for _, child := range n.children {
		b = child.describe(b)
	}
	return append(b, '>')
}

// appendQuoted is [strconv.AppendQuote], and quicker for plain text.
func appendQuoted(b []byte, text string) []byte {
	if strings.ContainsFunc(text, func(r rune) bool { return r < ' ' || r > '~' || r == '"' || r == '\\' }) {
		return strconv.AppendQuote(b, text)
	}
	return append(append(append(b, '"'), text...), '"')
}
