package api

//go:generate go test -run TestTheReferenceIsCurrent -write-reference

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/danielgtaylor/huma/v2"

	"baton/internal/base/refdoc"
)

func TestTheReferenceIsCurrent(t *testing.T) {
	var page refdoc.Page
	page.Block("# API routes")
	page.Block("Every ground node serves these routes, and their full OpenAPI 3.1 description at `/openapi.json` and `/openapi.yaml`. " +
		"[The API](api.md) explains errors, repeats and limits, and [Security](security.md#tokens) the roles. " +
		"The routes under `/v1/compact`, which only the `baton` command uses, are left out.")
	page.Table("Route", "Role", "Purpose", "Query", "Body")
	description := newFixture(t, "ground-1.0.0").server.api.OpenAPI()
	for _, path := range slices.Sorted(maps.Keys(description.Paths)) {
		item := description.Paths[path]
		for _, op := range []*huma.Operation{item.Get, item.Put, item.Patch, item.Post, item.Delete} {
			if op == nil || strings.HasPrefix(path, "/v1/compact/") {
				continue
			}
			role := "none"
			if len(op.Security) > 0 {
				role = op.Security[0]["token"][0]
			}
			page.Row(refdoc.Code(op.Method+" "+path), role, op.Summary, queryNames(op), bodyNames(op, description.Components.Schemas))
		}
	}
	page.Check(t, "../../../docs/reference/routes.md")
}

func queryNames(op *huma.Operation) string {
	var names []string
	for _, parameter := range op.Parameters {
		if parameter.In == "query" {
			names = append(names, refdoc.Code(parameter.Name))
		}
	}
	return strings.Join(names, ", ")
}

func bodyNames(op *huma.Operation, schemas huma.Registry) string {
	if op.RequestBody == nil || op.RequestBody.Content["application/json"] == nil {
		return ""
	}
	schema := op.RequestBody.Content["application/json"].Schema
	if schema.Ref != "" {
		schema = schemas.SchemaFromRef(schema.Ref)
	}
	var names []string
	for _, name := range slices.Sorted(maps.Keys(schema.Properties)) {
		names = append(names, refdoc.Code(name))
	}
	return strings.Join(names, ", ")
}
