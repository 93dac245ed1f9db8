// Package layout holds the packages' imports to the design in internal/README.md.
package layout

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const module = "korvane.example/korvane/"

// pure lists the state machines and all that they are made of. Each may import only those before it.
var pure = strings.Fields(`
	internal/base/wire internal/base/parallel internal/base/sorted internal/base/wide internal/base/narrow internal/base/lanes protocol/hashes protocol/edsig protocol internal/core/machine internal/replica/quorum internal/server/placement
	internal/core/ledger internal/core/netting/search internal/core/netting/unwind internal/core/netting internal/core/governance internal/core/intake internal/core/lots
	internal/core/council/outcome internal/core/council/link internal/core/council/drafts internal/core/council/reservation internal/core/council/sealbook internal/core/council/exposure internal/core/council/allowance internal/core/council/queues internal/core/council`)

// harmless lists packages that know nothing of the world outside the process.
var harmless = strings.Fields(`
	bytes cmp container/heap container/list crypto/sha256 crypto/sha512 encoding/binary encoding/hex encoding/json
	errors fmt hash/crc32 io iter maps math math/big math/bits slices sort strconv strings sync sync/atomic unicode unicode/utf8`)

// partly lists all that pure code may use of some other packages.
var partly = map[string][]string{
	"github.com/bojanz/currency":  {"GetDigits"}, // a lookup in a constant table
	"golang.org/x/mod/sumdb/tlog": strings.Fields("Hash HashReaderFunc ProveRecord SplitStoredHashIndex StoredHashesForRecordHash TreeHash"),
	"time":                        strings.Fields("Date Duration Hour Millisecond Minute Month Second Time UTC UnixMilli"),
	"net":                         {"SplitHostPort"},
	"runtime":                     {"GOMAXPROCS"},
}

// wings lists the folders of internal/. Each may import only itself and those after it.
var wings = []string{"lab", "tools", "server", "replica", "storage", "core", "base"}

// tools lists what makes, plays, checks or shows things, none of which a node may depend on.
var tools = []string{"client", "internal/lab", "internal/tools", "internal/base/progress"}

// A source is one file of Go that is not a test.
type source struct {
	*ast.File
	name, pkg string
	imports   []string // without the module's name
}

