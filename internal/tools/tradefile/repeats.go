package tradefile

import (
	"encoding/json"
	"regexp"
	"slices"

	"golang.org/x/text/unicode/norm"

	"korvane.example/korvane/internal/base/textfile"
	"korvane.example/korvane/protocol"
)

// Repeats returns, for each row, the index of the first with its identity. That is its own index, unless it is a repeat.
// A row that cannot be read repeats any other whose identity it may have, since it could be put right and sent alone.
func (f *File) Repeats() []int {
	first, seen := make([]int, len(f.Rows)), make(map[protocol.SideID]int, len(f.Rows))
	unread := map[protocol.SideID][]int{}
	for i := range f.Rows {
		first[i] = i
		for _, alias := range f.Rows[i].aliases {
			key := f.keyOf(alias, false)
			unread[key] = append(unread[key], i)
		}
	}
	for i := range f.Rows {
		row := &f.Rows[i]
		if row.aliases != nil {
			continue
		}
		key := f.keyOf(row.SideID(), row.Signed())
		if earlier, ok := seen[key]; ok {
			first[i] = earlier
			continue
		}
		seen[key] = i
		key.Venue = ""
		for _, date := range [...]protocol.Date{key.TradeDate, 0} {
			key.TradeDate = date
			for _, other := range unread[key] {
				first[other] = i
			}
			delete(unread, key)
		}
	}
	return first
}

// keyOf returns the part of a row's name that no other row may have.
func (f *File) keyOf(name protocol.SideID, signed bool) protocol.SideID {
	key := protocol.SideID{Identity: name.Identity}
	if f.options.Kind == Sides || f.options.Kind == NewSides && name.TradeID == "" {
		key.Reference = name.Reference
	}
	if !signed { // Nobody who reads the file could tell two ways of writing an accent apart.
		key.TradeID = norm.NFC.String(key.TradeID)
		key.Reference = norm.NFC.String(key.Reference)
	}
	return key
}

var namingColumns = []Column{TradeDate, TradeID, Reference, Buyer, Seller}

// aliasesOfCells reads a row's name once for each place at which it may have gained or lost cells.
func (f *File) aliasesOfCells(cells []string, width int) (aliases []protocol.SideID) {
	breaks := []int{width + 1}
	for _, c := range namingColumns {
		breaks = append(breaks, f.fields[c])
	}
	for _, firstMoved := range breaks {
		var r cellReader
		r.TradeDate = f.options.Date
		for _, c := range namingColumns {
			field := f.fields[c]
			if field > 0 && field >= firstMoved {
				field += len(cells) - width
			}
			if field > 0 && field <= len(cells) {
				_ = r.set(c, cells[field-1]) // The row has its fault already.
			}
		}
		if alias := r.SideID(); !slices.Contains(aliases, alias) {
			aliases = append(aliases, alias)
		}
	}
	return aliases
}

var jsonMember = regexp.MustCompile(`"([^"]+)"\s*:\s*("(?:[^"\\]|\\.)*"|[0-9]+)`)

// aliasesOfObject reads the name in a line that need not be well formed.
func (f *File) aliasesOfObject(line []byte) []protocol.SideID {
	r := cellReader{verbatim: true}
	r.TradeDate = f.options.Date
	for _, member := range jsonMember.FindAllSubmatch(line, -1) {
		if c, known := columnNamed[textfile.Fold(string(member[1]))]; known && slices.Contains(namingColumns, c) {
			text := string(member[2])
			_ = json.Unmarshal(member[2], &text) // A number stays as it is.
			_ = r.set(c, text)
		}
	}
	return []protocol.SideID{r.SideID()}
}
