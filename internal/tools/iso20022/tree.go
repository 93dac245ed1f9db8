package iso20022

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/net/html/charset"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// These bound what one message can cost. A real instruction has about 3,000 bytes, and is 10 elements deep.
const (
	MaxSize  = 64 << 10
	maxDepth = 32
)

// A node is an element of a message. Its methods take nil for one that is absent.
type node struct {
	xml.StartElement
	text     []byte
	parent   *node
	children []*node
	// taken says that the element, with all inside it, has been honoured or noted.
	taken bool
}

// parse returns a nameless node that holds the outermost elements. It expands no entities but XML's own five.
// As RFC 7303 has it, a byte order mark decides the encoding, or else the one that came with the message, and only then its declaration.
func parse(message []byte, sentAs string) (*node, error) {
	if len(message) > MaxSize {
		return nil, fmt.Errorf("the message has more than %d bytes", MaxSize)
	}
	outer, name := charset.Lookup(cmp.Or(sentAs, "utf-8"))
	if outer == nil {
		return nil, fmt.Errorf("the charset %.40q is not known", sentAs)
	}
	var decoding transform.Transformer = transform.Nop // UTF-8's own decoder would hide bad bytes.
	if name != "utf-8" {
		decoding = outer.NewDecoder()
	}
	_, _, marked := charset.DetermineEncoding(message[:min(len(message), 3)], "")
	var text io.Reader = bytes.NewReader(message)
	if marked || name != "utf-8" {
		text = transform.NewReader(text, unicode.BOMOverride(decoding))
	}
	decoder := xml.NewDecoder(text)
	at, depth := new(node), 0
	var encoding string
	decoder.CharsetReader = func(label string, input io.Reader) (io.Reader, error) {
		label = strings.ToLower(label)
		switch {
		case marked, sentAs != "", label == encoding, strings.HasPrefix(label, "utf-16"):
			return input, nil // It is decoded already.
		case encoding != "" || depth > 0:
			return nil, errors.New("no later declaration may change the encoding") // Each could double the size of what follows.
		}
		encoding = label
		return charset.NewReaderLabel(label, input)
	}
	for {
		token, err := decoder.Token()
		if err == io.EOF {
			return at, nil
		} else if err != nil {
			return nil, err
		}
		switch token := token.(type) {
		case xml.StartElement:
			depth++
			if depth > maxDepth {
				return nil, fmt.Errorf("elements lie more than %d deep", maxDepth)
			}
			child := &node{StartElement: token, parent: at}
			at.children = append(at.children, child)
			at = child
		case xml.EndElement:
			at = at.parent
			depth--
		case xml.CharData:
			at.text = append(at.text, token...)
		case xml.Directive:
			return nil, errors.New("a message may have no DOCTYPE")
		}
	}
}

// otherForm says what a message that could not be parsed is, if its first bytes show that. XML 1.0 lists those of its encodings in appendix F.
func otherForm(message []byte) string {
	switch string(message[:min(len(message), 2)]) {
	case "\x1f\x8b":
		return "The message is compressed with gzip: send it uncompressed. "
	case "\x00<", "<\x00":
		return "The message seems to be in UTF-16 with no byte order mark: add one, name the charset, or send UTF-8. "
	case "\x4c\x6f":
		return "The message seems to be in EBCDIC: send UTF-8. "
	}
	return ""
}

func (n *node) path() string {
	if n.parent == nil {
		return ""
	}
	return n.parent.path() + "/" + n.Name.Local
}

// find follows a path such as "FinInstrmId/ISIN". Of several elements with one name it finds the first, so the others stay untaken.
func (n *node) find(path string) *node {
	for name := range strings.SplitSeq(path, "/") {
		if n == nil {
			return nil
		}
		i := slices.IndexFunc(n.children, func(child *node) bool { return child.Name.Local == name && child.Name.Space == n.Name.Space })
		if i < 0 {
			return nil
		}
		n = n.children[i]
	}
	return n
}

func (n *node) all(name string) (found []*node) {
	if n != nil {
		for _, child := range n.children {
			if child.Name.Local == name && child.Name.Space == n.Name.Space {
				found = append(found, child)
			}
		}
	}
	return found
}

// take returns an element's text. Any elements inside it stay untaken.
func (n *node) take() string {
	if n == nil {
		return ""
	}
	n.taken = n.children == nil
	return n.trimmed()
}

func (n *node) trimmed() string { return strings.Trim(string(n.text), " \t\r\n") }

// attribute lists the values if the name is repeated, which the decoder lets pass.
func (n *node) attribute(name string) string {
	var values []string
	for _, a := range n.Attr {
		if a.Name == (xml.Name{Local: name}) {
			values = append(values, a.Value)
		}
	}
	return strings.Join(values, ",")
}

// untaken returns the first element that says something which nobody has read.
func (n *node) untaken() *node {
	if n.taken {
		return nil
	}
	for _, child := range n.children {
		if left := child.untaken(); left != nil {
			return left
		}
	}
	if n.children == nil || n.trimmed() != "" {
		return n
	}
	return nil
}
