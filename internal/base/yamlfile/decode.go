package yamlfile

import (
	"cmp"
	"encoding"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"

	"baton/internal/base/durable"
)

// Load reads a file into the struct that v points to, and then calls check.
// Its errors begin "path:line:", unless the file could not be read at all.
func Load(path string, v any, check func() error) error {
	text, err := ReadFile(path)
	if err != nil {
		return err
	}
	return Decode(path, text, v, check)
}

// Decode is Load for text in memory.
func Decode(path string, text []byte, v any, check func() error) error {
	if fault := decode(text, v, check); fault != nil {
		return fmt.Errorf("%s:%d: %s", path, fault.Line, fault.Text)
	}
	return nil
}

func decode(text []byte, v any, check func() error) *Error {
	root, fault := Parse(text)
	if fault != nil {
		return fault
	}
	if fault := fits(root, reflect.TypeOf(v), "the file"); fault != nil {
		return fault
	}
	if err := root.Load(v); err != nil {
		return libraryError(err)
	}
	switch err := check(); {
	case err == nil:
		return nil
	case IsNull(root):
		return errorAt(1, "the file is empty")
	default:
		return errorAt(lineOf(root, err), "%v", err)
	}
}

// YAML would read 026 as 22, and put 1.000 in an integer as 1.
var wholeNumber = regexp.MustCompile(`^[-+]?(0|[1-9][0-9_]*|0x[0-9a-fA-F_]+)$`)

var decimalNumber = regexp.MustCompile(`^[-+]?(0|[1-9][0-9]*)(\.[0-9]+)?$`)

// addressForms says how addresses are written, since their parsers' errors name Go's functions and no remedy.
var addressForms = map[reflect.Type]string{
	reflect.TypeFor[netip.Addr]():     "an IP address alone, such as 192.0.2.1",
	reflect.TypeFor[netip.AddrPort](): "an IP address and a port, such as 192.0.2.1:5000",
	reflect.TypeFor[netip.Prefix]():   "a prefix, such as 192.0.2.0/24, or 192.0.2.1/32 for one address",
}

// fits refuses what the library would pass over or read as something else: an
// unknown key, an empty item of a list, and a number that is not plainly one.
func fits(n *yaml.Node, t reflect.Type, name string) *Error {
	for t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	value := reflect.New(t)
	text, isText := value.Interface().(encoding.TextUnmarshaler)
	switch {
	case IsNull(n):
	case isText && n.Kind != yaml.ScalarNode:
		return errorAt(n.Line, "%s must be a single value", name)
	case isText:
		if form, isAddress := addressForms[t]; isAddress && text.UnmarshalText([]byte(n.Value)) != nil {
			return errorAt(n.Line, "%s: %.60q is not %s", name, n.Value, form)
		}
	case t.Kind() == reflect.Struct:
		return fitsStruct(n, t, name)
	case t.Kind() == reflect.Slice:
		return fitsList(n, t.Elem(), name)
	case n.Kind != yaml.ScalarNode:
		return errorAt(n.Line, "%s must be a single value", name)
	case t == reflect.TypeFor[time.Duration]():
		if _, err := time.ParseDuration(n.Value); err != nil {
			return errorAt(n.Line, "%s: %.40q is not a time with a unit, such as 60s", name, n.Value)
		}
		n.Tag = "!!str" // also a bare 0
	case t.Kind() == reflect.Bool:
		if n.Load(value.Interface()) != nil {
			return errorAt(n.Line, "%s must be true or false, with no quotes", name)
		}
	case value.Elem().CanInt() || value.Elem().CanUint():
		if !wholeNumber.MatchString(n.Value) {
			return errorAt(n.Line, "%s: %.40q is not a whole number; write digits only, with no leading zero", name, n.Value)
		}
		n.Tag, n.Style = "!!int", 0 // also if it is quoted
	case value.Elem().CanFloat() && n.ShortTag() == "!!str":
		if !decimalNumber.MatchString(n.Value) {
			return errorAt(n.Line, "%s: %.40q is not a number such as 12.5", name, n.Value)
		}
		n.Tag, n.Style = "!!float", 0 // it was quoted
	case value.Elem().CanFloat() && n.ShortTag() == "!!int":
		if !wholeNumber.MatchString(n.Value) {
			return errorAt(n.Line, "%s: write %.40q with no leading zero", name, n.Value)
		}
	}
	return nil
}

