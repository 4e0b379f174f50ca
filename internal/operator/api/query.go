package api

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"
)

// wholeQuery refuses a request of which the route would skip a part. A filter that is skipped picks everything.
func (s *server) wholeQuery(ctx huma.Context, next func(huma.Context)) {
	if err := checkQuery(ctx); err != nil {
		_ = huma.WriteErr(s.api, ctx, http.StatusUnprocessableEntity, err.Error()) // fails only when the client has gone
		return
	}
	next(ctx)
}

func checkQuery(ctx huma.Context) error {
	var known []string
	for _, p := range ctx.Operation().Parameters {
		if p.In == "query" {
			known = append(known, p.Name)
		}
	}
	given, err := url.ParseQuery(ctx.URL().RawQuery)
	if err != nil {
		return fmt.Errorf("the query does not parse: %.100w", err)
	}
	filters := ctx.Method() != http.MethodGet && len(known) > 0
	for name, values := range given {
		switch {
		case len(known) == 0:
			return fmt.Errorf("parameter %.30q is unknown; this route has none", name)
		case !slices.Contains(known, name):
			return fmt.Errorf("parameter %.30q is unknown; this route has %s", name, strings.Join(known, ", "))
		case len(values) > 1:
			return fmt.Errorf("parameter %s is given twice; part the items of a list with commas", name)
		case filters && values[0] == "":
			return fmt.Errorf("parameter %s is empty; give it a value, or leave it out to pick all", name)
		}
	}
	if filters && ctx.Operation().RequestBody == nil {
		if n, _ := io.ReadFull(ctx.BodyReader(), make([]byte, 1)); n > 0 {
			return fmt.Errorf("this route takes no body; give %s as parameters", strings.Join(known, ", "))
		}
	}
	return nil
}
