package wire

import "reflect"

// Union codes a value that is one of several types, as a tag and then the value.
type Union struct {
	types []reflect.Type
	tags  map[reflect.Type]uint8
}

// NewUnion tags each pointer's type with its place in the list, so new types go last.
func NewUnion(members ...Coder) *Union {
	u := &Union{tags: map[reflect.Type]uint8{}}
	for i, m := range members {
		u.types = append(u.types, reflect.TypeOf(m).Elem())
		u.tags[reflect.TypeOf(m)] = uint8(i)
	}
	return u
}

// Append returns buf followed by v, which must be a member.
func (u *Union) Append(buf []byte, v Coder) []byte {
	tag, ok := u.tags[reflect.TypeOf(v)]
	if !ok {
		panic("wire: " + reflect.TypeOf(v).String() + " is not in the union")
	}
	return Append(append(buf, tag), v)
}

// Read returns the next value, or nil at the end of the input or if it is malformed.
func (u *Union) Read(c *Codec) Coder {
	if !c.More() {
		return nil
	}
	tag := int(c.buf[0])
	if tag >= len(u.types) {
		c.Fail()
		return nil
	}
	c.buf = c.buf[1:]
	v := reflect.New(u.types[tag]).Interface().(Coder)
	if v.Code(c); c.failed {
		return nil
	}
	return v
}

// Decode returns the value at the start of buf, or nil if it is malformed.
func (u *Union) Decode(buf []byte) Coder {
	c := borrow(Reader(buf))
	defer giveBack(c)
	return u.Read(c)
}
