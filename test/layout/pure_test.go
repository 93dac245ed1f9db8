package layout

import (
	"go/ast"
	"go/token"
	"reflect"
	"slices"
	"testing"

	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/protocol"
)

// Pure code may spread arithmetic over the cores with parallel.Each, which returns when the work is done.
// It has no other way to start a goroutine, and no way to wait for anybody else's.
func TestTheStateMachinesNeitherWaitNorStartGoroutines(t *testing.T) {
	for _, s := range sources(t) {
		if !slices.Contains(pure, s.pkg) || s.pkg == "internal/base/parallel" {
			continue
		}
		for node := range ast.Preorder(s.File) {
			switch node := node.(type) {
			case *ast.GoStmt, *ast.SelectStmt, *ast.SendStmt, *ast.ChanType:
				t.Errorf("%s has a %T", s.name, node)
			case *ast.UnaryExpr:
				if node.Op == token.ARROW {
					t.Errorf("%s receives from a channel", s.name)
				}
			}
		}
		for _, used := range s.uses("sync") {
			if used == "WaitGroup" || used == "Cond" || used == "NewCond" {
				t.Errorf("%s uses sync.%s", s.name, used)
			}
		}
	}
}

// A callback is how a state machine would come to wait for the network without importing it.
// The council reaches outside only for its records, and returns every other need as a Job.
func TestTheCouncilHoldsNoCallback(t *testing.T) {
	seen := map[reflect.Type]bool{}
	var visit func(path string, of reflect.Type)
	visit = func(path string, of reflect.Type) {
		ofProtocol := of.PkgPath() == module+"protocol" || of.Kind() == reflect.Struct && of.ConvertibleTo(reflect.TypeFor[protocol.Network]())
		if seen[of] || ofProtocol || of.String() == "machine.Records" {
			return
		}
		seen[of] = true
		switch of.Kind() {
		case reflect.Func, reflect.Chan, reflect.Interface:
			t.Errorf("%s is a %s", path, of)
		case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
			visit(path, of.Elem())
		case reflect.Struct:
			for field := range of.Fields() {
				visit(path+"."+field.Name, field.Type)
			}
		}
	}
	visit("Council", reflect.TypeFor[council.Council]())
	visit("Job", reflect.TypeFor[council.Job]())
}