func sources(t *testing.T) (all []source) {
	root := os.DirFS("../..")
	for _, top := range []string{"api", "client", "cmd", "internal", "protocol"} {
		err := fs.WalkDir(root, top, func(name string, _ fs.DirEntry, err error) error {
			if err != nil || path.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go") {
				return err
			}
			file, err := parser.ParseFile(token.NewFileSet(), "../../"+name, nil, parser.SkipObjectResolution)
			if err != nil {
				return err
			}
			s := source{File: file, name: name, pkg: path.Dir(name)}
			for _, spec := range file.Imports {
				imported, _ := strconv.Unquote(spec.Path.Value) // The parser has checked it.
				if partly[imported] != nil && spec.Name != nil {
					t.Errorf("%s renames %s, which hides what it uses", name, imported)
				}
				s.imports = append(s.imports, strings.TrimPrefix(imported, module))
			}
			all = append(all, s)
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, pkg := range slices.Concat(pure, tools) {
		if !slices.ContainsFunc(all, func(s source) bool { return within(s.pkg, pkg) }) {
			t.Errorf("there is no package %s", pkg)
		}
	}
	return all
}

// within reports whether pkg is in one of the folders.
func within(pkg string, folders ...string) bool {
	return slices.ContainsFunc(folders, func(folder string) bool { return strings.HasPrefix(pkg+"/", folder+"/") })
}

func TestTheStateMachinesHaveNoEngineClockDiskOrSocket(t *testing.T) {
	for _, s := range sources(t) {
		rank := slices.Index(pure, s.pkg)
		if rank < 0 {
			continue
		}
		for _, imported := range s.imports {
			switch {
			case slices.Contains(harmless, imported), slices.Contains(pure[:rank], imported):
			case s.pkg == "protocol/edsig" && within(imported, "crypto/rand", "github.com/oasisprotocol/curve25519-voi"):
				// Checking signatures in a batch takes random weights, which do not change the answer.
			case s.pkg == "internal/base/lanes" && within(imported, "crypto/rand", "math/rand/v2", "unsafe", "golang.org/x/sys/cpu"):
				// Nor does the kind of processor, or where in memory a vector lies.
			case s.name == "internal/core/intake/unmatched.go" && imported == "internal/base/scatter":
				// That hash differs in each process. It only picks the slot of a table that is never gone through in order.
			case partly[imported] != nil:
				for _, used := range s.uses(imported) {
					if !slices.Contains(partly[imported], used) {
						t.Errorf("%s uses %s.%s", s.name, imported, used)
					}
				}
			default:
				t.Errorf("%s imports %s", s.name, imported)
			}
		}
	}
}

// uses returns the names that the file takes from a package.
func (s source) uses(pkg string) (names []string) {
	for node := range ast.Preorder(s.File) {
		if selector, ok := node.(*ast.SelectorExpr); ok {
			if from, ok := selector.X.(*ast.Ident); ok && from.Name == pkg {
				names = append(names, selector.Sel.Name)
			}
		}
	}
	return names
}

func TestImportsGoOneWay(t *testing.T) {
	var (
		council  = []string{"internal/server/authority", "internal/server/worker", "internal/server/shards", "internal/core/governance", "internal/core/council", "internal/core/lots", "internal/server/feed", "internal/core/intake", "internal/core/netting"}
		sharding = []string{"internal/server/placement", "internal/server/shardrouter", "internal/server/logtail"}
		ledger   = []string{"internal/core/ledger", "internal/server/ledgernode"}
	)
	for _, s := range sources(t) {
		for _, imported := range s.imports {
			var why string
			switch {
			case within(imported, "github.com/cometbft") && s.pkg != "internal/replica/consensus":
				why = "only the log knows its engine"
			case within(s.pkg, "internal/replica", "internal/server/apiserver", "api", "client") && within(imported, slices.Concat(council, ledger)...):
				why = "what all groups share knows no state machine in particular"
			case within(s.pkg, "internal/replica", "internal/server/apiserver", "internal/server/ledgernode") && within(imported, sharding...):
				why = "only an authority's processes know of shards and workers"
			case within(s.pkg, "internal/server/shards", "internal/server/worker") && imported == "internal/server/authority",
				within(s.pkg, "internal/server/shards", "internal/server/authority") && imported == "internal/server/worker":
				why = "a council process and a worker are two programs over package shards"
			case within(s.pkg, council...) && within(imported, ledger...), within(s.pkg, ledger...) && within(imported, council...):
				why = "the council and the ledgers have only the protocol in common"
			case within(imported, tools...) && !within(s.pkg, tools...) && !within(s.pkg, "cmd"):
				why = "a node depends on no tool"
			default:
				continue
			}
			t.Errorf("%s imports %s, but %s", s.name, imported, why)
		}
	}
}

// wingOf returns the position in wings of the wing that holds a package, or -1 if none does.
func wingOf(pkg string) int {
	return slices.IndexFunc(wings, func(wing string) bool { return within(pkg, "internal/"+wing) })
}

func TestEachWingImportsOnlyThoseAfterIt(t *testing.T) {
	for _, s := range sources(t) {
		if !within(s.pkg, "internal") {
			continue
		}
		wing := wingOf(s.pkg)
		if wing < 0 {
			t.Errorf("%s is in none of the wings %v", s.name, wings)
			continue
		}
		for _, imported := range s.imports {
			if within(imported, "internal") && wingOf(imported) < wing {
				t.Errorf("%s imports %s, but %s may import only %v", s.name, imported, wings[wing], wings[wing:])
			}
		}
	}
}

func TestEachWingSaysWhatBelongsInIt(t *testing.T) {
	for _, wing := range wings {
		text, err := os.ReadFile(path.Join("../../internal", wing, "README.md"))
		if err != nil || !strings.Contains(string(text), "belong") {
			t.Errorf("internal/%s/README.md does not say what belongs there (%v)", wing, err)
		}
	}
}