func fitsStruct(n *yaml.Node, t reflect.Type, name string) *Error {
	if n.Kind != yaml.MappingNode {
		return errorAt(n.Line, "%s must be a map, such as {key: value}", name)
	}
	keys := make([]string, t.NumField())
	for i := range keys {
		keys[i], _, _ = strings.Cut(t.Field(i).Tag.Get("yaml"), ",")
	}
	for key, value := range Entries(n) {
		i := slices.Index(keys, key.Value)
		if i < 0 || key.Value == "-" {
			keys = slices.DeleteFunc(keys, func(key string) bool { return key == "-" })
			return errorAt(key.Line, "unknown field %.40q; the fields here are %s", key.Value, strings.Join(keys, ", "))
		}
		written := t.Field(i).Type
		if t.Field(i).Tag.Get("written") == "text" { // its struct's UnmarshalYAML reads it
			written = reflect.TypeFor[string]()
		}
		if fault := cmp.Or(fits(value, written, key.Value), fitsTag(value, t.Field(i).Tag.Get("number"), key.Value)); fault != nil {
			return fault
		}
	}
	return nil
}

// fitsTag holds a value to its field's tag `number`. A field that is "nonzero" takes zero for
// its default, so none may be written. One that is "large" may be in the thousands.
func fitsTag(n *yaml.Node, tag, name string) *Error {
	var number float64
	if tag == "nonzero" && !IsNull(n) && n.Load(&number) == nil && number == 0 {
		return errorAt(n.Line, "%s must be 1 or more; leave it out for the default", name)
	}
	// Encode never ends a fraction with a zero, and what it has written must stay readable.
	if err := CheckPoint(n.Value); tag == "large" && err != nil && strings.HasSuffix(n.Value, "0") {
		return errorAt(n.Line, "%s: %v", name, err)
	}
	return nil
}

var inThousands = regexp.MustCompile(`^[-+]?[1-9][0-9]{0,2}\.[0-9]{3}$`)

// CheckPoint refuses a number whose point may as well part its thousands.
func CheckPoint(text string) error {
	if !inThousands.MatchString(text) {
		return nil
	}
	return fmt.Errorf("%s could mean two things; write %s, or %[1]s0 if it has a fraction", text, strings.Replace(text, ".", "", 1))
}

func fitsList(n *yaml.Node, element reflect.Type, name string) *Error {
	if n.Kind != yaml.SequenceNode {
		return errorAt(n.Line, "%s must be a list", name)
	}
	for _, item := range n.Content {
		if IsNull(item) {
			return errorAt(item.Line, "an item of %s is empty", name)
		}
		if fault := fits(item, element, "an item of "+name); fault != nil {
			return fault
		}
	}
	return nil
}

// At marks an error of Load's check with the value that it is about, so that it gets that
// value's line. A step of the path is a key or a place in a list. Outer marks lead inner ones.
func At(err error, path ...any) error {
	if err == nil {
		return nil
	}
	return &marked{err, path}
}

type marked struct {
	error
	path []any
}

func (m *marked) Unwrap() error { return m.error }

// lineOf follows an error's marks as far as the file has those values.
func lineOf(n *yaml.Node, err error) int {
	m, ok := errors.AsType[*marked](err)
	if !ok {
		return n.Line
	}
	for _, step := range m.path {
		next := child(n, step)
		if next == nil {
			return n.Line
		}
		n = next
	}
	return lineOf(n, m.error)
}

func child(n *yaml.Node, step any) *yaml.Node {
	if i, ok := step.(int); ok && n.Kind == yaml.SequenceNode && i < len(n.Content) {
		return n.Content[i]
	}
	for key, value := range Entries(n) {
		if key.Value == step {
			return value
		}
	}
	return nil
}

// Encode returns v as YAML.
func Encode(v any) ([]byte, error) {
	return yaml.Dump(v, yaml.WithQuotePreference(yaml.QuoteDouble))
}

// Save makes or replaces a file durably, in a single step.
func Save(path string, v any, perm fs.FileMode) error {
	text, err := Encode(v)
	if err != nil {
		return err
	}
	if len(text) > MaxBytes {
		return fmt.Errorf("%s would be larger than %d MiB", path, MaxBytes>>20)
	}
	return durable.WriteFile(path, text, perm)
}
