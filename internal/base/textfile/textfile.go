// Package textfile reads text and tables as people, Windows and spreadsheets save them. Every text file
// that a command is given goes through it.
package textfile

import (
	"bytes"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/runes"
	"golang.org/x/text/transform"
)

// decoder takes text to be UTF-8, unless a byte order mark says otherwise.
func decoder() transform.Transformer { return unicode.BOMOverride(transform.Nop) }

// Decode returns a file's text as UTF-8, with "\n" for each end of a line.
func Decode(raw []byte) []byte {
	text, _, _ := transform.Bytes(decoder(), raw) // It marks what it cannot decode, and goes on.
	return bytes.ReplaceAll(bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n"))
}

// Read returns the decoded text of a file.
func Read(path string) ([]byte, error) {
	raw, err := os.ReadFile(path)
	return Decode(raw), err
}

// returnsToNewlines is for a text whose lines end with a carriage return alone.
var returnsToNewlines = runes.If(runes.Predicate(func(r rune) bool { return r == '\r' }), runes.Map(func(rune) rune { return '\n' }), nil)
