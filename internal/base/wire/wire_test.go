package wire_test

import (
	"errors"
	"math"
	"reflect"
	"testing"

	"baton/internal/base/wire"
	"baton/internal/base/wire/wiretest"
)

type everything struct {
	Small  uint8
	Signed int64
	Flag   bool
	Fixed  [3]byte
	Bytes  []byte
	Text   string
	List   []uint32
}

func (e *everything) Code(c *wire.Codec) {
	wire.Int(c, &e.Small)
	wire.Int(c, &e.Signed)
	c.Bool(&e.Flag)
	c.Fixed(e.Fixed[:])
	c.Bytes(&e.Bytes)
	c.String(&e.Text)
	wire.Ints(c, &e.List)
}

func TestRoundTrip(t *testing.T) {
	in := everything{255, math.MinInt64, true, [3]byte{1, 2, 3}, []byte{4}, "ünï", []uint32{0, math.MaxUint32}}
	var out everything
	if err := wire.Decode(wire.Append(nil, &in), &out); err != nil || !reflect.DeepEqual(in, out) {
		t.Errorf("got %+v, %v", out, err)
	}
}

func TestMalformedInputIsRefused(t *testing.T) {
	good := wire.Append(nil, &everything{})
	for name, data := range map[string][]byte{
		"empty":            nil,
		"trailing byte":    append(good[:len(good):len(good)], 0),
		"256 in a uint8":   append([]byte{0x80, 2}, good[1:]...),
		"a list too long":  append(good[:len(good)-1:len(good)-1], 0xff, 0xff, 0xff, 0xff, 0x0f),
		"a negative count": append(good[:len(good)-1:len(good)-1], 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1),
	} {
		if err := wire.Decode(data, &everything{}); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func FuzzCodec(f *testing.F) { wiretest.FuzzUnion(f, wire.NewUnion(&everything{})) }

func TestALargeValueSurvivesItsBufferGrowing(t *testing.T) {
	in := everything{Bytes: make([]byte, 5<<20+3), List: make([]uint32, 2<<20)}
	for i := range in.List {
		in.List[i], in.Bytes[2*i] = uint32(i*7919), byte(i%251)
	}
	var out everything
	if err := wire.Decode(wire.Append(nil, &in), &out); err != nil || !reflect.DeepEqual(in, out) {
		t.Errorf("it came back changed, with the error %v", err)
	}
}
