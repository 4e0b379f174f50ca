// Package yamlfile reads the YAML files that people edit. A file is read as
// it was meant, or refused quickly and in a few words, with the line at fault.
package yamlfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"regexp"
	"strings"

	"go.yaml.in/yaml/v4"
)

// Limits of a file. Those after the first apply once its aliases are expanded.
const (
	MaxBytes  = 2 << 20
	maxValues = 500_000
	maxKeys   = 1000 // in one map
	maxDepth  = 32

	maxErrorRunes = 500
)

// Error is a fault in a file's text.
type Error struct {
	Line int
	Text string
}

func (e *Error) Error() string { return fmt.Sprintf("line %d: %s", e.Line, e.Text) }

func errorAt(line int, format string, args ...any) *Error {
	return &Error{max(line, 1), fmt.Sprintf("%.*s", maxErrorRunes, fmt.Sprintf(format, args...))}
}

// unclosed matches the library's words for the inside of brackets or quotes, where the fault is likelier at the start.
var unclosed = regexp.MustCompile(`flow (mapping|sequence)|quoted scalar`)

// libraryError keeps the first of the faults that the library found.
func libraryError(err error) *Error {
	if all, ok := errors.AsType[*yaml.LoadErrors](err); ok {
		err = all.Errors[0]
	}
	fault, ok := errors.AsType[*yaml.LoadError](err)
	switch {
	case !ok:
		return errorAt(1, "%v", err)
	case fault.ContextMark.Line < fault.Mark.Line && unclosed.MatchString(fault.ContextMsg):
		return errorAt(fault.ContextMark.Line, "%s, %s that runs from here to line %d", fault.Message, fault.ContextMsg, fault.Mark.Line)
	default:
		return errorAt(fault.Mark.Line, "%s", fault.Message)
	}
}

// pasted lists what editors and web pages leave in a line, and the library refuses without naming it.
var pasted = []struct {
	line  *regexp.Regexp
	cause string
}{
	{regexp.MustCompile(`^ *\t`), "this line is indented with a tab, and YAML takes only spaces"},
	{regexp.MustCompile("^ *```"), "this line is a Markdown fence; delete it"},
	{regexp.MustCompile(`(^ *|[:-])\x{a0}`), "this line has a no-break space; type a plain one"},
}

// withCause replaces a syntax error by its cause, if that is on its line or the one before, where a value that runs on begins.
func withCause(fault *Error, text []byte) *Error {
	number := 0
	for line := range bytes.Lines(text) {
		if number++; number != fault.Line && number != fault.Line-1 {
			continue
		}
		for _, p := range pasted {
			if p.line.Match(line) {
				return errorAt(number, "%s", p.cause)
			}
		}
	}
	return fault
}

// ReadFile returns a file's text, or as much of it as Parse needs to refuse it for its size.
func ReadFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(io.LimitReader(file, MaxBytes+1))
	return text, errors.Join(err, file.Close())
}

// Parse returns the one document in text, as scalars, lists and maps with unique keys.
// Aliases and merge keys are expanded. An empty document is a null.
func Parse(text []byte) (*yaml.Node, *Error) {
	if len(text) > MaxBytes {
		return nil, errorAt(1, "the file is larger than %d MiB", MaxBytes>>20)
	}
	loader, err := yaml.NewLoader(bytes.NewReader(text))
	if err != nil {
		return nil, libraryError(err)
	}
	root := &yaml.Node{Kind: yaml.ScalarNode, Tag: nullTag, Line: 1}
	for {
		var document yaml.Node
		err := loader.Load(&document)
		switch {
		case errors.Is(err, io.EOF):
			return new(expansion).expand(root, 0)
		case err != nil:
			return nil, withCause(libraryError(err), text)
		case len(document.Content) == 0 || IsNull(document.Content[0]):
		case IsNull(root):
			root = document.Content[0]
		default:
			return nil, errorAt(document.Content[0].Line, "a second YAML document begins; the file must be one")
		}
	}
}

const nullTag = "!!null"

// IsNull reports whether a value was left empty.
func IsNull(n *yaml.Node) bool { return n.Kind == yaml.ScalarNode && n.ShortTag() == nullTag }

// expansion counts the values of a document as it copies them.
type expansion struct{ values int }

func (x *expansion) expand(from *yaml.Node, depth int) (*yaml.Node, *Error) {
	x.values++
	switch {
	case x.values > maxValues:
		return nil, errorAt(from.Line, "the file has more than %d values", maxValues)
	case depth > maxDepth:
		return nil, errorAt(from.Line, "values are nested more than %d deep", maxDepth)
	case from.Kind == yaml.AliasNode:
		return x.expand(from.Alias, depth+1)
	case from.Style&yaml.TaggedStyle != 0 && !strings.HasPrefix(from.Tag, "!!"):
		return nil, errorAt(from.Line, "the tag %s has no meaning here; quote a value that begins with !", from.Tag)
	}
	n := *from
	n.Anchor, n.Content = "", make([]*yaml.Node, len(from.Content))
	for i, child := range from.Content {
		expanded, err := x.expand(child, depth+1)
		if err != nil {
			return nil, err
		}
		n.Content[i] = expanded
	}
	if n.Kind == yaml.MappingNode {
		return &n, merge(&n)
	}
	return &n, nil
}

// merge checks a map's keys, and replaces `<<` by those entries of its maps that this one lacks.
func merge(n *yaml.Node) *Error {
	var entries, sources []*yaml.Node
	lines := map[string]int{}
	for key, value := range Entries(n) {
		switch {
		case key.Kind != yaml.ScalarNode:
			return errorAt(key.Line, "a key must be a single word")
		case lines[key.Value] != 0:
			return errorAt(key.Line, "mapping key %.40q already defined on line %d", key.Value, lines[key.Value])
		case key.ShortTag() != "!!merge":
			entries = append(entries, key, value)
		case value.Kind == yaml.SequenceNode:
			sources = value.Content
		default:
			sources = []*yaml.Node{value}
		}
		lines[key.Value] = key.Line
	}
	for _, source := range sources {
		if source.Kind != yaml.MappingNode {
			return errorAt(source.Line, "<< takes a map, or a list of maps")
		}
		for key, value := range Entries(source) {
			if lines[key.Value] == 0 {
				entries, lines[key.Value] = append(entries, key, value), key.Line
			}
		}
	}
	if len(entries) > 2*maxKeys {
		return errorAt(n.Line, "a map has more than %d keys", maxKeys)
	}
	n.Content = entries
	return nil
}

// Entries yields the keys and values of a map, in order.
func Entries(n *yaml.Node) iter.Seq2[*yaml.Node, *yaml.Node] {
	return func(yield func(key, value *yaml.Node) bool) {
		for i := 0; n.Kind == yaml.MappingNode && i+1 < len(n.Content); i += 2 {
			if !yield(n.Content[i], n.Content[i+1]) {
				return
			}
		}
	}
}
