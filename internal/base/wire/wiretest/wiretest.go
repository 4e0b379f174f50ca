// Package wiretest fuzzes decoders that are built on package wire. Only tests import it.
package wiretest

import (
	"bytes"
	"reflect"
	"testing"

	"baton/internal/base/wire"
)

// Samples returns, for each tag of a union, encodings that most members accept.
func Samples(u *wire.Union) (samples [][]byte) {
	for tag := range 256 {
		for _, fill := range []byte{0, 1, 2} {
			if v := u.Decode(append([]byte{byte(tag)}, bytes.Repeat([]byte{fill}, 512)...)); v != nil {
				samples = append(samples, u.Append(nil, v))
			}
		}
	}
	return samples
}

// FuzzUnion demands that whatever decodes is encoded to bytes that decode to the same, and not if cut short.
func FuzzUnion(f *testing.F, u *wire.Union) {
	for _, sample := range Samples(u) {
		f.Add(sample)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		v := u.Decode(data)
		if v == nil {
			return
		}
		encoded := u.Append(nil, v)
		if again := u.Decode(encoded); !reflect.DeepEqual(v, again) {
			t.Fatalf("%#v came back as %#v", v, again)
		}
		if short := u.Decode(encoded[:len(encoded)-1]); short != nil {
			t.Fatalf("%#v decodes without its last byte", v)
		}
	})
}
