package audit

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"reflect"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/internal/core/council"
	"korvane.example/korvane/internal/core/governance"
	"korvane.example/korvane/internal/core/intake"
	"korvane.example/korvane/internal/core/ledger"
	"korvane.example/korvane/protocol"
)

// A result holds the audit's books field by field, and finds the fields by reflection. So a book that is added cannot be
// forgotten, which would weaken the next audit unseen. It leaves out functions, the frame's types, and fields with the tag `result:"-"`.
// Two fields that share a map, a list or a pointer do not share it afterwards. The tests compare resumed audits with whole ones.

// frame has the types of what is no book. A closing state has the state machines, and the rest belongs to one run.
var frame = []reflect.Type{
	reflect.TypeFor[*replayedLog](), reflect.TypeFor[*scratch](), reflect.TypeFor[*shardReportWriter](), reflect.TypeFor[*governance.StateMachine](),
	reflect.TypeFor[council.Inline](), reflect.TypeFor[*intake.Shard](), reflect.TypeFor[*ledger.Ledger](),
	reflect.TypeFor[error](), // Only a sound history leaves a result.
}

// A codec writes and reads the addressable values of one type.
type codec struct {
	append func(b []byte, v reflect.Value) []byte
	read   func(r *wire.Reader, v reflect.Value)
}

// A coder makes codecs.
type coder struct {
	// shape describes each type that it has met. Two programs that give the same description have the same encoding.
	shape  bytes.Buffer
	codecs map[reflect.Type]*codec
	// networks has each configuration version that has been read, by its number. All are of the same network as latest.
	networks map[uint32]*protocol.Network
	latest   *protocol.Network
}

func newCoder(latest *protocol.Network) *coder {
	c := &coder{codecs: map[reflect.Type]*codec{}, latest: latest}
	if latest != nil {
		c.networks = map[uint32]*protocol.Network{latest.ConfigVersion: latest}
	}
	return c
}

// appendBooks takes a pointer to them.
func appendBooks(b []byte, books any) []byte {
	v := reflect.ValueOf(books).Elem()
	return newCoder(nil).of(v.Type()).append(b, v)
}

// readBooks needs the state machine's configuration version, if the books name any.
func readBooks(data []byte, books any, latest *protocol.Network) error {
	r, v := wire.NewReader(data), reflect.ValueOf(books).Elem()
	newCoder(latest).of(v.Type()).read(r, v)
	return r.Done()
}

func shapeOf(books ...any) []byte {
	c := newCoder(nil)
	for _, b := range books {
		c.of(reflect.TypeOf(b).Elem())
	}
	sum := sha256.Sum256(c.shape.Bytes())
	return sum[:8]
}

// of returns a codec that is complete once the outermost call has returned, since a type may contain itself.
func (c *coder) of(t reflect.Type) *codec {
	fmt.Fprint(&c.shape, t, "(")
	defer fmt.Fprint(&c.shape, ")")
	if c.codecs[t] == nil {
		c.codecs[t] = new(codec)
		*c.codecs[t] = c.make(t)
	}
	return c.codecs[t]
}

func (c *coder) networkCodec() codec {
	return nilOr(codec{
		append: func(b []byte, v reflect.Value) []byte { return v.Interface().(*protocol.Network).AppendAmendments(b) },
		read: func(r *wire.Reader, v reflect.Value) {
			net := c.latest.ReadConfigVersion(r)
			c.networks[net.ConfigVersion] = cmp.Or(c.networks[net.ConfigVersion], net)
			v.Set(reflect.ValueOf(c.networks[net.ConfigVersion]))
		},
	})
}

func (c *coder) make(t reflect.Type) codec {
	fmt.Fprint(&c.shape, t.Kind())
	switch zero := reflect.Zero(t); {
	case t == reflect.TypeFor[*protocol.Network]():
		return c.networkCodec()
	case t.Kind() == reflect.Bool:
		return codec{
			append: func(b []byte, v reflect.Value) []byte { return wire.AppendBool(b, v.Bool()) },
			read:   func(r *wire.Reader, v reflect.Value) { v.SetBool(r.Bool()) },
		}
	case zero.CanInt():
		return codec{
			append: func(b []byte, v reflect.Value) []byte { return wire.AppendInt(b, v.Int()) },
			read:   func(r *wire.Reader, v reflect.Value) { v.SetInt(r.Int()) },
		}
	case zero.CanUint():
		return codec{
			append: func(b []byte, v reflect.Value) []byte { return wire.AppendUint(b, v.Uint()) },
			read:   func(r *wire.Reader, v reflect.Value) { v.SetUint(r.Uint()) },
		}
	case t.Kind() == reflect.String:
		return codec{
			append: func(b []byte, v reflect.Value) []byte { return wire.AppendBytes(b, v.String()) },
			read:   func(r *wire.Reader, v reflect.Value) { v.SetString(string(r.Bytes())) },
		}
	case t.Kind() == reflect.Array || t.Kind() == reflect.Slice:
		return c.listCodec(t)
	case t.Kind() == reflect.Map:
		return c.mapCodec(t)
	case t.Kind() == reflect.Struct:
		return c.structCodec(t)
	case t.Kind() == reflect.Pointer:
		return c.pointerCodec(t)
	}
	panic(fmt.Sprintf("an audit's result cannot hold a %v: keep it in another form, or tag the field `result:\"-\"` if no later block needs it", t))
}

