package council

import (
	"reflect"
	"testing"

	"korvane.example/korvane/protocol"
)

// The compiler refuses a predicate of the wrong moment only while the two types have no predicate in common.
func TestNoPredicateCanBeAskedAtBothMoments(t *testing.T) {
	for m := range reflect.TypeFor[*latestConfig]().Methods() {
		isPredicate := m.Type.NumIn() == 1 && m.Type.NumOut() == 1 && m.Type.Out(0).Kind() == reflect.Bool
		_, shared := reflect.TypeFor[*cycleRules]().MethodByName(m.Name)
		_, ofGenesis := reflect.TypeFor[*protocol.Genesis]().MethodByName(m.Name)
		if isPredicate && shared && !ofGenesis {
			t.Errorf("%s is a method of both latestConfig and cycleRules", m.Name)
		}
	}
}
