package federation

//go:generate go test -run TestTheReferenceIsCurrent -write-reference

import (
	"go/ast"
	"reflect"
	"strings"
	"testing"

	"baton/internal/base/refdoc"
)

// fileSections pairs the parts of the file that an operator writes with their types.
var fileSections = []struct{ heading, typeName string }{
	{"Top level", "File"}, {"cores", "Core"}, {"pool", "Pool"}, {"capacity", "Capacity"}, {"shards", "Shard"}, {"nodes", "Node"},
	{"edge", "EdgeConfig"}, {"gnbs", "GNB"}, {"access", "Access"},
	{"ims", "IMS"}, {"diameter", "Diameter"}, {"listen", "DiameterListener"}, {"peers", "DiameterPeer"},
	{"destinations", "Destinations"}, {"partners", "Partner"},
}

func TestTheReferenceIsCurrent(t *testing.T) {
	structs := map[string]*ast.StructType{}
	for _, spec := range refdoc.Nodes[*ast.TypeSpec](t) {
		structs[spec.Name.Name], _ = spec.Type.(*ast.StructType)
	}
	var page refdoc.Page
	page.Block("# The federation file")
	page.Block("`federation.yaml` describes a whole federation, and holds no secrets. `baton init` writes it, and [`baton apply`](../guides/grow.md) changes it. " +
		"[The sky](orbit.md#keys) lists the keys under `orbit`.")
	page.Block("A value is read as it is written, so `mnc: 026` is 026. An unknown key is refused with its line, and so is a value that could mean two things, such as `size: 1.000`. " +
		"The file may have 2 MiB, 500,000 values, 1,000 keys in a map and 32 levels.")
	for _, section := range fileSections {
		page.Block("## " + section.heading)
		page.Table("Key", "Meaning")
		for _, field := range structs[section.typeName].Fields.List {
			key, _, _ := strings.Cut(reflect.StructTag(refdoc.Literal(field.Tag)).Get("yaml"), ",")
			if key != "-" {
				page.Row(refdoc.Code(key), meaningOf(t, field))
			}
		}
	}
	page.Check(t, "../../../docs/reference/federation-file.md")
}

// meaningOf returns the comment beside a field, or else the one above it.
func meaningOf(t *testing.T, field *ast.Field) string {
	if field.Comment != nil {
		return field.Comment.Text()
	}
	if field.Doc == nil {
		t.Errorf("%s needs a comment that tells an operator what its key means", field.Names[0])
	}
	return strings.Replace(field.Doc.Text(), field.Names[0].Name, "it", 1)
}
