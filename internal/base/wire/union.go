package wire

import "reflect"

// Union codes a value that is one of several types, as a tag and then the value.
type Union struct {
	types   []reflect.Type
	tags    map[reflect.Type]uint8
	formats []uint8 // by tag: see Since
}

// NewUnion tags each pointer's type with its place in the list, so new types go last.
func NewUnion(members ...Coder) *Union {
	u := &Union{tags: map[reflect.Type]uint8{}}
	return u.Since(0, members...)
}

// Since adds the members that came with a format, and returns u. Earlier releases cannot read those.
func (u *Union) Since(format uint8, members ...Coder) *Union {
	for _, m := range members {
		u.tags[reflect.TypeOf(m)] = uint8(len(u.types))
		u.types = append(u.types, reflect.TypeOf(m).Elem())
		u.formats = append(u.formats, format)
	}
	return u
}

// Formatted is a member whose content may be of a later format than its kind.
type Formatted interface{ Format() uint8 }

// FormatOf returns the format that brought a member or its content, or zero if NewUnion listed it.
func (u *Union) FormatOf(member Coder) uint8 {
	format := u.formats[u.tag(member)]
	if content, ok := member.(Formatted); ok {
		return max(format, content.Format())
	}
	return format
}

func (u *Union) tag(member Coder) uint8 {
	tag, ok := u.tags[reflect.TypeOf(member)]
	if !ok {
		panic("wire: " + reflect.TypeOf(member).String() + " is not in the union")
	}
	return tag
}

// Begins reports whether buf begins with a value of a member's type.
func (u *Union) Begins(buf []byte, member Coder) bool { return len(buf) > 0 && buf[0] == u.tag(member) }

// Append returns buf followed by v, which must be a member.
func (u *Union) Append(buf []byte, v Coder) []byte { return u.AppendAs(0, buf, v) }

// AppendAs is Append without the fields that came after a format: see Codec.Since.
func (u *Union) AppendAs(format uint8, buf []byte, v Coder) []byte {
	c := borrowWriter(buf)
	defer giveBack(c)
	c.buf, c.format = append(c.buf, u.tag(v)), format
	v.Code(&c.Codec)
	return c.written()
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
	v.Code(c)
	if c.failed {
		return nil
	}
	return v
}

// Decode returns the value at the start of buf, or nil if it is malformed.
func (u *Union) Decode(buf []byte) Coder {
	c := borrow(Reader(buf))
	defer giveBack(c)
	return u.Read(&c.Codec)
}