func (c *coder) listCodec(t reflect.Type) codec {
	item := c.of(t.Elem())
	grow := func(v reflect.Value, length int) {
		if t.Kind() == reflect.Slice {
			v.SetZero()
			v.Grow(length)
			v.SetLen(length)
		}
	}
	if t.Kind() == reflect.Array {
		fmt.Fprint(&c.shape, t.Len())
	}
	if t.Elem() == reflect.TypeFor[byte]() {
		return codec{
			append: func(b []byte, v reflect.Value) []byte { return wire.AppendBytes(b, v.Bytes()) },
			read: func(r *wire.Reader, v reflect.Value) {
				data := r.Bytes()
				grow(v, len(data))
				copy(v.Bytes(), data)
			},
		}
	}
	return codec{
		append: func(b []byte, v reflect.Value) []byte {
			b = wire.AppendUint(b, v.Len())
			for i := range v.Len() {
				b = item.append(b, v.Index(i))
			}
			return b
		},
		read: func(r *wire.Reader, v reflect.Value) {
			grow(v, r.Count(1))
			for i := range v.Len() {
				item.read(r, v.Index(i))
			}
		},
	}
}

// nilOr adds to a codec whether the value is nil.
func nilOr(c codec) codec {
	return codec{
		append: func(b []byte, v reflect.Value) []byte {
			if v.IsNil() {
				return wire.AppendBool(b, false)
			}
			return c.append(wire.AppendBool(b, true), v)
		},
		read: func(r *wire.Reader, v reflect.Value) {
			v.SetZero()
			if r.Bool() {
				c.read(r, v)
			}
		},
	}
}

func (c *coder) pointerCodec(t reflect.Type) codec {
	target := c.of(t.Elem())
	return nilOr(codec{
		append: func(b []byte, v reflect.Value) []byte { return target.append(b, v.Elem()) },
		read: func(r *wire.Reader, v reflect.Value) {
			v.Set(reflect.New(t.Elem()))
			target.read(r, v.Elem())
		},
	})
}

// mapCodec sorts the entries, so that the same audit always has the same result.
func (c *coder) mapCodec(t reflect.Type) codec {
	keys, values := c.of(t.Key()), c.of(t.Elem())
	return nilOr(codec{
		append: func(b []byte, v reflect.Value) []byte {
			key, value := reflect.New(t.Key()).Elem(), reflect.New(t.Elem()).Elem()
			entries := make([][]byte, 0, v.Len())
			for entry := v.MapRange(); entry.Next(); {
				key.SetIterKey(entry)
				value.SetIterValue(entry)
				entries = append(entries, values.append(keys.append(make([]byte, 0, 40), key), value))
			}
			slices.SortFunc(entries, bytes.Compare)
			return append(wire.AppendUint(b, len(entries)), bytes.Join(entries, nil)...)
		},
		read: func(r *wire.Reader, v reflect.Value) {
			key, value := reflect.New(t.Key()).Elem(), reflect.New(t.Elem()).Elem()
			count := r.Count(1)
			v.Set(reflect.MakeMapWithSize(t, count))
			for range count {
				value.SetZero()
				keys.read(r, key)
				values.read(r, value)
				v.SetMapIndex(key, value)
			}
		},
	})
}

func (c *coder) structCodec(t reflect.Type) codec {
	var kept []int
	var fields []*codec
	for i := range t.NumField() {
		if f := t.Field(i); f.Tag.Get("result") != "-" && f.Type.Kind() != reflect.Func && !slices.Contains(frame, f.Type) {
			fmt.Fprint(&c.shape, f.Name, " ")
			kept = append(kept, i)
			fields = append(fields, c.of(f.Type))
		}
	}
	field := func(v reflect.Value, i int) reflect.Value {
		f := v.Field(kept[i])
		return reflect.NewAt(f.Type(), f.Addr().UnsafePointer()).Elem() // It may be unexported.
	}
	return codec{
		append: func(b []byte, v reflect.Value) []byte {
			for i, f := range fields {
				b = f.append(b, field(v, i))
			}
			return b
		},
		read: func(r *wire.Reader, v reflect.Value) {
			for i, f := range fields {
				f.read(r, field(v, i))
			}
		},
	}
}
