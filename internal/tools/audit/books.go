package audit

import (
	"bytes"
	"fmt"
	"io"
	"reflect"
	"slices"

	"korvane.example/korvane/internal/base/wire"
)

// A result holds the audit's books field by field, and finds the fields by reflection. So a book that is added cannot be
// forgotten, which would weaken the next audit unseen. A field that is not to be kept says so, with the tag `result:"-"`.

// A codec writes and reads the addressable values of one type.
type codec struct {
	append func(b []byte, v reflect.Value) []byte
	read   func(r *wire.Reader, v reflect.Value)
}

func appendBooks[T any](b []byte, books *T) []byte {
	return codecOf(reflect.TypeFor[T](), io.Discard).append(b, reflect.ValueOf(books).Elem())
}

func readBooks[T any](data []byte, books *T) error {
	r := wire.NewReader(data)
	codecOf(reflect.TypeFor[T](), io.Discard).read(r, reflect.ValueOf(books).Elem())
	return r.Done()
}

// codecOf also describes the type to shape. Two programs that give the same description have the same encoding.
func codecOf(t reflect.Type, shape io.Writer) codec {
	fmt.Fprint(shape, t.Kind(), "(")
	defer fmt.Fprint(shape, ")")
	switch zero := reflect.Zero(t); {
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
		return listCodec(t, shape)
	case t.Kind() == reflect.Map:
		return mapCodec(t, shape)
	case t.Kind() == reflect.Struct:
		return structCodec(t, shape)
	case t.Kind() == reflect.Pointer:
		return pointerCodec(t, shape)
	}
	panic(fmt.Sprintf("an audit's result cannot hold a %v", t))
}

func listCodec(t reflect.Type, shape io.Writer) codec {
	item := codecOf(t.Elem(), shape)
	grow := func(v reflect.Value, length int) {
		if t.Kind() == reflect.Slice {
			v.SetZero()
			v.Grow(length)
			v.SetLen(length)
		}
	}
	if t.Kind() == reflect.Array {
		fmt.Fprint(shape, t.Len())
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

func pointerCodec(t reflect.Type, shape io.Writer) codec {
	target := codecOf(t.Elem(), shape)
	return nilOr(codec{
		append: func(b []byte, v reflect.Value) []byte { return target.append(b, v.Elem()) },
		read: func(r *wire.Reader, v reflect.Value) {
			v.Set(reflect.New(t.Elem()))
			target.read(r, v.Elem())
		},
	})
}

// mapCodec sorts the entries, so that the same audit always has the same result.
func mapCodec(t reflect.Type, shape io.Writer) codec {
	keys, values := codecOf(t.Key(), shape), codecOf(t.Elem(), shape)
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
				keys.read(r, key)
				values.read(r, value)
				v.SetMapIndex(key, value)
			}
		},
	})
}

func structCodec(t reflect.Type, shape io.Writer) codec {
	var kept []int
	var fields []codec
	for i := range t.NumField() {
		if f := t.Field(i); f.Tag.Get("result") != "-" {
			fmt.Fprint(shape, f.Name, " ")
			kept = append(kept, i)
			fields = append(fields, codecOf(f.Type, shape))
		}
	}
	field := func(v reflect.Value, i int) reflect.Value {
		f := v.Field(kept[i])
		return reflect.NewAt(f.Type(), f.Addr().UnsafePointer()).Elem() // It may be unexported.
	}
	return codec{
		append: func(b []byte, v reflect.Value) []byte {
			for i, c := range fields {
				b = c.append(b, field(v, i))
			}
			return b
		},
		read: func(r *wire.Reader, v reflect.Value) {
			for i, c := range fields {
				c.read(r, field(v, i))
			}
		},
	}
}
