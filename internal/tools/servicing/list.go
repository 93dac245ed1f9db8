package servicing

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"

	"korvane.example/korvane/client"
	"korvane.example/korvane/internal/base/textfile"
	"korvane.example/korvane/protocol"
)

// A List says who held a security at the end of its record cycle. TitleNet's issuer gives it to the paying agent as a file.
type List struct {
	ISIN    string
	Cycle   uint64
	Holders []client.Holder
}

// Columns names those of a list's file. Outstanding is the sum of all quantities, by which a reader can tell that no row is missing or changed.
var Columns = []string{"member", "quantity", "pledged", "outstanding", "cycle", "isin"}

const (
	memberColumn = iota
	quantityColumn
	pledgedColumn
	outstandingColumn
	cycleColumn
	isinColumn
	columnCount
)

// Outstanding returns how many units the holders have together.
func (l *List) Outstanding() (units uint64) {
	for _, h := range l.Holders {
		units += h.Quantity
	}
	return units
}

// Cells returns a holder's row of the file.
func (l *List) Cells(h client.Holder, outstanding uint64) []string {
	return []string{textfile.Inert(h.Member), fmt.Sprint(h.Quantity), fmt.Sprint(h.Pledged), fmt.Sprint(outstanding), fmt.Sprint(l.Cycle), l.ISIN}
}

// ReadList reads a list's file. Without the column outstanding, it may have only some of the holders.
func ReadList(net *protocol.Network, name string, file []byte) (*List, error) {
	r := listReader{net: net, lines: map[string]int{}}
	if err := r.read(file); err != nil {
		return nil, fmt.Errorf("%s: %s: %w", BadList, name, err)
	}
	return &r.List, nil
}

type listReader struct {
	List
	net *protocol.Network
	// places says where in a row each column is, or has -1.
	places           [columnCount]int
	lines            map[string]int // by member
	outstanding, sum uint64
}

func (r *listReader) read(file []byte) error {
	table, err := textfile.NewTable(bytes.NewReader(file), func(name string) bool { return slices.Contains(Columns, name) })
	if err != nil {
		return err
	}
	if err := r.readHeader(table.Header); err != nil {
		return err
	}
	for {
		cells, err := table.Next()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		if err := r.readRow(cells, table.Line(0)); err != nil {
			return fmt.Errorf("line %d: %w", table.Line(0), err)
		}
	}
	switch {
	case len(r.Holders) == 0:
		return errors.New("it has no holder")
	case r.places[outstandingColumn] >= 0 && r.sum != r.outstanding:
		return fmt.Errorf("its holders have %d units, and %d are outstanding, so a row is missing or changed. To leave some out on purpose, delete the column outstanding", r.sum, r.outstanding)
	}
	return nil
}

func (r *listReader) readHeader(header []string) error {
	folded := make([]string, len(header))
	for i, name := range header {
		folded[i] = textfile.Fold(name)
		if name != "" && (!slices.Contains(Columns, folded[i]) || slices.Index(folded, folded[i]) < i) {
			return fmt.Errorf("the column %.40q is unknown or repeated: give what 'korvane holders --csv' prints", name)
		}
	}
	for column, name := range Columns {
		r.places[column] = slices.Index(folded, name)
		if r.places[column] < 0 && column != outstandingColumn {
			return fmt.Errorf("it has no column %s: give what 'korvane holders --csv' prints", name)
		}
	}
	return nil
}

func (r *listReader) readRow(cells []string, line int) error {
	for place, cell := range cells {
		if !slices.Contains(r.places[:], place) && textfile.Trim(cell) != "" {
			return fmt.Errorf("%.40q is in no column", cell)
		}
	}
	if len(cells) <= slices.Max(r.places[:]) {
		return errors.New("it is cut short")
	}
	var numbers [columnCount]uint64
	for column := quantityColumn; column <= cycleColumn; column++ {
		if r.places[column] < 0 {
			continue
		}
		text := textfile.Trim(cells[r.places[column]])
		number, err := strconv.ParseUint(text, 10, 63)
		if err != nil {
			return fmt.Errorf("%s %.40q is not a whole number, in digits and nothing else", Columns[column], text)
		}
		numbers[column] = number
	}
	h := client.Holder{Member: r.memberIn(cells[r.places[memberColumn]]), Quantity: numbers[quantityColumn], Pledged: numbers[pledgedColumn]}
	isin := textfile.Trim(cells[r.places[isinColumn]])
	if len(r.Holders) == 0 {
		r.ISIN = isin
		r.Cycle = numbers[cycleColumn]
		r.outstanding = numbers[outstandingColumn]
	}
	_, isMember := r.net.Member(h.Member)
	switch {
	case checkSecurity(r.net, isin) != protocol.OK:
		return fmt.Errorf("%.80q is no security of this network", isin)
	case isin != r.ISIN || numbers[cycleColumn] != r.Cycle || numbers[outstandingColumn] != r.outstanding:
		return errors.New("its isin, cycle or outstanding is not that of the first row")
	case r.Cycle > r.net.LastCycle():
		return fmt.Errorf("there is no cycle %d", r.Cycle)
	case !isMember:
		return fmt.Errorf("%.80q is no member of this network", h.Member)
	case r.lines[h.Member] != 0:
		return fmt.Errorf("%s is also on line %d", h.Member, r.lines[h.Member])
	case h.Pledged > h.Quantity:
		return errors.New("more is pledged than is held")
	case h.Quantity > math.MaxInt64-r.sum:
		return errors.New("the holders have more units than can be issued")
	}
	r.lines[h.Member] = line
	r.sum += h.Quantity
	r.Holders = append(r.Holders, h)
	return nil
}

// memberIn tidies a cell only if it does not name a member as it stands, since a name may have spaces around it.
func (r *listReader) memberIn(cell string) string {
	name, _ := textfile.Literal(cell)
	if _, ok := r.net.Member(name); !ok {
		name, _ = textfile.Literal(textfile.Tidy(cell))
	}
	return name
}

func checkSecurity(net *protocol.Network, isin string) protocol.Reason {
	if isin == protocol.CashName {
		return protocol.BadISIN
	}
	return net.CheckAsset(protocol.TitleNet, isin)
}
